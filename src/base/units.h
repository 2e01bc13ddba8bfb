// Sizes, rates, durations and node lists as users write and read them.
// A parser accepts the whole text or fails with a kInvalidArgument that quotes it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/duration.h"
#include "base/ids.h"
#include "base/result.h"

namespace floe {

/// Parses decimal digits whose value is from `minimum` to `maximum`.
Result<uint64_t> parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum);
/// Parses a positive size, such as 64MiB or 1.5GB, to bytes.
Result<uint64_t> parse_size(std::string_view text);
/// Parses a positive rate, such as 150MB/s, to bytes per second.
Result<uint64_t> parse_rate(std::string_view text);
/// Parses a positive duration, such as 500ms or 4m.
Result<Duration> parse_duration(std::string_view text);
/// Parses a duration, or `off` to 0.
Result<Duration> parse_interval(std::string_view text);
/// Parses ids and inclusive ranges, such as 3,7,10-39, to sorted distinct ids.
Result<std::vector<NodeId>> parse_node_list(std::string_view text);

/// Rounds to one decimal in a binary unit.
std::string format_size(uint64_t byte_count);

// The parsers read the results of these functions back to the same values.
std::string format_exact_size(uint64_t byte_count);
std::string format_exact_duration(Duration duration);
std::string format_node_list(std::vector<NodeId> nodes);

}  // namespace floe
