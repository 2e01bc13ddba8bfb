#include "ocean/model/axis.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace floe::ocean {
namespace {

constexpr double kFullCircle = 360;
constexpr double kPeriodicOrigin = 20;

/// Returns the longitude that is equivalent to `longitude` and lies within one circle east of `origin`.
double wrap_longitude(double longitude, double origin) {
  return longitude - kFullCircle * std::floor((longitude - origin) / kFullCircle);
}

Result<Axis> make_ascending_axis(const std::vector<double>& values) {
  if (values.size() < 2) {
    return make_error(ErrorCode::kInvalidArgument, "has {} values; at least 2 are needed", values.size());
  }
  const bool is_descending = values.back() < values.front();
  for (size_t index = 1; index < values.size(); ++index) {
    const double difference = values[index] - values[index - 1];
    if (!std::isfinite(difference) || (is_descending ? difference >= 0 : difference <= 0)) {
      return make_error(ErrorCode::kInvalidArgument, "is not strictly monotonic: {} follows {} at index {}",
                        values[index], values[index - 1], index);
    }
  }
  Axis axis{values, std::vector<size_t>(values.size())};
  std::iota(axis.file_indices.begin(), axis.file_indices.end(), 0);
  if (is_descending) {
    std::reverse(axis.coordinates.begin(), axis.coordinates.end());
    std::reverse(axis.file_indices.begin(), axis.file_indices.end());
  }
  return axis;
}

void rotate_to_origin(Axis& axis) {
  for (double& longitude : axis.coordinates) {
    longitude = wrap_longitude(longitude, kPeriodicOrigin);
  }
  const auto first = std::min_element(axis.coordinates.begin(), axis.coordinates.end());
  std::rotate(axis.file_indices.begin(), axis.file_indices.begin() + (first - axis.coordinates.begin()),
              axis.file_indices.end());
  std::rotate(axis.coordinates.begin(), first, axis.coordinates.end());
}

/// A regional file that straddles its own origin has its edges in the middle: moves them to the ends.
void rotate_to_inner_gap(Axis& axis) {
  constexpr double kMinGapRatio = 3;
  std::vector<double> gaps(axis.coordinates.size());
  std::adjacent_difference(axis.coordinates.begin(), axis.coordinates.end(), gaps.begin());
  gaps.front() = axis.coordinates.front() + kFullCircle - axis.coordinates.back();
  const auto index = std::ranges::max_element(gaps) - gaps.begin();
  const double largest_gap = std::exchange(gaps[index], 0);
  if (largest_gap > kMinGapRatio * std::ranges::max(gaps)) {
    std::for_each_n(axis.coordinates.begin(), index, [](double& longitude) { longitude += kFullCircle; });
    std::ranges::rotate(axis.coordinates, axis.coordinates.begin() + index);
    std::ranges::rotate(axis.file_indices, axis.file_indices.begin() + index);
  }
}

}  // namespace

double Axis::get_mean_spacing() const {
  const auto count = static_cast<double>(coordinates.size());
  return is_periodic ? kFullCircle / count : (coordinates.back() - coordinates.front()) / (count - 1);
}

bool Axis::is_uniform() const {
  const double spacing = get_mean_spacing();
  for (size_t index = 0; index < coordinates.size(); ++index) {
    if (std::abs(coordinates[index] - coordinates.front() - static_cast<double>(index) * spacing) > spacing / 10) {
      return false;
    }
  }
  return true;
}

std::optional<AxisInterval> Axis::find_interval(double coordinate) const {
  const double margin = is_periodic ? 0 : get_mean_spacing() / 2;
  if (is_longitude) {
    coordinate = wrap_longitude(coordinate, coordinates.front() - margin);
  }
  const size_t last = coordinates.size() - 1;
  if (is_periodic && coordinate >= coordinates.back()) {
    const double gap = coordinates.front() + kFullCircle - coordinates.back();
    return AxisInterval{last, 0, (coordinate - coordinates.back()) / gap};
  }
  if (coordinate < coordinates.front() - margin || coordinate > coordinates.back() + margin) {
    return std::nullopt;
  }
  const size_t upper =
      std::upper_bound(coordinates.begin() + 1, coordinates.end() - 1, coordinate) - coordinates.begin();
  const double weight = (coordinate - coordinates[upper - 1]) / (coordinates[upper] - coordinates[upper - 1]);
  return AxisInterval{upper - 1, upper, std::clamp(weight, 0.0, 1.0)};
}

Result<Axis> make_latitude_axis(const std::vector<double>& values) {
  for (const double value : values) {
    if (std::abs(value) > 90.01) {
      return make_error(ErrorCode::kInvalidArgument, "has the value {}, outside -90 to 90 degrees", value);
    }
  }
  return make_ascending_axis(values);
}

Result<Axis> make_longitude_axis(std::vector<double> values) {
  // Removes the jump in an axis such as 358, 359, 0, 1.
  for (size_t index = 1; index < values.size(); ++index) {
    values[index] = wrap_longitude(values[index], values[index - 1] - kFullCircle / 2);
  }
  Result<Axis> axis = make_ascending_axis(values);
  FLOE_RETURN_IF_ERROR(axis);
  axis->is_longitude = true;
  const double spacing = axis->get_mean_spacing();
  const auto get_wrap_gap = [&] { return axis->coordinates.front() + kFullCircle - axis->coordinates.back(); };
  while (axis->coordinates.size() > 2 && get_wrap_gap() < spacing / 2) {
    axis->coordinates.pop_back();
    axis->file_indices.pop_back();
  }
  rotate_to_inner_gap(*axis);
  axis->is_periodic = get_wrap_gap() < 1.5 * spacing;
  if (axis->is_periodic) {
    rotate_to_origin(*axis);
  }
  return axis;
}

}  // namespace floe::ocean
