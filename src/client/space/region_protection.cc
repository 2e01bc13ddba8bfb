#include "client/space/region_protection.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "base/pages.h"
#include "base/system_error.h"

namespace floe {
namespace {

constexpr size_t kChunkByteCount = kChunkPageCount * kPageSize;

/// One bit for each chunk of the space. No two regions share a chunk.
std::array<std::atomic<uint64_t>, kSpaceSize / kChunkByteCount / 64> read_only_chunks{};

void mark_chunks(uintptr_t address, size_t size, bool is_read_only) {
  for (size_t offset = address - kSpaceAddress; offset < address - kSpaceAddress + size; offset += kChunkByteCount) {
    std::atomic<uint64_t>& word = read_only_chunks[offset / kChunkByteCount / 64];
    const uint64_t bit = uint64_t{1} << (offset / kChunkByteCount % 64);
    is_read_only ? word.fetch_or(bit) : word.fetch_and(~bit);
  }
}

/// Returns the range of the `entries` that overlap `size` bytes from `address`.
auto find_overlapping_entries(auto& entries, uintptr_t address, size_t size) {
  auto first = entries.lower_bound(address);
  if (first != entries.begin() && address - std::prev(first)->first < std::prev(first)->second.size) {
    --first;
  }
  return std::pair(first, entries.lower_bound(address + std::min(size, UINTPTR_MAX - address)));
}

Result<> protect_region(uintptr_t address, size_t size, int protection) {
  mark_chunks(address, size, protection == PROT_READ);
  return ::mprotect(reinterpret_cast<void*>(address), size, protection) == 0
             ? Result<>(Ok{})
             : make_system_error("cannot change the protection of {} bytes at {:#x}", size, address);
}

}  // namespace

bool is_in_read_only_region(const void* address) {
  const size_t chunk = (reinterpret_cast<uintptr_t>(address) - kSpaceAddress) / kChunkByteCount;
  return chunk < kSpaceSize / kChunkByteCount && (read_only_chunks[chunk / 64] >> (chunk % 64) & 1) != 0;
}

RegionProtection::~RegionProtection() {
  for (const auto& [address, entry] : entries_) {
    if (entry.is_read_only) {
      mark_chunks(address, entry.size, false);
    }
  }
}

Result<> RegionProtection::check_deletable(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const auto address = address_by_name_.find(name);
  const auto entry = address == address_by_name_.end() ? entries_.end() : entries_.find(address->second);
  if (entry != entries_.end() && entry->second.name == name && entry->second.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument, "this client has opened region \"{}\" read-only", name);
  }
  return Ok{};
}

Result<> RegionProtection::record_open(const std::string& name, floe_region region, bool is_read_only) {
  const auto address = reinterpret_cast<uintptr_t>(region.address);
  const size_t size = count_pages(region.size) * kPageSize;
  const std::scoped_lock lock(mutex_);
  address_by_name_[name] = address;
  // Any other entry in the range is that of a deleted region.
  for (auto [entry, end] = find_overlapping_entries(entries_, address, size); entry != end;
       entry = entries_.erase(entry)) {
    if (is_read_only && entry->first == address && entry->second.name == name && entry->second.size == size) {
      return Ok{};
    }
    if (entry->second.is_read_only) {
      FLOE_RETURN_IF_ERROR(protect_region(entry->first, entry->second.size, PROT_READ | PROT_WRITE));
    }
  }
  if (is_read_only) {
    has_opened_read_only_ = true;
    FLOE_RETURN_IF_ERROR(protect_region(address, size, PROT_READ));
  }
  entries_[address] = {name, size, is_read_only};
  return Ok{};
}

Result<> RegionProtection::check_writable(const void* address, size_t size) const {
  if (size == 0 || !has_opened_read_only_) {
    return Ok{};
  }
  const std::scoped_lock lock(mutex_);
  for (auto [entry, end] = find_overlapping_entries(entries_, reinterpret_cast<uintptr_t>(address), size); entry != end;
       ++entry) {
    if (entry->second.is_read_only) {
      return make_error(ErrorCode::kInvalidArgument, "this client has opened region \"{}\" read-only",
                        entry->second.name);
    }
  }
  return Ok{};
}

Result<> RegionProtection::check_writable(std::span<const floe_transfer> transfers) const {
  if (!has_opened_read_only_) {
    return Ok{};
  }
  for (const floe_transfer& transfer : transfers) {
    if (transfer.count == 0 || transfer.size == 0) {
      continue;
    }
    // A stride may be negative, and may skip a region. So the pieces are checked only if their extent fails.
    const auto first = reinterpret_cast<uintptr_t>(transfer.address);
    const uintptr_t last = first + (transfer.count - 1) * transfer.stride;
    const uintptr_t start = std::min(first, last);
    if (check_writable(reinterpret_cast<void*>(start), std::max(first, last) - start + transfer.size)) {
      continue;
    }
    for (size_t index = 0; index < transfer.count; ++index) {
      FLOE_RETURN_IF_ERROR(check_writable(reinterpret_cast<void*>(first + index * transfer.stride), transfer.size));
    }
  }
  return Ok{};
}

}  // namespace floe
