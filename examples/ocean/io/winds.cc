#include "ocean/io/winds.h"

#include <absl/strings/match.h>

#include <algorithm>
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
  bool has_known_sign = true;
};

double get_magnitude(Vector vector) { return std::sqrt(vector.real() * vector.real() + vector.imag() * vector.imag()); }

bool is_named_as_stress(const GriddedVariable& variable) {
  return absl::StartsWithIgnoreCase(variable.get_name(), "tau") ||
         absl::StrContains(variable.get_text_attribute("standard_name"), "_stress");
}

/// An upward stress is that of the sea on the air. Returns nothing if neither `options` nor the metadata tell.
std::optional<bool> is_stress_upward(const GriddedVariable& variable, const WindOptions& options) {
  for (const std::string& text : {options.stress_positive, variable.get_text_attribute("positive")}) {
    if (text.starts_with("up") || text.starts_with("down")) {
      return text.starts_with("up");
    }
  }
  const std::string standard_name = variable.get_text_attribute("standard_name");
  if (absl::StrContains(standard_name, "upward") || absl::StrContains(standard_name, "downward")) {
    return absl::StrContains(standard_name, "upward");
  }
  return std::nullopt;
}

Result<WindUnit> get_wind_unit(const GriddedVariable& variable, const WindOptions& options) {
  const InputFile& file = variable.get_file();
  const Unit velocity_units[] = {{{"m/s", "ms-1", "m/sec", "meter/second", "meters/second", "metres/second",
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
                                  variable.get_name(), variable.get_units());
    }
    return WindUnit{*factor, false};
  }
  if (const std::optional<double> factor = variable.find_unit_factor(stress_units)) {
    const std::optional<bool> is_upward = is_stress_upward(variable, options);
    return WindUnit{is_upward.value_or(false) ? -*factor : *factor, true, is_upward.has_value()};
  }
  return file.make_file_error(
      "variable {} has units '{}'; set --wind-units to m/s, cm/s, km/h, knots, Pa, N/m2 or dyn/cm2",
      variable.get_name(), variable.get_units());
}

bool have_same_axes(const GriddedVariable& first, const GriddedVariable& second) {
  return first.get_longitudes().coordinates == second.get_longitudes().coordinates &&
         first.get_latitudes().coordinates == second.get_latitudes().coordinates;
}

Result<> check_same_grid(const InputFile& file, const GriddedVariable& eastward, const GriddedVariable& northward) {
  if (!have_same_axes(eastward, northward) || eastward.get_record_count() != northward.get_record_count()) {
    return file.make_file_error("variables {} and {} have different coordinates", eastward.get_name(),
                                northward.get_name());
  }
  return Ok{};
}

/// Returns from -1, if the eastward part of `stress` always opposes `double get_wind(size_t index)`, to 1.
double measure_agreement(const std::vector<VectorMean>& stress, auto get_wind) {
  double sum = 0;
  double magnitude = 0;
  for (size_t index = 0; index < stress.size(); ++index) {
    if (const double product = stress[index].get_value().real() * get_wind(index); !std::isnan(product)) {
      sum += product;
      magnitude += std::abs(product);
    }
  }
  return magnitude > 0 ? sum / magnitude : 0;
}

