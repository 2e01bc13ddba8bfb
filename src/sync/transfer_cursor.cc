#include "sync/transfer_cursor.h"

#include <algorithm>
#include <cstring>

namespace floe {
namespace {

/// `size` may be a constant, so that a piece of one element needs no call.
template <bool kIsPacking>
void copy_pieces(std::byte* buffer, uintptr_t address, auto size, size_t count, size_t stride) {
  for (size_t index = 0; index < count; ++index, buffer += size, address += stride) {
    auto* piece = reinterpret_cast<std::byte*>(address);  // NOLINT(performance-no-int-to-ptr): strides wrap around.
    std::memcpy(kIsPacking ? buffer : piece, kIsPacking ? piece : buffer, size);
  }
}

template <bool kIsPacking, size_t... kCommonSizes>
void dispatch_pieces(std::byte* buffer, uintptr_t address, size_t size, size_t count, size_t stride) {
  const auto copy_if_equal = [&](auto common_size) {
    if (size == common_size) {
      copy_pieces<kIsPacking>(buffer, address, common_size, count, stride);
    }
    return size == common_size;
  };
  if (!(copy_if_equal(std::integral_constant<size_t, kCommonSizes>()) || ...)) {
    copy_pieces<kIsPacking>(buffer, address, size, count, stride);
  }
}

struct AddressRange {
  uintptr_t start = 0;
  uintptr_t end = UINTPTR_MAX;
};

/// Returns the whole address space if the pieces wrap around it. `transfer` is not empty.
AddressRange compute_address_range(const Transfer& transfer) {
  const auto address = reinterpret_cast<uintptr_t>(transfer.address);
  intptr_t distance = 0;
  uintptr_t last_address = 0;
  uintptr_t end = 0;
  if (__builtin_mul_overflow(transfer.count - 1, static_cast<intptr_t>(transfer.stride), &distance) ||
      __builtin_add_overflow(address, distance, &last_address) ||
      __builtin_add_overflow(std::max(address, last_address), transfer.size, &end)) {
    return {};
  }
  return {std::min(address, last_address), end};
}

std::vector<AddressRange> list_sorted_ranges(std::span<const Transfer> transfers) {
  std::vector<AddressRange> ranges(transfers.size());
  std::ranges::transform(transfers, ranges.begin(), compute_address_range);
  std::ranges::sort(ranges, {}, &AddressRange::start);
  return ranges;
}

}  // namespace

bool may_overlap(std::span<const Transfer> first, std::span<const Transfer> second) {
  const std::vector<AddressRange> first_ranges = list_sorted_ranges(first);
  const std::vector<AddressRange> second_ranges = list_sorted_ranges(second);
  for (auto left = first_ranges.begin(), right = second_ranges.begin();
       left != first_ranges.end() && right != second_ranges.end();) {
    if (left->end <= right->start) {
      ++left;
    } else if (right->end <= left->start) {
      ++right;
    } else {
      return true;
    }
  }
  return false;
}

void TransferCursor::clear() {
  transfers_.clear();
  size_ = remaining_size_ = transfer_index_ = piece_index_ = piece_offset_ = 0;
}

void TransferCursor::add_transfer(const Transfer& transfer) {
  if (const size_t size = transfer.size * transfer.count; size > 0) {
    transfers_.push_back(transfer.stride == transfer.size ? Transfer{0, transfer.address, size, 1, 0} : transfer);
    size_ += size;
    remaining_size_ += size;
  }
}

template <bool kIsPacking>
size_t TransferCursor::copy(std::byte* buffer, size_t buffer_size) {
  const size_t copied_size = std::min(buffer_size, remaining_size_);
  for (size_t free_size = copied_size; free_size > 0;) {
    const Transfer& transfer = transfers_[transfer_index_];
    const uintptr_t address = reinterpret_cast<uintptr_t>(transfer.address) + piece_index_ * transfer.stride;
    size_t count = piece_offset_ == 0 ? transfer.count - piece_index_ : 0;
    if (count * transfer.size > free_size) {
      count = free_size / transfer.size;
    }
    size_t size = count * transfer.size;
    if (count > 0) {
      dispatch_pieces<kIsPacking, 8, 4, 16, 24, 32>(buffer, address, transfer.size, count, transfer.stride);
    } else {
      size = std::min(transfer.size - piece_offset_, free_size);
      copy_pieces<kIsPacking>(buffer, address + piece_offset_, size, 1, 0);
      piece_offset_ = (piece_offset_ + size) % transfer.size;
      count = piece_offset_ == 0 ? 1 : 0;
    }
    buffer += size;
    free_size -= size;
    piece_index_ += count;
    if (piece_index_ == transfer.count) {
      piece_index_ = 0;
      ++transfer_index_;
    }
  }
  remaining_size_ -= copied_size;
  return copied_size;
}

size_t TransferCursor::pack(std::span<std::byte> destination) {
  return copy<true>(destination.data(), destination.size());
}

size_t TransferCursor::unpack(std::span<const std::byte> source) {
  return copy<false>(const_cast<std::byte*>(source.data()), source.size());
}

}  // namespace floe
