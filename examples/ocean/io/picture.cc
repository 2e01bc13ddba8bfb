#include "ocean/io/picture.h"

#include <png.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

namespace floe::ocean {
namespace {

using Colour = std::array<double, 3>;

constexpr double kLongerSidePixels = 1800;
constexpr Colour kLandColour{66, 64, 60};
constexpr Colour kStreamlineColour{235, 245, 255};
constexpr std::array<Colour, 6> kSpeedColours{
    {{4, 12, 40}, {12, 48, 104}, {18, 112, 160}, {70, 190, 170}, {250, 200, 80}, {255, 250, 215}}};
/// The quantile of the ocean's speeds at which the colours saturate.
constexpr double kSaturationQuantile = 0.997;
/// The number of streamlines between the 2nd and the 98th percentile of the streamfunction.
constexpr double kStreamlineCount = 16;

Colour blend_colours(const Colour& from, const Colour& to, double fraction) {
  return {std::lerp(from[0], to[0], fraction), std::lerp(from[1], to[1], fraction),
          std::lerp(from[2], to[2], fraction)};
}

Colour get_speed_colour(double fraction) {
  const double position = std::pow(std::min(fraction, 1.0), 0.7) * (kSpeedColours.size() - 1);
  const size_t index = std::min(static_cast<size_t>(position), kSpeedColours.size() - 2);
  return blend_colours(kSpeedColours[index], kSpeedColours[index + 1], position - static_cast<double>(index));
}

/// Returns the magnitude of the depth-integrated velocity at cell centres, in m^2/s.
std::vector<double> compute_transport(const Snapshot& snapshot) {
  const Grid& grid = snapshot.grid;
  std::vector<double> transport(grid.get_cell_count());
  for (int row = 0; row < grid.row_count; ++row) {
    for (int column = 0; column < grid.column_count; ++column) {
      const size_t cell = grid.get_cell_index(column, row);
      const size_t west = grid.get_cell_index((column + grid.column_count - 1) % grid.column_count, row);
      const double south_v = row > 0 ? snapshot.v[cell - grid.column_count] : 0;
      transport[cell] =
          snapshot.depth[cell] * std::hypot(snapshot.u[cell] + snapshot.u[west], snapshot.v[cell] + south_v) / 2;
    }
  }
  return transport;
}

double get_ocean_quantile(const Snapshot& snapshot, const std::vector<double>& field, double quantile) {
  std::vector<double> values;
  for (size_t cell = 0; cell < field.size(); ++cell) {
    if (snapshot.depth[cell] > 0) {
      values.push_back(field[cell]);
    }
  }
  if (values.empty()) {
    return 0;
  }
  const auto position = values.begin() + std::lround(quantile * static_cast<double>(values.size() - 1));
  std::nth_element(values.begin(), position, values.end());
  return *position;
}

class Renderer {
 public:
  Renderer(const Snapshot& snapshot, int width, int height)
      : snapshot_(snapshot),
        columns_per_pixel_(static_cast<double>(snapshot.grid.column_count) / width),
        rows_per_pixel_(static_cast<double>(snapshot.grid.row_count) / height),
        transport_(compute_transport(snapshot)),
        saturation_transport_(get_ocean_quantile(snapshot, transport_, kSaturationQuantile)),
        streamline_interval_((get_ocean_quantile(snapshot, snapshot.streamfunction, 0.98) -
                              get_ocean_quantile(snapshot, snapshot.streamfunction, 0.02)) /
                             kStreamlineCount) {
    ocean_mask_.reserve(snapshot.depth.size());
    for (const double depth : snapshot.depth) {
      ocean_mask_.push_back(depth > 0 ? 1 : 0);
    }
  }

  Colour get_pixel_colour(int x, int y) const {
    const double column = (x + 0.5) * columns_per_pixel_ - 0.5;
    const double row = snapshot_.grid.row_count - (y + 0.5) * rows_per_pixel_ - 0.5;
    const double ocean_fraction = sample_field(ocean_mask_, column, row);
    if (ocean_fraction < 0.5) {
      return kLandColour;
    }
    const double transport = sample_field(transport_, column, row) / ocean_fraction;
    const Colour colour = get_speed_colour(saturation_transport_ > 0 ? transport / saturation_transport_ : 0);
    return blend_colours(colour, kStreamlineColour, 0.45 * get_streamline_coverage(column - 0.5, row - 0.5));
  }

 private:
  /// Interpolates bilinearly.
  double sample_field(const std::vector<double>& field, double column, double row) const {
    const Grid& grid = snapshot_.grid;
    column = std::clamp(column, 0.0, grid.column_count - 1.0);
    row = std::clamp(row, 0.0, grid.row_count - 1.0);
    const int west = static_cast<int>(column);
    const int east = std::min(west + 1, grid.column_count - 1);
    const int south = static_cast<int>(row);
    const auto sample_row = [&](int index) {
      return std::lerp(field[grid.get_cell_index(west, index)], field[grid.get_cell_index(east, index)], column - west);
    };
    return std::lerp(sample_row(south), sample_row(std::min(south + 1, grid.row_count - 1)), row - south);
  }

  /// Returns how much of a pixel an antialiased contour of the streamfunction covers, from 0 to 1.
  double get_streamline_coverage(double column, double row) const {
    const auto sample_level = [&](double x_offset, double y_offset) {
      return sample_field(snapshot_.streamfunction, column + x_offset * columns_per_pixel_,
                          row + y_offset * rows_per_pixel_) /
             streamline_interval_;
    };
    const double levels_per_pixel =
        std::hypot(sample_level(0.5, 0) - sample_level(-0.5, 0), sample_level(0, 0.5) - sample_level(0, -0.5));
    if (!(levels_per_pixel > 0)) {
      return 0;
    }
    const double level = sample_level(0, 0);
    return std::max(0.0, 1 - std::abs(level - std::floor(level) - 0.5) / levels_per_pixel);
  }

  const Snapshot& snapshot_;
  double columns_per_pixel_;
  double rows_per_pixel_;
  std::vector<double> transport_;
  std::vector<double> ocean_mask_;
  double saturation_transport_;
  double streamline_interval_;
};

}  // namespace

Result<> write_picture(const Snapshot& snapshot, const std::filesystem::path& path) {
  const double longitude_extent = snapshot.grid.column_count * snapshot.grid.longitude_spacing;
  const double latitude_extent = snapshot.grid.row_count * snapshot.grid.latitude_spacing;
  const double pixels_per_degree = kLongerSidePixels / std::max(longitude_extent, latitude_extent);
  const int width = std::max(1, static_cast<int>(std::lround(longitude_extent * pixels_per_degree)));
  const int height = std::max(1, static_cast<int>(std::lround(latitude_extent * pixels_per_degree)));

  const Renderer renderer(snapshot, width, height);
  std::vector<png_byte> pixels;
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < width; ++x) {
      for (const double channel : renderer.get_pixel_colour(x, y)) {
        pixels.push_back(static_cast<png_byte>(channel));
      }
    }
  }
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(width),
                  .height = static_cast<png_uint_32>(height),
                  .format = PNG_FORMAT_RGB};
  if (png_image_write_to_file(&image, path.c_str(), 0, pixels.data(), 0, nullptr) == 0) {
    return make_error(ErrorCode::kSystem, "write {}: {}", path.string(), static_cast<const char*>(image.message));
  }
  return Ok{};
}

}  // namespace floe::ocean