/// Atmosphere models write the stress on the air under the same names, and without a sign in the metadata. Fails unless
/// `stress` follows the file's own wind or, if that is absent or inconclusive, both the trade winds and the westerlies.
/// One of those belts is no evidence, since a monsoon reverses it.
Result<> check_stress_direction(const GriddedVariable& eastward, const std::vector<VectorMean>& stress) {
  constexpr double kMinAgreement = 0.5;
  const InputFile& file = eastward.get_file();
  double agreement = 0;
  const Result<GriddedVariable> wind = GriddedVariable::open(file, {"", {"uwnd", "uas", "eastward_wind", "u"}, "", ""});
  if (wind && wind->get_name() != eastward.get_name() && have_same_axes(*wind, eastward)) {
    const Result<std::vector<double>> velocities = wind->read_record(0);
    FLOE_RETURN_IF_ERROR(velocities);
    agreement = measure_agreement(stress, [&](size_t index) { return (*velocities)[index]; });
  }
  if (std::abs(agreement) < kMinAgreement) {
    const size_t column_count = eastward.get_longitudes().coordinates.size();
    const auto measure_belt = [&](double min_latitude, double max_latitude, double eastward_wind) {
      return measure_agreement(stress, [&](size_t index) {
        const double latitude = std::abs(eastward.get_latitudes().coordinates[index / column_count]);
        return latitude >= min_latitude && latitude <= max_latitude ? eastward_wind : 0.0;
      });
    };
    agreement = std::min(measure_belt(5, 25, -1), measure_belt(40, 60, 1));
  }
  const auto is_zero = [](const VectorMean& mean) { return mean.sum == Vector(); };
  if (agreement < kMinAgreement && !std::ranges::all_of(stress, is_zero)) {
    return file.make_file_error(
        "variable {} has no attribute `positive`, and does not follow known winds; set --stress-positive up if it is "
        "the stress on the air, or down if it is that on the sea",
        eastward.get_name());
  }
  return Ok{};
}

/// Stress is quadratic in the wind, so each record is converted before the mean is taken.
Result<std::vector<VectorMean>> compute_mean_stress(const InputFile& file, const GriddedVariable& eastward,
                                                    const GriddedVariable& northward, const WindOptions& options) {
  const Result<WindUnit> eastward_unit = get_wind_unit(eastward, options);
  FLOE_RETURN_IF_ERROR(eastward_unit);
  const Result<WindUnit> northward_unit = get_wind_unit(northward, options);
  FLOE_RETURN_IF_ERROR(northward_unit);
  if (eastward_unit->is_stress != northward_unit->is_stress) {
    return file.make_file_error("one of variables {} and {} is a velocity and the other a stress", eastward.get_name(),
                                northward.get_name());
  }
  if (eastward_unit->has_known_sign != northward_unit->has_known_sign &&
      eastward_unit->factor * northward_unit->factor < 0) {
    return file.make_file_error("only one of variables {} and {} is marked as upward; set --stress-positive up or down",
                                eastward.get_name(), northward.get_name());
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
  if (!eastward_unit->has_known_sign) {
    FLOE_RETURN_IF_ERROR(check_stress_direction(eastward, means));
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

}  // namespace

Result<double> read_winds(const WindOptions& options, Basin& basin) {
  const Result<std::vector<std::unique_ptr<InputFile>>> files = InputFile::open_all(options.paths);
  FLOE_RETURN_IF_ERROR(files);
  // "u" and "v" come last, since an ocean model's output has currents of these names.
  const Result<GriddedVariable> eastward = GriddedVariable::open_in_either(
      *files, "--winds",
      {options.eastward_variable_name,
       {"uwnd", "u10", "uas", "eastward_wind", "taux", "tauu", "surface_downward_eastward_stress", "u"},
       "--eastward-wind-variable",
       options.units});
  FLOE_RETURN_IF_ERROR(eastward);
  const Result<GriddedVariable> northward = GriddedVariable::open_in_either(
      *files, "--winds",
      {options.northward_variable_name,
       {"vwnd", "v10", "vas", "northward_wind", "tauy", "tauv", "surface_downward_northward_stress", "v"},
       "--northward-wind-variable",
       options.units});
  FLOE_RETURN_IF_ERROR(northward);
  const InputFile& file = eastward->get_file();
  FLOE_RETURN_IF_ERROR(check_same_grid(file, *eastward, *northward));
  const Result<std::vector<VectorMean>> stress = compute_mean_stress(file, *eastward, *northward, options);
  FLOE_RETURN_IF_ERROR(stress);
  const double coverage = regrid_stress(*stress, eastward->get_longitudes(), eastward->get_latitudes(), basin);
  if (coverage == 0) {
    return file.make_file_error("variables {} and {} have no data over the relief's ocean", eastward->get_name(),
                                northward->get_name());
  }
  return coverage;
}

}  // namespace floe::ocean
