#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ocean/io/input_file.h"
#include "ocean/model/axis.h"

namespace floe::ocean {

/// How to find a variable in a file.
struct VariableQuery {
  std::string name;  ///< The user's choice. If it is empty, `default_names` apply.
  /// Lower-case variable names or CF standard names, the most preferred first.
  std::vector<std::string_view> default_names;
  std::string_view option;  ///< The command-line option that sets `name`, for messages.
  std::string units;        ///< The user's choice. If it is empty, the `units` attribute applies.
  bool has_levels = false;  ///< The variable must have a vertical dimension.
};

/// The spellings of one unit, in lower case with no spaces, '.', '_', '^' or '*', and its value in SI units.
struct Unit {
  std::vector<std::string_view> spellings;
  double factor;
};

/// Returns the factor of the one of `units` that `spelling` names, if any.
std::optional<double> find_unit_factor(std::string_view spelling, std::span<const Unit> units);

/// A variable with a latitude and a longitude dimension, a vertical one if its query says so, and optionally a time
/// dimension, in any order. Any other dimension has length 1. It refers to its InputFile, which must outlive it.
class GriddedVariable {
 public:
  static Result<GriddedVariable> open(const InputFile& file, const VariableQuery& query);
  /// `files` are the one or two of `option`. Exactly one must have the variable.
  static Result<GriddedVariable> open_in_either(const std::vector<std::unique_ptr<InputFile>>& files,
                                                std::string_view option, const VariableQuery& query);
  static bool is_in_file(const InputFile& file, const VariableQuery& query);

  const InputFile& get_file() const { return *file_; }
  const std::string& get_name() const { return info_->name; }
  std::string get_text_attribute(const char* name) const { return file_->get_text_attribute(*info_, name); }
  const Axis& get_longitudes() const { return longitudes_; }
  const Axis& get_latitudes() const { return latitudes_; }
  /// Only if the query `has_levels`.
  const VariableInfo& get_vertical_coordinate() const { return *vertical_coordinate_; }
  size_t get_record_count() const { return time_position_ ? info_->dimensions[*time_position_].length : 1; }

  const std::string& get_units() const { return units_; }
  std::optional<double> find_unit_factor(std::span<const Unit> units) const {
    return ocean::find_unit_factor(units_, units);
  }

  /// Reads one level of one time record, ordered by the canonical axes with longitude varying fastest. Missing values
  /// are NaN.
  Result<std::vector<double>> read_record(size_t record_index, size_t level = 0) const;

 private:
  GriddedVariable(const InputFile& file, const VariableInfo& info) : file_(&file), info_(&info) {}

  Result<> load_dimensions(bool has_levels);
  /// Fails if the variable's attributes say that its axes are not its true longitudes and latitudes.
  Result<> check_grid() const;
  /// Fails unless the two-dimensional `coordinate` is within a tenth of a cell of `axis`.
  Result<> check_auxiliary_coordinate(const VariableInfo& coordinate, const Axis& axis) const;

  const InputFile* file_;
  const VariableInfo* info_;
  std::string units_;
  Axis longitudes_;
  Axis latitudes_;
  // Positions among the variable's dimensions.
  std::optional<size_t> longitude_position_;
  std::optional<size_t> latitude_position_;
  std::optional<size_t> time_position_;
  std::optional<size_t> vertical_position_;
  const VariableInfo* vertical_coordinate_ = nullptr;
};

}  // namespace floe::ocean
