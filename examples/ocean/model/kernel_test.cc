#include "ocean/model/kernel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "ocean/model/local_model.h"

namespace floe::ocean {
namespace {

constexpr double kDay = 86400;

Basin make_flat_basin(const Grid& grid, float depth) {
  const std::vector<float> zeros(grid.get_cell_count());
  return {grid, std::vector<float>(grid.get_cell_count(), depth), zeros, zeros};
}

/// A global ocean in which a fifth of the cells are land and adjacent depths are unrelated.
Basin make_rough_basin(float max_depth, float max_stress) {
  Basin basin = make_flat_basin({60, 26, 3, -75, 6, 6, true}, 0);
  std::mt19937 random(1);
  std::uniform_real_distribution<float> uniform(0, 1);
  for (size_t cell = 0; cell < basin.depth.size(); ++cell) {
    basin.depth[cell] = uniform(random) < 0.2 ? 0 : 1 + max_depth * uniform(random);
    basin.eastward_stress[cell] = max_stress * uniform(random);
    basin.northward_stress[cell] = max_stress * uniform(random);
  }
  return basin;
}

template <typename Function>
void set_elevation(LocalModel& model, const Grid& grid, Function get_elevation) {
  for (int row = 0; row < grid.row_count; ++row) {
    for (int column = 0; column < grid.column_count; ++column) {
      model.get_state_row(row).elevation[column] = get_elevation(column, row);
    }
  }
}

Snapshot advance_by(LocalModel& model, double duration) {
  for (int64_t step = std::lround(duration / model.get_time_step()); step > 0; --step) {
    model.advance_step();
  }
  return model.get_snapshot();
}

/// Integrates a function of the elevation over the sphere, in units of an equatorial cell's area.
template <typename Function>
double integrate_elevation(const Snapshot& snapshot, Function function) {
  double sum = 0;
  for (size_t cell = 0; cell < snapshot.elevation.size(); ++cell) {
    const int row = static_cast<int>(cell / snapshot.grid.column_count);
    const auto area = static_cast<float>(std::cos(snapshot.grid.get_latitude(row) * kRadiansPerDegree));
    sum += area * function(snapshot.elevation[cell]);
  }
  return sum;
}

TEST(KernelTest, ConservesVolume) {
  LocalModel model(make_rough_basin(6000, 0.2));
  const Snapshot snapshot = advance_by(model, 30 * kDay);
  const double displaced_volume = integrate_elevation(snapshot, [](double value) { return std::abs(value); });
  EXPECT_GT(displaced_volume, 10);
  EXPECT_NEAR(integrate_elevation(snapshot, std::identity()) / displaced_volume, 0, 1e-12);
}

TEST(KernelTest, NoiseDecaysOverRoughTopographyOfAnyDepth) {
  for (const float max_depth : {1.0F, 100.0F, 11000.0F}) {
    const Basin basin = make_rough_basin(max_depth, 0);
    LocalModel model(basin);
    std::mt19937 random(2);
    set_elevation(model, basin.grid, [&](int, int) { return std::normal_distribution()(random); });
    const auto get_square = [](double value) { return value * value; };
    const double initial_energy = integrate_elevation(model.get_snapshot(), get_square);
    EXPECT_LT(integrate_elevation(advance_by(model, 20000 * model.get_time_step()), get_square), initial_energy / 2)
        << "max_depth " << max_depth;
  }
}

TEST(KernelTest, WaveTravelsAtSquareRootOfGravityTimesDepth) {
  constexpr double kExpectedDegrees = 60;
  const Grid channel{1440, 3, 0, -0.25, 0.25, 0.25, true};
  for (const float depth : {500.0F, 4000.0F}) {
    LocalModel model(make_flat_basin(channel, depth));
    // The eastward half of the pulse crosses the periodic boundary.
    set_elevation(model, channel,
                  [&](int column, int) { return std::exp(-std::pow((channel.get_longitude(column) - 330) / 4, 2)); });
    const double expected_speed = std::sqrt(kGravity * depth);
    const Snapshot snapshot = advance_by(model, kExpectedDegrees * kMetresPerDegree / expected_speed);

    const double* equator = &snapshot.elevation[channel.get_cell_index(0, 1)];
    const double* crest = std::max_element(equator, equator + channel.column_count / 2);
    const double degrees = channel.get_longitude(static_cast<double>(crest - equator)) + 30;
    EXPECT_NEAR(degrees * kMetresPerDegree / snapshot.get_time(), expected_speed, 0.01 * expected_speed);
    // Half of the pulse, less what bottom drag removes.
    EXPECT_NEAR(*crest, 0.5 * std::exp(-kBottomDragVelocity / depth * snapshot.get_time() / 2), 0.03);
  }
}

class GyreTest : public testing::TestWithParam<int> {};

TEST_P(GyreTest, IntensifiesInTheWestAndObeysSverdrupBalance) {
  constexpr double kStress = 0.1;
  constexpr float kDepth = 4000;
  const int hemisphere = GetParam();
  const Grid grid{60, 31, 0.5, 30.0 * hemisphere - 15, 1, 1, false};
  // Easterlies at 15 degrees and westerlies at 45.
  const double wavenumber = std::numbers::pi / (31 * kMetresPerDegree);
  Basin basin = make_flat_basin(grid, kDepth);
  for (int row = 0; row < grid.row_count; ++row) {
    std::fill_n(&basin.eastward_stress[grid.get_cell_index(0, row)], grid.column_count,
                hemisphere * kStress * std::sin(wavenumber * (row - 15) * kMetresPerDegree));
  }
  LocalModel model(basin);
  const Snapshot snapshot = advance_by(model, 200 * kDay);

  const double* v = &snapshot.v[grid.get_cell_index(0, 15)];
  const double* jet = std::max_element(v, v + grid.column_count,
                                       [](double left, double right) { return std::abs(left) < std::abs(right); });
  EXPECT_LT(jet - v, 4);
  const double interior_v = v[40];
  EXPECT_GT(hemisphere * *jet, 10 * std::abs(interior_v));
  const double beta = 2 * kRotationRate * std::cos(30 * kRadiansPerDegree) / kEarthRadius;
  const double sverdrup_v = -hemisphere * kStress * wavenumber / (kWaterDensity * beta * kDepth);
  EXPECT_NEAR(interior_v, sverdrup_v, 0.1 * std::abs(sverdrup_v));
}

INSTANTIATE_TEST_SUITE_P(Hemispheres, GyreTest, testing::Values(1, -1));

}  // namespace
}  // namespace floe::ocean
