#include "ocean/io/relief.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "ocean/io/gridded_variable.h"

namespace floe::ocean {
namespace {

/// Shallower water is deepened to this, in m: the linear equations need a depth far above the surface elevation.
constexpr double kMinDepth = 20;
/// No relief on Earth, in m, is larger. A larger value is an undeclared fill value or has wrong units.
constexpr double kMaxRelief = 12000;

/// False for a `standard_name` that CF does not define, such as "bathymetry" or "unknown".
bool has_signed_standard_name(const GriddedVariable& relief) {
  const std::string name = relief.get_text_attribute("standard_name");
  return std::ranges::any_of(std::array{"depth", "altitude", "height", "elevation"},
                             [&](const char* word) { return absl::StrContains(name, word); });
}

Result<bool> is_positive_down(const GriddedVariable& relief, const ReliefOptions& options) {
  const std::string positive = options.positive.empty() ? relief.get_text_attribute("positive") : options.positive;
  if (positive.starts_with("down") || positive.starts_with("up")) {
    return positive.starts_with("down");
  }
  if (!positive.empty()) {
    return relief.get_file().make_file_error("variable {} has positive = '{}'; set --relief-positive up or down",
                                             relief.get_name(), positive);
  }
  return absl::StrContains(has_signed_standard_name(relief) ? relief.get_text_attribute("standard_name")
                                                            : absl::AsciiStrToLower(relief.get_name()),
                           "depth");
}

/// Returns the factor that converts a value to a depth in metres.
Result<double> get_depth_factor(const InputFile& file, const GriddedVariable& relief, const ReliefOptions& options) {
  const Unit units[] = {{{"m", "meter", "meters", "metre", "metres"}, 1},
                        {{"km", "kilometer", "kilometers", "kilometre", "kilometres"}, 1000},
                        {{"cm", "centimeter", "centimeters", "centimetre", "centimetres"}, 0.01},
                        {{"ft", "foot", "feet"}, 0.3048},
                        {{"fathom", "fathoms"}, 1.8288}};
  const std::optional<double> factor = relief.find_unit_factor(units);
  if (!factor) {
    return file.make_file_error("variable {} has units '{}'; set --relief-units to m, km, cm, feet or fathoms",
                                relief.get_name(), relief.get_units());
  }
  const Result<bool> is_down = is_positive_down(relief, options);
  FLOE_RETURN_IF_ERROR(is_down);
  return *is_down ? *factor : -*factor;
}

/// The rows of the relief that the model uses, and their grid.
struct Domain {
  Grid grid;
  size_t first_row;
};

Result<Domain> select_domain(const InputFile& file, const GriddedVariable& relief, double max_latitude) {
  const Axis& longitudes = relief.get_longitudes();
  const Axis& latitudes = relief.get_latitudes();
  if (!longitudes.is_uniform() || !latitudes.is_uniform()) {
    return file.make_file_error("the {} of variable {} are not equally spaced",
                                longitudes.is_uniform() ? "latitudes" : "longitudes", relief.get_name());
  }
  const double spacing = latitudes.get_mean_spacing();
  const double limit = std::min(max_latitude, 90 - spacing);
  const auto begin = std::lower_bound(latitudes.coordinates.begin(), latitudes.coordinates.end(), -limit);
  const auto end = std::upper_bound(begin, latitudes.coordinates.end(), limit);
  if (begin == end) {
    return file.make_file_error("variable {} has no row within --max-latitude {} of the equator", relief.get_name(),
                                max_latitude);
  }
  return Domain{{.column_count = static_cast<int>(longitudes.coordinates.size()),
                 .row_count = static_cast<int>(end - begin),
                 .first_longitude = longitudes.coordinates.front(),
                 .first_latitude = *begin,
                 .longitude_spacing = longitudes.get_mean_spacing(),
                 .latitude_spacing = spacing,
                 .is_periodic = longitudes.is_periodic},
                static_cast<size_t>(begin - latitudes.coordinates.begin())};
}

/// Fails if `values` contradict the sign that the metadata implies, or if neither of the two settles it.
Result<> check_sign(const InputFile& file, const GriddedVariable& relief, std::span<const double> values,
                    double depth_factor) {
  double depth_sum = 0;
  double height_sum = 0;
  for (const double value : values) {
    depth_sum += std::fmax(value * depth_factor, 0);
    height_sum += std::fmax(-value * depth_factor, 0);
  }
  // The Earth's seas have about ten times the volume of its land, but a region can have any ratio.
  const std::vector<double>& latitudes = relief.get_latitudes().coordinates;
  const bool is_global = relief.get_longitudes().is_periodic && latitudes.back() - latitudes.front() >= 90;
  // Published files use these names with either sign.
  const std::string name = absl::AsciiStrToLower(relief.get_name()) + " " + relief.get_text_attribute("standard_name");
  const bool is_ambiguous = (absl::StrContains(name, "depth") || absl::StrContains(name, "bath")) &&
                            relief.get_text_attribute("positive").empty() && !has_signed_standard_name(relief);
  const bool is_contradicted = (is_global || depth_factor > 0) && height_sum > depth_sum;
  if (is_contradicted || (is_ambiguous && !is_global && height_sum > 0)) {
    return file.make_file_error(
        "the sign of variable {} is ambiguous; set --relief-positive up if it is negative at sea, or "
        "--relief-positive down if it is positive at sea",
        relief.get_name());
  }
  return Ok{};
}

}  // namespace

Result<Basin> read_relief(const ReliefOptions& options) {
  const Result<std::unique_ptr<InputFile>> opened_file = InputFile::open(options.path);
  FLOE_RETURN_IF_ERROR(opened_file);
  const InputFile& file = **opened_file;
  const Result<GriddedVariable> relief = GriddedVariable::open(
      file, {options.variable_name,
             {"rose", "elevation", "z", "topo", "topography", "relief", "altitude", "height", "bath", "bathymetry",
              "depth", "deptho", "surface_altitude", "height_above_mean_sea_level", "sea_floor_depth_below_geoid",
              "sea_floor_depth_below_sea_surface", "sea_floor_depth_below_mean_sea_level"},
             "--relief-variable",
             options.units});
  FLOE_RETURN_IF_ERROR(relief);
  if (relief->get_record_count() != 1) {
    return file.make_file_error("variable {} has {} time records; a relief has 1", relief->get_name(),
                                relief->get_record_count());
  }
  const Result<double> depth_factor = get_depth_factor(file, *relief, options);
  FLOE_RETURN_IF_ERROR(depth_factor);
  const Result<Domain> domain = select_domain(file, *relief, options.max_latitude);
  FLOE_RETURN_IF_ERROR(domain);
  const Result<std::vector<double>> values = relief->read_record(0);
  FLOE_RETURN_IF_ERROR(values);

  Basin basin{domain->grid};
  basin.depth.reserve(basin.grid.get_cell_count());
  for (const double value :
       std::span(*values).subspan(domain->first_row * basin.grid.column_count, basin.grid.get_cell_count())) {
    const double depth = value * *depth_factor;
    if (std::abs(depth) > kMaxRelief) {
      return file.make_file_error("variable {} has the value {:g}, beyond {} m; check its units and _FillValue",
                                  relief->get_name(), value, kMaxRelief);
    }
    basin.depth.push_back(depth > 0 ? static_cast<float>(std::max(depth, kMinDepth)) : 0);
  }
  if (*std::max_element(basin.depth.begin(), basin.depth.end()) == 0) {
    return file.make_file_error("variable {} has no point below sea level; if its sign is reversed, set {}",
                                relief->get_name(),
                                *depth_factor > 0 ? "--relief-positive up" : "--relief-positive down");
  }
  if (options.positive.empty()) {
    FLOE_RETURN_IF_ERROR(check_sign(file, *relief, *values, *depth_factor));
  }
  return basin;
}

}  // namespace floe::ocean
