#include "ocean/io/gridded_variable.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <initializer_list>

#include "ocean/io/degree_units.h"

namespace floe::ocean {
namespace {

/// 4 GiB as doubles. Refusing a larger record is better than running out of memory.
constexpr size_t kMaxRecordLength = size_t{1} << 29;

enum class DimensionKind { kLongitude, kLatitude, kTime, kOther };

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> choices) {
  return absl::c_linear_search(choices, text);
}

std::string normalize_units(std::string_view text) {
  std::string units = absl::AsciiStrToLower(std::string(text));
  std::erase_if(units, [](char character) { return absl::StrContains(" ._^*", character); });
  return units;
}

DimensionKind classify_name(const std::string& name) {
  const std::string lower_name = absl::AsciiStrToLower(name);
  if (is_one_of(lower_name, {"lon", "longitude"})) {
    return DimensionKind::kLongitude;
  }
  if (is_one_of(lower_name, {"lat", "latitude"})) {
    return DimensionKind::kLatitude;
  }
  return is_one_of(lower_name, {"time", "month", "t"}) ? DimensionKind::kTime : DimensionKind::kOther;
}

DegreeDirection get_direction(const InputFile& file, const VariableInfo& coordinate) {
  return parse_degree_units(file.get_cased_attribute(coordinate, "units"));
}

DimensionKind classify_coordinate(const InputFile& file, const VariableInfo& coordinate) {
  const std::string units = normalize_units(file.get_text_attribute(coordinate, "units"));
  const DegreeDirection direction = get_direction(file, coordinate);
  const std::string standard_name = file.get_text_attribute(coordinate, "standard_name");
  if (standard_name.starts_with("grid_") || standard_name.starts_with("projection_")) {
    return DimensionKind::kOther;
  }
  if (direction == DegreeDirection::kEast || direction == DegreeDirection::kWest) {
    return DimensionKind::kLongitude;
  }
  if (direction == DegreeDirection::kNorth || direction == DegreeDirection::kSouth) {
    return DimensionKind::kLatitude;
  }
  if (absl::StrContains(units, "since")) {
    return DimensionKind::kTime;
  }
  for (const std::string& name : {standard_name, file.get_text_attribute(coordinate, "long_name"), coordinate.name}) {
    const DimensionKind kind = classify_name(name);
    if (kind == DimensionKind::kTime ||
        (kind != DimensionKind::kOther && (units.empty() || units.starts_with("deg")))) {
      return kind;
    }
  }
  return DimensionKind::kOther;
}

struct Coordinate {
  DimensionKind kind;
  const VariableInfo* variable;  ///< Not null for a longitude or a latitude.
};

Coordinate find_coordinate(const InputFile& file, const Dimension& dimension) {
  // The variable that has the dimension's name takes precedence.
  for (const bool has_same_name : {true, false}) {
    for (const VariableInfo& variable : file.get_variables()) {
      if (variable.dimensions.size() == 1 && variable.dimensions.front().name == dimension.name &&
          (variable.name == dimension.name) == has_same_name) {
        if (const DimensionKind kind = classify_coordinate(file, variable); kind != DimensionKind::kOther) {
          return {kind, &variable};
        }
      }
    }
  }
  const bool is_time = classify_name(dimension.name) == DimensionKind::kTime;
  return {is_time ? DimensionKind::kTime : DimensionKind::kOther, nullptr};
}

/// Returns the one-dimensional variable that has the name of `dimension`, or null.
const VariableInfo* find_named_coordinate(const InputFile& file, const Dimension& dimension) {
  const auto found = std::ranges::find_if(file.get_variables(), [&](const VariableInfo& variable) {
    return variable.name == dimension.name && variable.dimensions.size() == 1 &&
           variable.dimensions.front().name == dimension.name;
  });
  return found == file.get_variables().end() ? nullptr : &*found;
}

/// Returns all of `variable` in degrees east or north.
Result<std::vector<double>> read_degrees(const InputFile& file, const VariableInfo& variable) {
  const DegreeDirection direction = get_direction(file, variable);
  if (direction == DegreeDirection::kUnknown) {
    return file.make_file_error("coordinate {} has units '{}'; expected degrees east, west, north or south",
                                variable.name, file.get_cased_attribute(variable, "units"));
  }
  std::vector<size_t> count(variable.dimensions.size());
  std::ranges::transform(variable.dimensions, count.begin(), &Dimension::length);
  Result<std::vector<double>> values = file.read_values(variable, std::vector<size_t>(count.size()), count);
  if (values && (direction == DegreeDirection::kWest || direction == DegreeDirection::kSouth)) {
    std::ranges::transform(*values, values->begin(), std::negate());
  }
  return values;
}

/// Returns the variables that the attribute `name` of `variable` lists.
std::vector<const VariableInfo*> find_listed_variables(const InputFile& file, const VariableInfo& variable,
                                                       const char* name) {
  const std::vector<std::string> names =
      absl::StrSplit(file.get_text_attribute(variable, name), absl::ByAnyChar(" ,:"));
  std::vector<const VariableInfo*> variables;
  for (const VariableInfo& other : file.get_variables()) {
    if (absl::c_linear_search(names, absl::AsciiStrToLower(other.name))) {
      variables.push_back(&other);
    }
  }
  return variables;
}

Result<Axis> read_axis(const InputFile& file, const Coordinate& coordinate) {
  const VariableInfo& variable = *coordinate.variable;
  const Result<std::vector<double>> values = read_degrees(file, variable);
  FLOE_RETURN_IF_ERROR(values);
  Result<Axis> axis =
      coordinate.kind == DimensionKind::kLongitude ? make_longitude_axis(*values) : make_latitude_axis(*values);
  if (!axis) {
    return file.make_file_error("coordinate {} {}", variable.name, axis.error().message);
  }
  return axis;
}

Result<const VariableInfo*> find_variable(const InputFile& file, const VariableQuery& query) {
  std::vector<std::string_view> available_names;
  for (const VariableInfo& variable : file.get_variables()) {
    if (variable.name == query.name) {
      return &variable;
    }
    if (variable.dimensions.size() >= 2) {
      available_names.push_back(variable.name);
    }
  }
  if (!query.name.empty()) {
    return file.make_file_error("{} {}: no such variable; the file has [{}]", query.option, query.name,
                                fmt::join(available_names, ", "));
  }
  for (const std::string_view name : query.default_names) {
    for (const VariableInfo& variable : file.get_variables()) {
      const std::string standard_name = file.get_text_attribute(variable, "standard_name");
      const bool is_current = absl::StrContains(standard_name, "sea_") && absl::StrContains(standard_name, "velocity");
      if (variable.dimensions.size() >= 2 && !is_current &&
          (absl::AsciiStrToLower(variable.name) == name || standard_name == name)) {
        return &variable;
      }
    }
  }
  return file.make_file_error("no variable has a default name; set {} to one of [{}]", query.option,
                              fmt::join(available_names, ", "));
}

}  // namespace

