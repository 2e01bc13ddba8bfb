#pragma once

#include <optional>
#include <span>
#include <vector>

#include "env/compute_pool.h"
#include "store/erasure_code.h"

namespace floe::store {

/// The verified blocks of a read, in the buffers in which they arrived. One pass over them concatenates them, decodes
/// the missing ones and computes checksums, wherever the caller needs the result.
class StripeParts {
 public:
  /// Some blocks of one fragment.
  struct Part {
    uint32_t index = 0;
    BlockRange range;
    std::optional<Buffer> bytes;
  };

  /// `blocks` are whole blocks.
  explicit StripeParts(Buffer blocks);
  /// `parts` are of distinct fragments. Those without bytes are decoded from `inputs`, which cover `input_range`.
  StripeParts(std::vector<Part> parts, std::vector<CodedBytes> inputs, BlockRange input_range)
      : parts_(std::move(parts)), inputs_(std::move(inputs)), input_range_(input_range) {}

  size_t get_size() const;
  /// Writes the concatenation to `destination`, for any thread. Unless `checksums` is empty, it receives the CRC32C of
  /// each written block, with the seed UINT32_MAX.
  void copy_blocks(std::byte* destination, std::span<uint32_t> checksums) const;
  /// Returns the concatenation, without a copy if there is only one part.
  Future<Buffer> concatenate(ComputePool& compute) &&;

 private:
  std::vector<Part> parts_;
  std::vector<CodedBytes> inputs_;
  BlockRange input_range_;
};

}  // namespace floe::store
