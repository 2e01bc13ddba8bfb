#include "store/stripe_cache.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/background_destruction.h"
#include "base/probe.h"

namespace floe {
namespace {

constexpr uint64_t kMaxArenaSize = uint64_t{32} << 20;
constexpr uint64_t kMinArenaCount = 8;
constexpr uint64_t kMaxBacklogSize = uint64_t{128} << 20;

/// Copies the whole blocks of `source`, and returns the checksums of the copies.
std::vector<uint32_t> copy_with_checksums(std::span<const std::byte> source, std::byte* destination) {
  std::vector<uint32_t> checksums(source.size() / kPageSize);
  for (size_t index = 0; index < checksums.size(); ++index, destination += kPageSize) {
    std::memcpy(destination, source.data() + index * kPageSize, kPageSize);
    checksums[index] = crc32_iscsi(reinterpret_cast<unsigned char*>(destination), kPageSize, UINT32_MAX);
  }
  return checksums;
}

Error make_uncached_error(const wire::Location& stripe) {
  return make_error(ErrorCode::kNotFound, "stripe {:#x} is not cached", stripe.stripe());
}

}  // namespace

void StripeCache::set_capacity(uint64_t byte_count) {
  capacity_ = byte_count;
  while (size_ > capacity_) {
    std::shared_ptr<DiscardableMemory> memory = std::move(evict_arena(select_victim())->memory);
    const size_t size = memory->get_bytes().size();
    destroy_in_background(std::move(memory), size);
  }
}

void StripeCache::pin_stripes(const std::string& group, std::vector<wire::Location> stripes) {
  pinned_stripes_by_group_[group] = std::move(stripes);
  for (auto& [name, pinned_stripes] : pinned_stripes_by_group_) {
    std::erase_if(pinned_stripes, [this](const wire::Location& stripe) { return !entries_.contains(stripe.stripe()); });
  }
  std::erase_if(pinned_stripes_by_group_, [](const auto& entry) { return entry.second.empty(); });
  for (const ArenaPointer& arena : arenas_) {
    arena->pinned_size = 0;
  }
  for (const auto& [name, pinned_stripes] : pinned_stripes_by_group_) {
    for (const wire::Location& stripe : pinned_stripes) {
      entries_.at(stripe.stripe()).arena->pinned_size += stripe.stripe_page_count() * kPageSize;
    }
  }
  for (const ArenaPointer& arena : arenas_) {
    arena->is_stale = arena->pinned_size == 0 && arena->is_full;
  }
}

std::list<StripeCache::ArenaPointer>::iterator StripeCache::select_victim() {
  // Arenas that are mostly pinned rank equally, so that a new cut displaces the previous one and not itself.
  return std::ranges::min_element(arenas_, {}, [](const ArenaPointer& arena) {
    return std::pair(!arena->is_stale,
                     std::min(8 * arena->pinned_size / std::max<size_t>(arena->used_size, 1), size_t{4}));
  });
}

StripeCache::ArenaPointer StripeCache::evict_arena(std::list<ArenaPointer>::iterator position) {
  ArenaPointer arena = std::move(*position);
  arenas_.erase(position);
  for (const store::StripeId stripe_id : arena->stripe_ids) {
    entries_.erase(stripe_id);
  }
  size_ -= arena->memory->get_bytes().size();
  return arena;
}

StripeCache::ArenaPointer StripeCache::reserve_arena(size_t size, Admission admission) {
  if (!arenas_.empty() && !arenas_.back()->is_full) {
    if (arenas_.back()->used_size + size <= arenas_.back()->memory->get_bytes().size()) {
      return arenas_.back();
    }
    arenas_.back()->is_full = true;
    allow_discard(arenas_.back()).detach();
  }
  const size_t arena_size =
      std::max(4 * std::bit_ceil(size), std::min(std::bit_floor(capacity_ / kMinArenaCount), kMaxArenaSize));
  if (arena_size > capacity_) {
    return nullptr;
  }
  ArenaPointer arena;
  while (!arenas_.empty()) {
    const auto victim = select_victim();
    const bool has_room = size_ + arena_size <= capacity_;
    if (has_room && (arena || !(*victim)->is_stale)) {
      break;
    }
    if (admission != Admission::kPinned && 2 * (*victim)->pinned_size >= (*victim)->used_size) {
      return nullptr;
    }
    // Memory that is reused takes no page faults.
    if (const ArenaPointer evicted = evict_arena(victim);
        !arena && evicted->user_count == 0 && evicted->memory->get_bytes().size() == arena_size) {
      arena = std::make_shared<Arena>(Arena{.memory = std::move(evicted->memory)});
    }
  }
  if (!arena) {
    arena = std::make_shared<Arena>(Arena{.memory = std::make_shared<DiscardableMemory>(arena_size)});
  }
  if (arena->memory->get_bytes().empty()) {
    return nullptr;
  }
  size_ += arena_size;
  return arenas_.emplace_back(std::move(arena));
}

void StripeCache::add_stripe(const wire::Location& stripe, Buffer blocks, Admission admission) {
  if (admission == Admission::kNone || backlog_size_ > kMaxBacklogSize || entries_.contains(stripe.stripe())) {
    return;
  }
  const ArenaPointer arena = reserve_arena(blocks.size(), admission);
  if (!arena) {
    return;
  }
  entries_[stripe.stripe()] = {.stripe = stripe, .arena = arena, .offset = arena->used_size};
  arena->stripe_ids.push_back(stripe.stripe());
  arena->used_size += blocks.size();
  arena->pinned_size += admission == Admission::kPinned ? blocks.size() : 0;
  copy_blocks(stripe.stripe(), std::move(blocks)).detach();
}

Future<> StripeCache::copy_blocks(store::StripeId stripe_id, Buffer blocks) {
  using Checksums = std::vector<uint32_t>;
  const ArenaPointer arena = entries_.at(stripe_id).arena;
  const size_t size = blocks.size();
  Function<Result<Checksums>()> copy = [memory = arena->memory, offset = entries_.at(stripe_id).offset,
                                        blocks = std::move(blocks)]() -> Result<Checksums> {
    return copy_with_checksums(blocks.span(), memory->get_bytes().data() + offset);
  };
  backlog_size_ += size;
  ++arena->user_count;
  Checksums checksums = co_await compute_.run_if_large<Checksums>(size, std::move(copy));
  --arena->user_count;
  backlog_size_ -= size;
  if (const auto entry = entries_.find(stripe_id); entry != entries_.end() && entry->second.arena == arena) {
    entry->second.checksums = std::make_shared<const Checksums>(std::move(checksums));
  }
  user_ended_.notify_all();
  co_return Ok{};
}

// A later write would make its page permanent again, so the copies must have ended.
Future<> StripeCache::allow_discard(ArenaPointer arena) {
  while (arena->user_count > 0) {
    co_await user_ended_.wait();
  }
  if (arena->memory) {
    Function<Result<>()> advise = [memory = arena->memory]() -> Result<> {
      memory->allow_discard();
      return Ok{};
    };
    ++arena->user_count;
    co_await compute_.run_if_large<Ok>(arena->used_size, std::move(advise));
    --arena->user_count;
  }
  co_return Ok{};
}

bool StripeCache::has_stripe(const wire::Location& stripe) const {
  const auto entry = entries_.find(stripe.stripe());
  return entry != entries_.end() && entry->second.checksums && entry->second.stripe.group() == stripe.group() &&
         entry->second.stripe.stripe_page_count() == stripe.stripe_page_count();
}

Future<Buffer> StripeCache::read_blocks(wire::Location first, uint32_t block_count) {
  if (!has_stripe(first) || block_count == 0 ||
      uint64_t{first.page_offset()} + block_count > first.stripe_page_count()) {
    co_return make_uncached_error(first);
  }
  const Entry entry = entries_.at(first.stripe());
  Function<Result<Buffer>()> copy = [memory = entry.arena->memory, offset = entry.offset, checksums = entry.checksums,
                                     first, block_count]() -> Result<Buffer> {
    const Buffer blocks = Buffer::allocate_aligned(block_count * kPageSize);
    const auto source = memory->get_bytes().subspan(offset + first.page_offset() * kPageSize, blocks.size());
    const bool is_intact = std::ranges::equal(copy_with_checksums(source, blocks.data()),
                                              std::span(*checksums).subspan(first.page_offset(), block_count));
    return is_intact ? Result<Buffer>(blocks) : make_uncached_error(first);
  };
  ++entry.arena->user_count;
  Result<Buffer> blocks = co_await compute_.run_if_large<Buffer>(block_count * kPageSize, std::move(copy)).as_result();
  --entry.arena->user_count;
  user_ended_.notify_all();
  if (blocks) {
    count_probe<"store.cached_read">();
  }
  co_return std::move(blocks);
}

}  // namespace floe
