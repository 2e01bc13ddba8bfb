#include "ocean/io/climatology_file.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "ocean/io/gridded_variable.h"

namespace floe::ocean {
namespace {

/// 1 GiB in each task, while it initializes its block.
constexpr size_t kMaxTracerValueCount = size_t{1} << 28;
constexpr double kMaxClimatologyDepth = 12000;  ///< m

/// What a file's variable must be in order to be one tracer.
struct TracerKind {
  VariableQuery query;
  std::vector<Unit> units;
  /// The `factor` of a temperature's unit is its zero point.
  bool has_offset_units;
  std::string_view expected_units;
  ValidRange range;
};

TracerKind describe_temperature(const ClimatologyOptions& options) {
  return {{options.temperature_variable_name,
           {"thetao", "sea_water_potential_temperature", "temp", "temperature", "t_an", "sea_water_temperature"},
           "--temperature-variable"},
          {{{"degc", "degreec", "degreesc", "celsius", "degreecelsius", "degreescelsius", "degcelsius", "c", "°c"}, 0},
           {{"k", "kelvin", "degk", "degreek", "degreesk", "degreeskelvin"}, -273.15}},
          true,
          "degC or K",
          {-5, 45}};
}

// Practical salinity has no unit.
TracerKind describe_salinity(const ClimatologyOptions& options) {
  return {{options.salinity_variable_name,
           {"so", "salt", "salinity", "s_an", "sea_water_salinity", "sea_water_practical_salinity"},
           "--salinity-variable"},
          {{{"psu", "ppt", "pss", "pss-78", "g/kg", "gkg-1", "1e-3", "0001", "1", ""}, 1}, {{"kg/kg", "kgkg-1"}, 1000}},
          false,
          "psu, g/kg or kg/kg",
          {0, 50}};
}

/// Returns the depth of each level in m, in the file's order.
Result<std::vector<double>> read_depths(const GriddedVariable& variable) {
  const InputFile& file = variable.get_file();
  const VariableInfo& coordinate = variable.get_vertical_coordinate();
  const std::vector<Unit> units{{{"m", "meter", "meters", "metre", "metres", "dbar", "decibar", "decibars"}, 1},
                                {{"cm", "centimeters", "centimetres"}, 0.01},
                                {{"km"}, 1000}};
  const std::string spelling = file.get_text_attribute(coordinate, "units");
  const std::optional<double> factor = find_unit_factor(spelling, units);
  if (!factor) {
    return file.make_file_error("coordinate {} of variable {} has units '{}'; expected a depth in m, cm, km or dbar",
                                coordinate.name, variable.get_name(), spelling);
  }
  Result<std::vector<double>> depths = file.read_values(coordinate, {0}, {coordinate.dimensions.front().length});
  FLOE_RETURN_IF_ERROR(depths);
  // All levels are below the surface, so their sign shows the direction.
  const double sign = std::ranges::all_of(*depths, [](double value) { return value <= 0; }) ? -1 : 1;
  if (sign > 0 && file.get_text_attribute(coordinate, "positive") == "up") {
    return file.make_file_error("coordinate {} has heights above the surface; expected depths", coordinate.name);
  }
  for (double& depth : *depths) {
    depth *= sign * *factor;
    if (!(depth >= 0 && depth <= kMaxClimatologyDepth)) {
      return file.make_file_error("coordinate {} has a depth of {:g} m; expected 0 to {}", coordinate.name, depth,
                                  kMaxClimatologyDepth);
    }
  }
  if (std::ranges::adjacent_find(*depths, std::greater_equal()) != depths->end() &&
      std::ranges::adjacent_find(*depths, std::less_equal()) != depths->end()) {
    return file.make_file_error("coordinate {} is not monotonic", coordinate.name);
  }
  return depths;
}

/// Returns the time mean of one level in the model's units. It is NaN where every record is.
Result<std::vector<double>> read_level_mean(const GriddedVariable& variable, const TracerKind& kind, double factor,
                                            size_t level) {
  std::vector<double> sums;
  std::vector<double> counts;
  for (size_t record_index = 0; record_index < variable.get_record_count(); ++record_index) {
    const Result<std::vector<double>> record = variable.read_record(record_index, level);
    FLOE_RETURN_IF_ERROR(record);
    sums.resize(record->size());
    counts.resize(record->size());
    for (size_t index = 0; index < sums.size(); ++index) {
      const double value = kind.has_offset_units ? (*record)[index] + factor : (*record)[index] * factor;
      if (kind.range.contains(value)) {
        sums[index] += value;
        counts[index] += 1;
      } else if (!std::isnan(value)) {
        return variable.get_file().make_file_error(
            "variable {} has the value {:g}, which is not possible in sea water; check its units and _FillValue",
            variable.get_name(), (*record)[index]);
      }
    }
  }
  std::ranges::transform(sums, counts, sums.begin(),
                         [](double sum, double count) { return count > 0 ? sum / count : NAN; });
  return sums;
}

/// Gives each missing value the mean of its neighbours, ring by ring. Returns false if all are missing.
bool fill_missing_values(std::vector<double>& values, const Axis& longitudes) {
  const size_t width = longitudes.coordinates.size();
  // An absent neighbour is the point itself.
  const auto list_neighbors = [&](size_t index) {
    const size_t column = index % width;
    const size_t wrap = longitudes.is_periodic ? width - 1 : 0;
    return std::array{column > 0 ? index - 1 : index + wrap, column + 1 < width ? index + 1 : index - wrap,
                      index >= width ? index - width : index, index + width < values.size() ? index + width : index};
  };
  std::vector<bool> is_reached(values.size());
  std::vector<size_t> ring;
  for (size_t index = 0; index < values.size(); ++index) {
    if (!std::isnan(values[index])) {
      is_reached[index] = true;
      ring.push_back(index);
    }
  }
  const bool has_values = !ring.empty();
  while (!ring.empty()) {
    std::vector<size_t> next_ring;
    std::vector<double> means;
    for (const size_t index : ring) {
      for (const size_t neighbor : list_neighbors(index)) {
        if (!is_reached[neighbor]) {
          is_reached[neighbor] = true;
          next_ring.push_back(neighbor);
        }
      }
    }
    for (const size_t index : next_ring) {
      double sum = 0;
      double count = 0;
      for (const size_t neighbor : list_neighbors(index)) {
        sum += std::isnan(values[neighbor]) ? 0 : values[neighbor];
        count += std::isnan(values[neighbor]) ? 0 : 1;
      }
      means.push_back(sum / count);
    }
    ring = std::move(next_ring);
    for (size_t position = 0; position < ring.size(); ++position) {
      values[ring[position]] = means[position];
    }
  }
  return has_values;
}

Result<> check_coverage(const GriddedVariable& variable, const Basin& basin) {
  const Grid& grid = basin.grid;
  std::vector<bool> is_column_covered(grid.column_count);
  for (int column = 0; column < grid.column_count; ++column) {
    is_column_covered[column] = variable.get_longitudes().find_interval(grid.get_longitude(column)).has_value();
  }
  for (int row = 0; row < grid.row_count; ++row) {
    const bool is_row_covered = variable.get_latitudes().find_interval(grid.get_latitude(row)).has_value();
    for (int column = 0; column < grid.column_count; ++column) {
      if (basin.depth[grid.get_cell_index(column, row)] > 0 && !(is_row_covered && is_column_covered[column])) {
        return variable.get_file().make_file_error(
            "the grid of variable {} does not cover the relief's ocean at longitude {:g}, latitude {:g}",
            variable.get_name(), grid.get_longitude(column), grid.get_latitude(row));
      }
    }
  }
  return Ok{};
}

Result<TracerField> read_tracer(const std::vector<std::unique_ptr<InputFile>>& files, TracerKind kind,
                                const Basin& basin) {
  kind.query.has_levels = true;
  const Result<GriddedVariable> variable = GriddedVariable::open_in_either(files, "--climatology", kind.query);
  FLOE_RETURN_IF_ERROR(variable);
  const InputFile& file = variable->get_file();
  const std::optional<double> factor = variable->find_unit_factor(kind.units);
  if (!factor) {
    return file.make_file_error("variable {} has units '{}'; expected {}", variable->get_name(), variable->get_units(),
                                kind.expected_units);
  }
  FLOE_RETURN_IF_ERROR(check_coverage(*variable, basin));
  TracerField field{variable->get_longitudes(), variable->get_latitudes()};
  const size_t level_size = field.longitudes.coordinates.size() * field.latitudes.coordinates.size();
  if (variable->get_vertical_coordinate().dimensions.front().length > kMaxTracerValueCount / level_size) {
    return file.make_file_error("variable {} has more than {} grid points", variable->get_name(), kMaxTracerValueCount);
  }
  const Result<std::vector<double>> depths = read_depths(*variable);
  FLOE_RETURN_IF_ERROR(depths);
  std::vector<double> level_above;
  for (size_t index = 0; index < depths->size(); ++index) {
    const size_t level = depths->front() < depths->back() ? index : depths->size() - 1 - index;
    Result<std::vector<double>> values = read_level_mean(*variable, kind, *factor, level);
    FLOE_RETURN_IF_ERROR(values);
    if (fill_missing_values(*values, field.longitudes)) {
      level_above = *std::move(values);
    } else if (index == 0) {
      return file.make_file_error("variable {} has no value at its top level", variable->get_name());
    }
    field.depths.push_back((*depths)[level]);
    field.values.insert(field.values.end(), level_above.begin(), level_above.end());
  }
  return field;
}

}  // namespace

Result<Climatology> read_climatology(const ClimatologyOptions& options, const Basin& basin) {
  const Result<std::vector<std::unique_ptr<InputFile>>> files = InputFile::open_all(options.paths);
  FLOE_RETURN_IF_ERROR(files);
  Result<TracerField> temperature = read_tracer(*files, describe_temperature(options), basin);
  FLOE_RETURN_IF_ERROR(temperature);
  Result<TracerField> salinity = read_tracer(*files, describe_salinity(options), basin);
  FLOE_RETURN_IF_ERROR(salinity);
  // A mass fraction may have the unit "1" too.
  if (const float max = std::ranges::max(salinity->values); max > 0 && max < 0.05F) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the salinity of --climatology is at most {:g}; give a mass fraction the units kg/kg", max);
  }
  return Climatology{*std::move(temperature), *std::move(salinity)};
}

}  // namespace floe::ocean
