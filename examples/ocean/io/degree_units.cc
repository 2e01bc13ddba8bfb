#include "ocean/io/degree_units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <string>

namespace floe::ocean {
namespace {

struct DirectionName {
  std::string_view word;
  std::string_view opposite_word;
  DegreeDirection direction;
  /// "west to east" and "east to west" name the axis and its order, but not its sign.
  DegreeDirection axis_direction;
};

constexpr std::array kDirectionNames{DirectionName{"east", "west", DegreeDirection::kEast, DegreeDirection::kEast},
                                     DirectionName{"west", "east", DegreeDirection::kWest, DegreeDirection::kEast},
                                     DirectionName{"north", "south", DegreeDirection::kNorth, DegreeDirection::kNorth},
                                     DirectionName{"south", "north", DegreeDirection::kSouth, DegreeDirection::kNorth}};
constexpr auto kNeutralSuffixes =
    std::to_array<std::string_view>({"", "ward", "wards", "longitude", "latitude", "lon", "lat"});

/// `text` is in lower case and has only letters.
DegreeDirection parse_direction(std::string_view text) {
  if (text.empty() || text == "longitude" || text == "latitude" || text == "lon" || text == "lat") {
    return DegreeDirection::kUnstated;
  }
  for (const DirectionName& name : kDirectionNames) {
    if (text == name.word.substr(0, 1)) {
      return name.direction;
    }
    if (text.starts_with(name.word)) {
      const std::string_view suffix = text.substr(name.word.size());
      if (std::ranges::count(kNeutralSuffixes, suffix) > 0) {
        return name.direction;
      }
      if (suffix.substr(suffix.starts_with("to") ? 2 : 0) == name.opposite_word) {
        return name.axis_direction;
      }
    }
  }
  return DegreeDirection::kUnknown;
}

}  // namespace

DegreeDirection parse_degree_units(std::string_view units) {
  const std::string lower_units = absl::AsciiStrToLower(std::string(units));
  if (!lower_units.starts_with("deg")) {
    return DegreeDirection::kNotDegrees;
  }
  const size_t stem_size = lower_units.starts_with("degree") ? 6 : 3;
  const auto parse_from = [&](size_t offset) {
    std::string text = lower_units.substr(offset);
    std::erase_if(text, [](char character) { return !absl::ascii_isalpha(character); });
    return parse_direction(text);
  };
  // An S in another case than the letter before it is no plural.
  const bool may_be_plural =
      units.size() > stem_size && units[stem_size] == (absl::ascii_isupper(units[stem_size - 1]) ? 'S' : 's');
  return may_be_plural && parse_from(stem_size + 1) != DegreeDirection::kUnknown ? parse_from(stem_size + 1)
                                                                                 : parse_from(stem_size);
}

}  // namespace floe::ocean
