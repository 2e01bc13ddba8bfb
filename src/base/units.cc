#include "base/units.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <set>
#include <span>

namespace floe {
namespace {

struct Unit {
  std::string_view name;
  uint64_t factor;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"kB", 1'000},
                                                 {"KB", 1'000},
                                                 {"KiB", uint64_t{1} << 10},
                                                 {"MB", 1'000'000},
                                                 {"MiB", uint64_t{1} << 20},
                                                 {"GB", 1'000'000'000},
                                                 {"GiB", uint64_t{1} << 30},
                                                 {"TB", 1'000'000'000'000},
                                                 {"TiB", uint64_t{1} << 40}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", 1'000},
                                                     {"ms", 1'000'000},
                                                     {"s", 1'000'000'000},
                                                     {"m", 60'000'000'000},
                                                     {"h", 3'600'000'000'000}});
/// 2^61: sums of a few quantities do not overflow, and as nanoseconds it is less than kForever.
constexpr long double kMaxQuantity = 0x1p61L;

/// Parses DIGITS[.DIGITS], a unit and `suffix`, to a positive number of base units. `kind` names it in errors.
Result<uint64_t> parse_quantity(std::string_view text, std::string_view kind, std::span<const Unit> units,
                                std::string_view suffix = {}) {
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  long double value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value, std::chars_format::fixed);
  const bool is_number = error == std::errc() && end == number.end();

  std::vector<std::string> names;
  for (const Unit& unit : units) {
    names.push_back(fmt::format("{}{}", unit.name, suffix));
    if (is_number && text.substr(number.size()) == names.back()) {
      const long double quantity = std::round(value * static_cast<long double>(unit.factor));
      if (quantity < 1 || quantity > kMaxQuantity) {
        return make_error(ErrorCode::kInvalidArgument, "invalid {} '{}': it is too {}", kind, text,
                          quantity < 1 ? "small" : "large");
      }
      return static_cast<uint64_t>(quantity);
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid {} '{}': expected a positive number and one of the units {}",
                    kind, text, fmt::join(names, ", "));
}

/// Uses the largest of `units` that divides `quantity`.
std::string format_exact_quantity(uint64_t quantity, std::span<const Unit> units) {
  const Unit& unit = *std::find_if(units.rbegin(), units.rend(),
                                   [&](const Unit& candidate) { return quantity % candidate.factor == 0; });
  return fmt::format("{}{}", quantity / unit.factor, unit.name);
}

}  // namespace

Result<uint64_t> parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < minimum || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected an integer from {} to {}", text,
                      minimum, maximum);
  }
  return value;
}

Result<uint64_t> parse_size(std::string_view text) { return parse_quantity(text, "size", kSizeUnits); }

Result<uint64_t> parse_rate(std::string_view text) { return parse_quantity(text, "rate", kSizeUnits, "/s"); }

Result<Duration> parse_duration(std::string_view text) {
  const Result<uint64_t> nanoseconds = parse_quantity(text, "duration", kDurationUnits);
  FLOE_RETURN_IF_ERROR(nanoseconds);
  return Duration(*nanoseconds);
}

Result<Duration> parse_interval(std::string_view text) {
  return text == "off" ? Result<Duration>(Duration::zero()) : parse_duration(text);
}

Result<std::vector<NodeId>> parse_node_list(std::string_view text) {
  constexpr size_t kLastIndex = to_index(NodeId::kLast);
  std::set<NodeId> nodes;
  for (const std::string& element : std::vector<std::string>(absl::StrSplit(std::string(text), ','))) {
    const size_t dash = element.find('-');
    const Result<uint64_t> first = parse_integer(element.substr(0, dash), 0, kLastIndex);
    const Result<uint64_t> last =
        dash == std::string::npos ? first : parse_integer(element.substr(dash + 1), 0, kLastIndex);
    if (!first || !last || *first > *last) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid node list '{}': expected ids from 0 to {} or ascending ranges, as in 3,7,10-39", text,
                        kLastIndex);
    }
    for (uint64_t index = *first; index <= *last; ++index) {
      nodes.insert(to_node_id(index));
    }
  }
  return std::vector<NodeId>(nodes.begin(), nodes.end());
}

std::string format_size(uint64_t byte_count) {
  const auto unit = std::find_if(kSizeUnits.rbegin(), kSizeUnits.rend(), [&](const Unit& candidate) {
    return candidate.name.ends_with("iB") && byte_count >= candidate.factor;
  });
  if (unit == kSizeUnits.rend()) {
    return fmt::format("{}B", byte_count);
  }
  return fmt::format("{:.1f}{}", static_cast<double>(byte_count) / static_cast<double>(unit->factor), unit->name);
}

std::string format_exact_size(uint64_t byte_count) { return format_exact_quantity(byte_count, kSizeUnits); }

std::string format_exact_duration(Duration duration) { return format_exact_quantity(duration.count(), kDurationUnits); }

std::string format_node_list(std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    while (last + 1 < nodes.size() && to_index(nodes[last + 1]) <= to_index(nodes[last]) + 1) {
      ++last;
    }
    ranges.push_back(nodes[first] == nodes[last] ? fmt::format("{}", nodes[first])
                                                 : fmt::format("{}-{}", nodes[first], nodes[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

}  // namespace floe