Result<GriddedVariable> GriddedVariable::open(const InputFile& file, const VariableQuery& query) {
  const Result<const VariableInfo*> info = find_variable(file, query);
  FLOE_RETURN_IF_ERROR(info);
  GriddedVariable variable(file, **info);
  variable.units_ = query.units.empty() ? variable.get_text_attribute("units") : query.units;
  FLOE_RETURN_IF_ERROR(variable.load_dimensions(query.has_levels));
  FLOE_RETURN_IF_ERROR(variable.check_grid());
  return variable;
}

Result<GriddedVariable> GriddedVariable::open_in_either(const std::vector<std::unique_ptr<InputFile>>& files,
                                                        std::string_view option, const VariableQuery& query) {
  const bool is_in_second_file = files.size() > 1 && is_in_file(*files.back(), query);
  if (files.size() > 1 && is_in_second_file == is_in_file(*files.front(), query)) {
    return make_error(ErrorCode::kInvalidArgument, "{} of the {} files {} a variable for {}; exactly one must",
                      is_in_second_file ? "both" : "neither", option, is_in_second_file ? "have" : "has", query.option);
  }
  return open(is_in_second_file ? *files.back() : *files.front(), query);
}

bool GriddedVariable::is_in_file(const InputFile& file, const VariableQuery& query) {
  return static_cast<bool>(find_variable(file, query));
}

Result<> GriddedVariable::load_dimensions(bool has_levels) {
  size_t record_length = 1;
  for (size_t position = 0; position < info_->dimensions.size(); ++position) {
    const Dimension& dimension = info_->dimensions[position];
    const Coordinate coordinate = find_coordinate(*file_, dimension);
    const bool is_longitude = coordinate.kind == DimensionKind::kLongitude && !longitude_position_;
    if (dimension.length == 0) {
      return file_->make_file_error("dimension {} of variable {} is empty", dimension.name, get_name());
    }
    if (is_longitude || (coordinate.kind == DimensionKind::kLatitude && !latitude_position_)) {
      if (dimension.length > kMaxRecordLength / record_length) {
        return file_->make_file_error("variable {} has more than {} grid points", get_name(), kMaxRecordLength);
      }
      record_length *= dimension.length;
      Result<Axis> axis = read_axis(*file_, coordinate);
      FLOE_RETURN_IF_ERROR(axis);
      (is_longitude ? longitudes_ : latitudes_) = std::move(*axis);
      (is_longitude ? longitude_position_ : latitude_position_) = position;
    } else if (coordinate.kind == DimensionKind::kTime && !time_position_) {
      time_position_ = position;
    } else if (const VariableInfo* vertical = find_named_coordinate(*file_, dimension);
               has_levels && !vertical_position_ && dimension.length > 1 && vertical != nullptr) {
      vertical_position_ = position;
      vertical_coordinate_ = vertical;
    } else if (dimension.length > 1) {
      return file_->make_file_error(
          "dimension {} of variable {} has length {} and no one-dimensional longitude, latitude or time coordinate "
          "(units degrees_east, degrees_north or '... since ...')",
          dimension.name, get_name(), dimension.length);
    }
  }
  if (!longitude_position_ || !latitude_position_) {
    return file_->make_file_error("variable {} has no {} dimension", get_name(),
                                  longitude_position_ ? "latitude" : "longitude");
  }
  if (has_levels && !vertical_position_) {
    return file_->make_file_error("variable {} has no depth dimension with at least 2 levels", get_name());
  }
  return Ok{};
}

