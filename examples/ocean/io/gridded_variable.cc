#include "ocean/io/gridded_variable.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <initializer_list>

namespace floe::ocean {
namespace {

/// 4 GiB as doubles. Refusing a larger record is better than running out of memory.
constexpr size_t kMaxRecordLength = size_t{1} << 29;

enum class DimensionKind { kLongitude, kLatitude, kTime, kOther };

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> choices) {
  return absl::c_linear_search(choices, text);
}

std::string get_normalized_units(const InputFile& file, const VariableInfo& variable) {
  std::string units = file.get_text_attribute(variable, "units");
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

DimensionKind classify_coordinate(const InputFile& file, const VariableInfo& coordinate) {
  const std::string units = get_normalized_units(file, coordinate);
  if (is_one_of(units, {"degreeseast", "degreeeast", "degreese", "degreee"})) {
    return DimensionKind::kLongitude;
  }
  if (is_one_of(units, {"degreesnorth", "degreenorth", "degreesn", "degreen"})) {
    return DimensionKind::kLatitude;
  }
  if (absl::StrContains(units, "since")) {
    return DimensionKind::kTime;
  }
  for (const std::string& name : {file.get_text_attribute(coordinate, "standard_name"),
                                  file.get_text_attribute(coordinate, "long_name"), coordinate.name}) {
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
  for (const VariableInfo& variable : file.get_variables()) {
    if (variable.dimensions.size() == 1 && variable.dimensions.front().name == dimension.name) {
      if (const DimensionKind kind = classify_coordinate(file, variable); kind != DimensionKind::kOther) {
        return {kind, &variable};
      }
    }
  }
  const bool is_time = classify_name(dimension.name) == DimensionKind::kTime;
  return {is_time ? DimensionKind::kTime : DimensionKind::kOther, nullptr};
}

Result<Axis> read_axis(const InputFile& file, const Coordinate& coordinate) {
  const VariableInfo& variable = *coordinate.variable;
  const Result<std::vector<double>> values = file.read_values(variable, {0}, {variable.dimensions.front().length});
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
      if (variable.dimensions.size() >= 2 && (absl::AsciiStrToLower(variable.name) == name ||
                                              file.get_text_attribute(variable, "standard_name") == name)) {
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
  FLOE_RETURN_IF_ERROR(variable.load_dimensions());
  return variable;
}

bool GriddedVariable::is_in_file(const InputFile& file, const VariableQuery& query) {
  return static_cast<bool>(find_variable(file, query));
}

Result<> GriddedVariable::load_dimensions() {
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
  return Ok{};
}

std::optional<double> GriddedVariable::find_unit_factor(std::span<const Unit> units) const {
  const std::string spelling = get_normalized_units(*file_, *info_);
  for (const Unit& unit : units) {
    if (absl::c_linear_search(unit.spellings, spelling)) {
      return unit.factor;
    }
  }
  return std::nullopt;
}

Result<std::vector<double>> GriddedVariable::read_record(size_t record_index) const {
  std::vector<size_t> start(info_->dimensions.size(), 0);
  std::vector<size_t> count(info_->dimensions.size(), 1);
  for (const size_t position : {*longitude_position_, *latitude_position_}) {
    count[position] = info_->dimensions[position].length;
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
