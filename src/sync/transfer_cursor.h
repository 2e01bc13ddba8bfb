#pragma once

#include <floe/floe.h>

#include <cstdint>
#include <span>
#include <vector>

namespace floe {

/// Addresses wrap around, so a `stride` may stand for a negative one.
using Transfer = floe_transfer;

/// Returns false only if no byte of `first` is also one of `second`. It compares the ranges from each transfer's lowest
/// to its highest address, so interleaved pieces count as an overlap.
bool may_overlap(std::span<const Transfer> first, std::span<const Transfer> second);

/// Copies the pieces of a list of transfers, in order, from or to contiguous bytes.
class TransferCursor {
 public:
  void clear();
  void add_transfer(const Transfer& transfer);
  /// The bytes of all transfers, and those that have not been copied.
  size_t get_size() const { return size_; }
  size_t get_remaining_size() const { return remaining_size_; }
  /// Those with a byte that has not been copied.
  std::span<const Transfer> get_remaining_transfers() const { return std::span(transfers_).subspan(transfer_index_); }

  // These copy as much as possible, and return the number of bytes.
  size_t pack(std::span<std::byte> destination);
  size_t unpack(std::span<const std::byte> source);

 private:
  template <bool kIsPacking>
  size_t copy(std::byte* buffer, size_t buffer_size);

  std::vector<Transfer> transfers_;
  size_t size_ = 0;
  size_t remaining_size_ = 0;
  size_t transfer_index_ = 0;
  size_t piece_index_ = 0;
  size_t piece_offset_ = 0;
};

}  // namespace floe
