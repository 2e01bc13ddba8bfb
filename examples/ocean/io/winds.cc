#include "ocean/io/winds.h"

#include <absl/strings/match.h>

#include <cmath>
#include <complex>

#include "ocean/io/gridded_variable.h"

namespace floe::ocean {
namespace {

constexpr double kAirDensity = 1.22;  // kg/m^3
constexpr double kDragCoefficient = 1.3e-3;
/// In Pa: that of a 175 m/s wind. A larger stress comes from an undeclared fill value or wrong units.
constexpr double kMaxStress = 50;

/// The real part is eastward and the imaginary part northward.
using Vector = std::complex<double>;

/// A weighted mean to which missing samples are never added.
struct VectorMean {
  Vector sum;
  double weight = 0;

  void add_sample(Vector sample, double sample_weight) {
    sum += sample * sample_weight;
    weight += sample_weight;
  }
  Vector get_value() const { return weight > 0 ? sum / weight : 0; }
};

struct WindUnit {
  double factor;
  bool is_stress;
};

double get_magnitude(Vector vector) { return std::sqrt(vector.real() * vector.real() + vector.imag() * vector.imag()); }

bool is_named_as_stress(const GriddedVariable& variable) {
  return absl::StartsWithIgnoreCase(variable.get_name(), "tau") ||
         absl::StrContains(variable.get_text_attribute("standard_name"), "_stress");
}

Result<WindUnit> get_wind_unit(const GriddedVariable& variable) {
  const InputFile& file = variable.get_file();
  const Unit velocity_units[] = {{{"", "m/s", "ms-1", "m/sec", "meter/second", "meters/second", "metres/second",
                                   "meterspersecond", "metrespersecond", "metersecond-1"},
                                  1},
                                 {{"cm/s", "cms-1", "cm/sec"}, 0.01},
                                 {{"km/h", "kmh-1"}, 1 / 3.6},
                                 {{"knot", "knots", "kt", "kts"}, 1852.0 / 3600}};
  const Unit stress_units[] = {{{"pa", "pascal", "n/m2", "nm-2"}, 1},
                               {{"dyn/cm2", "dyne/cm2", "dynes/cm2", "dyncm-2"}, 0.1}};
  if (const std::optional<double> factor = variable.find_unit_factor(velocity_units)) {
    if (is_named_as_stress(variable)) {
      return file.make_file_error("variable {} is a stress, but has units '{}'; expected Pa, N/m2 or dyn/cm2",
                                  variable.get_name(), variable.get_text_attribute("units"));
    }
    return WindUnit{*factor, false};
  }
  if (const std::optional<double> factor = variable.find_unit_factor(stress_units)) {
    // An upward stress is that of the sea on the air.
    return WindUnit{variable.get_text_attribute("positive").starts_with("up") ? -*factor : *factor, true};
  }
  return file.make_file_error("variable {} has units '{}'; expected m/s, cm/s, km/h, knots, Pa, N/m2 or dyn/cm2",
                              variable.get_name(), variable.get_text_attribute("units"));
}

Result<> check_same_grid(const InputFile& file, const GriddedVariable& eastward, const GriddedVariable& northward) {
  if (eastward.get_longitudes().coordinates != northward.get_longitudes().coordinates ||
      eastward.get_latitudes().coordinates != northward.get_latitudes().coordinates ||
      eastward.get_record_count() != northward.get_record_count()) {
    return file.make_file_error("variables {} and {} have different coordinates", eastward.get_name(),
                                northward.get_name());
  }
  return Ok{};
}

/// Stress is quadratic in the wind, so each record is converted before the mean is taken.
Result<std::vector<VectorMean>> compute_mean_stress(const InputFile& file, const GriddedVariable& eastward,
                                                    const GriddedVariable& northward) {
  const Result<WindUnit> eastward_unit = get_wind_unit(eastward);
  FLOE_RETURN_IF_ERROR(eastward_unit);
  const Result<WindUnit> northward_unit = get_wind_unit(northward);
  FLOE_RETURN_IF_ERROR(northward_unit);
  if (eastward_unit->is_stress != northward_unit->is_stress) {
    return file.make_file_error("one of variables {} and {} is a velocity and the other a stress", eastward.get_name(),
                                northward.get_name());
  }
  std::vector<VectorMean> means;
  for (size_t record_index = 0; record_index < eastward.get_record_count(); ++record_index) {
    const Result<std::vector<double>> u = eastward.read_record(record_index);
    FLOE_RETURN_IF_ERROR(u);
    const Result<std::vector<double>> v = northward.read_record(record_index);
    FLOE_RETURN_IF_ERROR(v);
    means.resize(u->size());
    for (size_t index = 0; index < means.size(); ++index) {
      const Vector wind((*u)[index] * eastward_unit->factor, (*v)[index] * northward_unit->factor);
      if (std::isnan(wind.real()) || std::isnan(wind.imag())) {
        continue;
      }
      const Vector stress =
          eastward_unit->is_stress ? wind : kAirDensity * kDragCoefficient * get_magnitude(wind) * wind;
      if (!(get_magnitude(stress) <= kMaxStress)) {
        return file.make_file_error(
            "variables {} and {} have the values {:g} and {:g}, a stress beyond {} Pa; check their units and "
            "_FillValue",
            eastward.get_name(), northward.get_name(), (*u)[index], (*v)[index], kMaxStress);
      }
      means[index].add_sample(stress, 1);
    }
  }
  return means;
}

/// Interpolates among those of the four surrounding points that have data.
VectorMean interpolate_stress(const std::vector<VectorMean>& stress, size_t column_count, const AxisInterval& x,
                              const AxisInterval& y) {
  VectorMean mean;
  const auto add_point = [&](size_t column, size_t row, double weight) {
    if (const VectorMean& point = stress[row * column_count + column]; point.weight > 0) {
      mean.add_sample(point.get_value(), weight);
    }
  };
  add_point(x.lower_index, y.lower_index, (1 - x.upper_weight) * (1 - y.upper_weight));
  add_point(x.upper_index, y.lower_index, x.upper_weight * (1 - y.upper_weight));
  add_point(x.lower_index, y.upper_index, (1 - x.upper_weight) * y.upper_weight);
  add_point(x.upper_index, y.upper_index, x.upper_weight * y.upper_weight);
  return mean;
}

/// Returns the fraction of ocean cells that have data.
double regrid_stress(const std::vector<VectorMean>& stress, const Axis& longitudes, const Axis& latitudes,
                     Basin& basin) {
  const Grid& grid = basin.grid;
  basin.eastward_stress.assign(grid.get_cell_count(), 0);
  basin.northward_stress.assign(grid.get_cell_count(), 0);
  double ocean_cell_count = 0;
  double covered_cell_count = 0;
  for (int row = 0; row < grid.row_count; ++row) {
    const std::optional<AxisInterval> y = latitudes.find_interval(grid.get_latitude(row));
    for (int column = 0; column < grid.column_count; ++column) {
      const size_t cell = grid.get_cell_index(column, row);
      if (basin.depth[cell] == 0) {
        continue;
      }
      const std::optional<AxisInterval> x = longitudes.find_interval(grid.get_longitude(column));
      const VectorMean mean = x && y ? interpolate_stress(stress, longitudes.coordinates.size(), *x, *y) : VectorMean{};
      basin.eastward_stress[cell] = static_cast<float>(mean.get_value().real());
      basin.northward_stress[cell] = static_cast<float>(mean.get_value().imag());
      ocean_cell_count += 1;
      covered_cell_count += mean.weight > 0 ? 1 : 0;
    }
  }
  return covered_cell_count > 0 ? covered_cell_count / ocean_cell_count : 0;
}

Result<GriddedVariable> open_component(const std::vector<std::unique_ptr<InputFile>>& files,
                                       const VariableQuery& query) {
  const bool is_in_second_file = files.size() > 1 && GriddedVariable::is_in_file(*files.back(), query);
  if (files.size() > 1 && is_in_second_file == GriddedVariable::is_in_file(*files.front(), query)) {
    return make_error(ErrorCode::kInvalidArgument, "{} of the --winds files {} a variable for {}; exactly one must",
                      is_in_second_file ? "both" : "neither", is_in_second_file ? "have" : "has", query.option);
  }
  return GriddedVariable::open(is_in_second_file ? *files.back() : *files.front(), query);
}

}  // namespace

Result<double> read_winds(const WindOptions& options, Basin& basin) {
  std::vector<std::unique_ptr<InputFile>> files;
  for (const std::filesystem::path& path : options.paths) {
    Result<std::unique_ptr<InputFile>> opened_file = InputFile::open(path);
    FLOE_RETURN_IF_ERROR(opened_file);
    files.push_back(*std::move(opened_file));
  }
  // "u" and "v" come last, since an ocean model's output has currents of these names.
  const Result<GriddedVariable> eastward = open_component(
      files, {options.eastward_variable_name,
              {"uwnd", "u10", "uas", "eastward_wind", "taux", "tauu", "surface_downward_eastward_stress", "u"},
              "--eastward-wind-variable"});
  FLOE_RETURN_IF_ERROR(eastward);
  const Result<GriddedVariable> northward = open_component(
      files, {options.northward_variable_name,
              {"vwnd", "v10", "vas", "northward_wind", "tauy", "tauv", "surface_downward_northward_stress", "v"},
              "--northward-wind-variable"});
  FLOE_RETURN_IF_ERROR(northward);
  const InputFile& file = eastward->get_file();
  FLOE_RETURN_IF_ERROR(check_same_grid(file, *eastward, *northward));
  const Result<std::vector<VectorMean>> stress = compute_mean_stress(file, *eastward, *northward);
  FLOE_RETURN_IF_ERROR(stress);
  const double coverage = regrid_stress(*stress, eastward->get_longitudes(), eastward->get_latitudes(), basin);
  if (coverage == 0) {
    return file.make_file_error("variables {} and {} have no data over the relief's ocean", eastward->get_name(),
                                northward->get_name());
  }
  return coverage;
}

}  // namespace floe::ocean
