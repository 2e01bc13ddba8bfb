#include "store/stripe_cache.h"

#include <algorithm>
#include <bit>

#include "base/background_destruction.h"
#include "base/probe.h"

namespace floe {
namespace {

constexpr uint64_t kMaxArenaSize = DiscardableMemory::kReusedSize;
constexpr uint64_t kMinArenaCount = 8;
constexpr uint64_t kMaxBacklogSize = uint64_t{128} << 20;
/// A cache of this size takes no new memory for loaded stripes. That would be a quarter of the processor time of every
/// reload, and serve only a rollback before the next checkpoint.
constexpr uint64_t kMaxSizeForLoads = uint64_t{64} << 20;

std::vector<uint32_t> copy_with_checksums(const store::StripeParts& parts, const Buffer& destination) {
  std::vector<uint32_t> checksums(destination.size() / kPageSize);
  parts.copy_blocks(destination.data(), checksums);
  return checksums;
}

// A write after `allow_discard` would make its page permanent again, and a reader without checksums could see zeros.
std::shared_ptr<void> make_arena_lease(std::shared_ptr<DiscardableMemory> memory) {
  void* const address = memory.get();
  return {address, [memory = std::move(memory)](void* /*pointer*/) { memory->allow_discard(); }};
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
    arena->is_stale = arena->pinned_size == 0 && !arena->lease;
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
  arena->lease = nullptr;
  size_ -= arena->memory->get_bytes().size();
  return arena;
}

StripeCache::ArenaPointer StripeCache::reserve_arena(size_t size, Admission admission) {
  if (!arenas_.empty() && arenas_.back()->lease) {
    if (arenas_.back()->used_size + size <= arenas_.back()->memory->get_bytes().size()) {
      return arenas_.back();
    }
    Function<Result<>()> release = [lease = std::move(arenas_.back()->lease)]() -> Result<> { return Ok{}; };
    compute_.run_if_large<Ok>(arenas_.back()->used_size, std::move(release)).detach();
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
        !arena && evicted->memory.use_count() == 1 && evicted->memory->get_bytes().size() == arena_size) {
      // Unlike `use_count`, the destruction of a copy synchronizes with the threads that have released theirs.
      arena = std::make_shared<Arena>(Arena{.memory = evicted->memory});
      evicted->memory = nullptr;
    }
  }
  if (!arena) {
    arena = std::make_shared<Arena>(Arena{.memory = std::make_shared<DiscardableMemory>(arena_size)});
  }
  if (arena->memory->get_bytes().empty()) {
    return nullptr;
  }
  arena->lease = make_arena_lease(arena->memory);
  size_ += arena_size;
  return arenas_.emplace_back(std::move(arena));
}

std::optional<Buffer> StripeCache::reserve_entry(const wire::Location& stripe, size_t size, Admission admission) {
  const ArenaPointer arena = entries_.contains(stripe.stripe()) ? nullptr : reserve_arena(size, admission);
  if (!arena) {
    return std::nullopt;
  }
  const size_t offset = std::exchange(arena->used_size, arena->used_size + size);
  entries_[stripe.stripe()] = {.stripe = stripe, .arena = arena, .offset = offset};
  arena->stripe_ids.push_back(stripe.stripe());
  arena->pinned_size += admission == Admission::kPinned ? size : 0;
  return Buffer(arena->lease, arena->memory->get_bytes().subspan(offset, size));
}

void StripeCache::add_stripe(const wire::Location& stripe, Buffer blocks, Admission admission) {
  if (admission == Admission::kNone || backlog_size_ > kMaxBacklogSize) {
    return;
  }
  if (std::optional<Buffer> destination = reserve_entry(stripe, blocks.size(), admission)) {
    fill_entry(stripe.stripe(), store::StripeParts(std::move(blocks)), *std::move(destination)).detach();
  }
}

Future<Buffer> StripeCache::add_loaded_stripe(const wire::Location& stripe, store::StripeParts parts) {
  const bool is_admitted = size_ < kMaxSizeForLoads || std::ranges::any_of(arenas_, &Arena::is_stale);
  std::optional<Buffer> destination =
      is_admitted ? reserve_entry(stripe, parts.get_size(), Admission::kPinned) : std::nullopt;
  return destination ? fill_entry(stripe.stripe(), std::move(parts), *std::move(destination))
                     : std::move(parts).concatenate(compute_);
}

Future<Buffer> StripeCache::fill_entry(store::StripeId stripe_id, store::StripeParts parts, Buffer destination) {
  using Checksums = std::vector<uint32_t>;
  const ArenaPointer arena = entries_.at(stripe_id).arena;
  Function<Result<Checksums>()> copy = [parts = std::move(parts), destination]() -> Result<Checksums> {
    return copy_with_checksums(parts, destination);
  };
  backlog_size_ += destination.size();
  Checksums checksums = co_await compute_.run_if_large<Checksums>(destination.size(), std::move(copy));
  backlog_size_ -= destination.size();
  if (const auto entry = entries_.find(stripe_id); entry != entries_.end() && entry->second.arena == arena) {
    entry->second.checksums = std::make_shared<const Checksums>(std::move(checksums));
  }
  co_return std::move(destination);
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
    const bool is_intact = std::ranges::equal(copy_with_checksums(store::StripeParts(Buffer(memory, source)), blocks),
                                              std::span(*checksums).subspan(first.page_offset(), block_count));
    return is_intact ? Result<Buffer>(blocks) : make_uncached_error(first);
  };
  Result<Buffer> blocks = co_await compute_.run_if_large<Buffer>(block_count * kPageSize, std::move(copy)).as_result();
  if (blocks) {
    count_probe<"store.cached_read">();
  }
  co_return std::move(blocks);
}

}  // namespace floe