Result<> GriddedVariable::check_grid() const {
  for (const VariableInfo* mapping : find_listed_variables(*file_, *info_, "grid_mapping")) {
    if (const std::string name = file_->get_text_attribute(*mapping, "grid_mapping_name");
        !is_one_of(name, {"", "latitude_longitude"})) {
      return file_->make_file_error("variable {} has the grid mapping {}; expected latitude_longitude", get_name(),
                                    name);
    }
  }
  for (const VariableInfo* coordinate : find_listed_variables(*file_, *info_, "coordinates")) {
    const DimensionKind kind = classify_coordinate(*file_, *coordinate);
    if (coordinate->dimensions.size() == 2 && (kind == DimensionKind::kLongitude || kind == DimensionKind::kLatitude)) {
      FLOE_RETURN_IF_ERROR(
          check_auxiliary_coordinate(*coordinate, kind == DimensionKind::kLongitude ? longitudes_ : latitudes_));
    }
  }
  return Ok{};
}

Result<> GriddedVariable::check_auxiliary_coordinate(const VariableInfo& coordinate, const Axis& axis) const {
  const std::string& axis_name = info_->dimensions[axis.is_longitude ? *longitude_position_ : *latitude_position_].name;
  const std::string& other_name =
      info_->dimensions[axis.is_longitude ? *latitude_position_ : *longitude_position_].name;
  const Error error =
      file_->make_file_error("variable {} has a curvilinear grid: its coordinate {} differs from dimension {}",
                             get_name(), coordinate.name, axis_name);
  const size_t position = coordinate.dimensions.front().name == axis_name ? 0 : 1;
  if (coordinate.dimensions[position].name != axis_name || coordinate.dimensions[1 - position].name != other_name) {
    return error;
  }
  const Result<std::vector<double>> values = read_degrees(*file_, coordinate);
  FLOE_RETURN_IF_ERROR(values);
  const std::array<size_t, 2> strides{coordinate.dimensions.back().length, 1};
  for (size_t index = 0; index < axis.coordinates.size(); ++index) {
    for (size_t other_index = 0; other_index < coordinate.dimensions[1 - position].length; ++other_index) {
      const double value =
          (*values)[axis.file_indices[index] * strides[position] + other_index * strides[1 - position]];
      if (std::abs(std::remainder(value - axis.coordinates[index], 360)) > axis.get_mean_spacing() / 10) {
        return error;
      }
    }
  }
  return Ok{};
}

std::optional<double> find_unit_factor(std::string_view spelling, std::span<const Unit> units) {
  const std::string normalized = normalize_units(spelling);
  for (const Unit& unit : units) {
    if (absl::c_linear_search(unit.spellings, normalized)) {
      return unit.factor;
    }
  }
  return std::nullopt;
}

Result<std::vector<double>> GriddedVariable::read_record(size_t record_index, size_t level) const {
  std::vector<size_t> start(info_->dimensions.size(), 0);
  std::vector<size_t> count(info_->dimensions.size(), 1);
  for (const size_t position : {*longitude_position_, *latitude_position_}) {
    count[position] = info_->dimensions[position].length;
  }
  if (vertical_position_) {
    start[*vertical_position_] = level;
  }
  if (time_position_) {
    start[*time_position_] = record_index;
  }
  const Result<std::vector<double>> values = file_->read_values(*info_, start, count);
  FLOE_RETURN_IF_ERROR(values);

  const bool is_transposed = *longitude_position_ < *latitude_position_;
  const size_t column_stride = is_transposed ? count[*latitude_position_] : 1;
  const size_t row_stride = is_transposed ? 1 : count[*longitude_position_];
  std::vector<double> record;
  record.reserve(values->size());
  for (const size_t row : latitudes_.file_indices) {
    for (const size_t column : longitudes_.file_indices) {
      record.push_back((*values)[row * row_stride + column * column_stride]);
    }
  }
  return record;
}

}  // namespace floe::ocean
