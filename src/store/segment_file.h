// The files of a holder. docs/internals/formats.md specifies the format.
//
// A segment is an append-only sequence of batches: a header that lists fragments, then their blocks. A closed segment
// also has an index file, which repeats all its headers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "env/disk.h"
#include "store/fragment.h"

namespace floe::store {

using SegmentNumber = uint64_t;
using StoredFragments = std::vector<wire::StoredFragmentT>;

inline constexpr uint32_t kFormatVersion = 1;

std::string get_segment_name(SegmentNumber segment);
std::string get_index_name(SegmentNumber segment);
/// Returns the segment of a segment file or an index file, and nothing for any other file.
std::optional<SegmentNumber> parse_segment_number(const std::string& file_name);

/// Returns whole pages. The offsets of `fragments` are relative to the end of the header.
Buffer encode_batch_header(SegmentNumber segment, uint64_t offset, const StoredFragments& fragments);
Buffer encode_index(SegmentNumber segment, const StoredFragments& fragments, uint32_t format_version = kFormatVersion);

struct SegmentContents {
  StoredFragments fragments;
  /// False if the index file is missing, corrupt or does not cover the segment, so that the batch headers were read.
  bool has_index = false;
  /// A read failed, so the file may hold intact fragments that `fragments` lacks.
  bool has_read_error = false;
};

/// Lists the fragments of a segment file of `size` bytes, omitting those that are cut off or that a power cut has torn.
/// Damage is not an error; an unknown format version is kInvalidArgument. `disk` outlives `scope`.
Future<SegmentContents> load_segment(const AsyncScope& scope, Disk& disk, SegmentNumber segment, uint64_t size);

/// Returns, for each of `fragments`, the offset at which the header of its batch begins if no earlier batch is missing.
/// It sorts `fragments` by offset.
std::vector<uint64_t> derive_header_offsets(StoredFragments& fragments);

/// Whether `load_segment` would find `fragment`: in the batch header at `header_offset`, or else in the index file.
Future<bool> is_fragment_listed(const AsyncScope& scope, Disk& disk, SegmentNumber segment, uint64_t header_offset,
                                wire::StoredFragmentT fragment);

}  // namespace floe::store
