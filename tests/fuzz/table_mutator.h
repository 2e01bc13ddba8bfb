// Structure-aware mutation. A flipped byte nearly always fails the FlatBuffers verifier or a checksum, and so never
// reaches a handler. These edits follow the schemas of src/wire, so that the result is well formed but has odd values.
#pragma once

#include <string_view>

#include "base/buffer.h"
#include "tests/fuzz/input_reader.h"
#include "wire/codec.h"

namespace floe::fuzz {

/// Returns the qualified name of the table with this id, which exists.
std::string_view get_table_name(wire::TypeId type);

/// Returns a copy of `table`, a valid FlatBuffer of type `table_name`, with the up to 4 edits that `input` describes.
/// An edit changes a number, a string or the length of a vector, or adds or removes a nested table. Some inputs also
/// corrupt the result with `mutate_bytes`. An exhausted input makes no edit.
Buffer mutate_table(std::string_view table_name, std::span<const std::byte> table, InputReader& input);

/// Returns a copy of `bytes` in which `input` may have changed a few, and the size.
Buffer mutate_bytes(std::span<const std::byte> bytes, InputReader& input);

}  // namespace floe::fuzz
