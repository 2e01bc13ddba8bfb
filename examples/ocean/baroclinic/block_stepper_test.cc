#include "ocean/baroclinic/block_stepper.h"

#include <gtest/gtest.h>

#include <barrier>
#include <cmath>
#include <cstring>
#include <random>
#include <thread>

#include "ocean/baroclinic/local_block.h"

namespace floe::ocean {
namespace {

constexpr int kLevelCount = 6;

/// Steep random topography with islands, under random winds.
Basin make_random_basin(bool is_periodic, int refinement = 1) {
  Basin basin{.grid = {23, 14, 0, -58.5, is_periodic ? 360.0 / 23 : 3, 9, is_periodic}, .refinement = refinement};
  std::mt19937 random(1);
  for (size_t cell = 0; cell < basin.grid.get_cell_count(); ++cell) {
    basin.depth.push_back(random() % 6 == 0 ? 0 : static_cast<float>(20 + random() % 5000));
    basin.eastward_stress.push_back(static_cast<float>(random() % 40) / 100 - 0.2F);
    basin.northward_stress.push_back(static_cast<float>(random() % 40) / 100 - 0.2F);
  }
  return basin;
}

/// `get_value` takes the longitude, the latitude and the depth.
TracerField make_tracer_field(auto get_value) {
  TracerField field{*make_longitude_axis({20, 110, 200, 290}), *make_latitude_axis({-80, -30, 30, 80}), {0, 500, 6000}};
  for (const double depth : field.depths) {
    for (const double latitude : field.latitudes.coordinates) {
      for (const double longitude : field.longitudes.coordinates) {
        field.values.push_back(static_cast<float>(get_value(longitude, latitude, depth)));
      }
    }
  }
  return field;
}

TracerField make_uniform_field(double value) {
  return make_tracer_field([=](double, double, double) { return value; });
}

Climatology make_varied_climatology() {
  return {make_tracer_field(
              [](double, double latitude, double depth) { return (28 - std::abs(latitude) / 3) / (1 + depth / 300); }),
          make_tracer_field([](double longitude, double, double depth) { return 34 + longitude / (300 + depth); })};
}

class SingleBlockRun {
 public:
  SingleBlockRun(const Basin& basin, const Climatology& climatology, int level_count = kLevelCount)
      : discretization_(make_discretization(basin, level_count)),
        block_(basin, climatology, discretization_, BlockLayout(discretization_.grid, 1), 0) {}

  void advance_steps(int step_count) {
    LocalHaloExchanger exchanger;
    for (int step = 0; step < step_count; ++step) {
      ASSERT_TRUE(block_.advance_step(exchanger));
    }
  }

  /// Calls `visit(volume, value)` for each wet cell.
  void visit_cells(VolumeField field, auto visit) const {
    const std::vector<double> tops = discretization_.list_interface_depths();
    const BlockState state = block_.get_state();
    for (int row = 0; row < state.row_count; ++row) {
      const double area = 1 / compute_row_metrics(discretization_.grid, row, 1).zonal_divergence;
      for (int column = 0; column < state.column_count; ++column) {
        const double depth = block_.get_block().get_coefficients().get_line(row, kDepth)[column];
        for (int level = 0; tops[level] < depth; ++level) {
          const double stretch = 1 + state.get_line(row, kElevation)[column] / depth;
          visit(area * (tops[level + 1] - tops[level]) * stretch, state.get_level(row, field, level)[column]);
        }
      }
    }
  }

  /// The volume, the heat and the salt.
  std::array<double, 3> compute_totals() const {
    std::array<double, 3> totals{};
    visit_cells(kTemperature, [&](double volume, double value) {
      totals[0] += volume;
      totals[1] += volume * value;
    });
    visit_cells(kSalinity, [&](double volume, double value) { totals[2] += volume * value; });
    return totals;
  }

  std::pair<double, double> find_range(VolumeField field) const {
    std::pair range(HUGE_VAL, -HUGE_VAL);
    visit_cells(field, [&](double, double value) {
      range = {std::min(range.first, value), std::max(range.second, value)};
    });
    return range;
  }

  const Discretization& get_discretization() const { return discretization_; }
  const LocalBlock& get_block() const { return block_; }

 private:
  Discretization discretization_;
  LocalBlock block_;
};

class ThreadHaloExchanger : public HaloExchanger {
 public:
  ThreadHaloExchanger(std::barrier<>& barrier, std::vector<const HaloPlan*>& plans, uint32_t task_index)
      : barrier_(barrier), plans_(plans), task_index_(task_index) {}

  Result<> exchange_halos(const HaloPlan& plan) override {
    plans_[task_index_] = &plan;
    barrier_.arrive_and_wait();
    std::vector<size_t> positions(plans_.size());
    for (const HaloTransfer& receive : plan.receives) {
      const std::vector<HaloTransfer>& sends = plans_[receive.task_index]->sends;
      size_t& position = positions[receive.task_index];
      while (sends.at(position).task_index != task_index_) {
        ++position;
      }
      const HaloTransfer& send = sends[position++];
      EXPECT_EQ(std::pair(send.size, send.count), std::pair(receive.size, receive.count));
      for (size_t piece = 0; piece < send.count; ++piece) {
        std::memcpy(receive.address + piece * receive.stride / sizeof(double),
                    send.address + piece * send.stride / sizeof(double), send.size);
      }
    }
    barrier_.arrive_and_wait();
    return Ok{};
  }

 private:
  std::barrier<>& barrier_;
  std::vector<const HaloPlan*>& plans_;
  uint32_t task_index_;
};

std::pair<std::string, Snapshot> run_blocks(const Basin& basin, uint32_t task_count, int step_count) {
  const Discretization discretization = make_discretization(basin, kLevelCount);
  const BlockLayout layout(discretization.grid, task_count);
  std::barrier barrier(layout.get_block_count());
  std::vector<const HaloPlan*> plans(layout.get_block_count());
  std::vector<std::unique_ptr<LocalBlock>> blocks;
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < layout.get_block_count(); ++index) {
    blocks.push_back(std::make_unique<LocalBlock>(basin, make_varied_climatology(), discretization, layout, index));
    threads.emplace_back([&, index, block = blocks.back().get()] {
      ThreadHaloExchanger exchanger(barrier, plans, index);
      for (int step = 0; step < step_count; ++step) {
        EXPECT_TRUE(block->advance_step(exchanger));
      }
    });
  }
  threads.clear();
  ColumnHashSum sum;
  Snapshot snapshot = BlockSummary::make_snapshot(discretization, basin.grid, step_count);
  for (const auto& block : blocks) {
    const BlockSummary summary = *block->summarize_state();
    sum.add_sum(summary.get_hash_sum());
    summary.copy_samples(snapshot);
  }
  return {sum.compute_digest(), std::move(snapshot)};
}

class BlockStepperTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(IsPeriodic, BlockStepperTest, testing::Bool());

TEST_P(BlockStepperTest, ConservesVolumeHeatAndSaltAndMakesNoNewExtreme) {
  for (const int level_count : {1, kLevelCount, 40}) {
    SingleBlockRun run(make_random_basin(GetParam()), make_varied_climatology(), level_count);
    const std::array<double, 3> initial_totals = run.compute_totals();
    const auto [initial_min, initial_max] = run.find_range(kTemperature);
    run.advance_steps(300);
    for (size_t index = 0; index < initial_totals.size(); ++index) {
      EXPECT_NEAR(run.compute_totals()[index] / initial_totals[index], 1, 1e-13) << index;
    }
    const auto [min, max] = run.find_range(kTemperature);
    EXPECT_GT(min, initial_min - 1e-9);
    EXPECT_LT(max, initial_max + 1e-9);
    EXPECT_GT(run.find_range(kU).second, 1e-4);
    EXPECT_LT(run.find_range(kU).second, 2);
  }
}

TEST_P(BlockStepperTest, UniformTracerStaysUniform) {
  SingleBlockRun run(make_random_basin(GetParam()), {make_varied_climatology().temperature, make_uniform_field(35)});
  run.advance_steps(200);
  EXPECT_NEAR(run.find_range(kSalinity).first, 35, 1e-10);
  EXPECT_NEAR(run.find_range(kSalinity).second, 35, 1e-10);
}

TEST_P(BlockStepperTest, ResultDoesNotDependOnTheLayout) {
  for (const int refinement : {1, 3}) {
    const Basin basin = make_random_basin(GetParam(), refinement);
    const auto [expected_digest, expected] = run_blocks(basin, 1, 3);
    EXPECT_NE(run_blocks(basin, 1, 2).first, expected_digest);
    for (const uint32_t task_count : {2, 3, 4, 7, 12, refinement == 1 ? 100 : 13}) {
      const auto [digest, snapshot] = run_blocks(basin, task_count, 3);
      EXPECT_EQ(digest, expected_digest) << task_count;
      EXPECT_EQ(snapshot.elevation, expected.elevation) << task_count;
      EXPECT_EQ(snapshot.volume->salinity, expected.volume->salinity) << task_count;
    }
  }
}

TEST(BarotropicKernelTest, OneExchangeServesManySubsteps) {
  struct CountingExchanger : LocalHaloExchanger {
    Result<> exchange_halos(const HaloPlan& plan) override {
      ++call_count;
      return LocalHaloExchanger::exchange_halos(plan);
    }
    int call_count = 0;
  } exchanger;
  const Basin basin = make_random_basin(true, 3);
  Discretization discretization = make_discretization(basin, kLevelCount);
  discretization.substep_count = 40;
  LocalBlock block(basin, make_varied_climatology(), discretization, BlockLayout(discretization.grid, 1), 0);
  ASSERT_TRUE(block.advance_step(exchanger));
  EXPECT_EQ(exchanger.call_count, 1 + 3);
}

TEST(BaroclinicPhysicsTest, LevelStratificationStaysAtRestOverAFlatFloor) {
  Basin basin = make_random_basin(true);
  std::ranges::replace_if(
      basin.depth, [](float depth) { return depth > 0; }, 4000);
  std::ranges::fill(basin.eastward_stress, 0);
  std::ranges::fill(basin.northward_stress, 0);
  SingleBlockRun run(basin, {make_tracer_field([](double, double, double depth) { return 20 - depth / 400; }),
                             make_uniform_field(35)});
  run.advance_steps(100);
  EXPECT_EQ(run.find_range(kU), std::pair(0.0, 0.0));
}

// A periodic channel at 45 degrees north, which is colder towards the pole.
TEST(BaroclinicPhysicsTest, ShearReachesTheThermalWindBalance) {
  constexpr double kTemperatureGradient = -0.2;  // For each degree of latitude.
  Basin basin{.grid = {4, 41, 0, 35, 0.5, 0.5, true}};
  basin.depth.assign(basin.grid.get_cell_count(), 2000);
  basin.eastward_stress = basin.northward_stress = std::vector<float>(basin.depth.size());
  const auto get_temperature = [](double, double latitude, double) {
    return 10 + kTemperatureGradient * (latitude - 45);
  };
  SingleBlockRun run(basin, {make_tracer_field(get_temperature), make_uniform_field(35)}, 20);
  run.advance_steps(static_cast<int>(6 * 86400 / run.get_discretization().time_step));
  const std::vector<double> tops = run.get_discretization().list_interface_depths();
  const BlockState state = run.get_block().get_state();
  const double shear = (state.get_level(20, kU, 10)[0] - state.get_level(20, kU, 15)[0]) /
                       ((tops[15] + tops[16] - tops[10] - tops[11]) / 2);
  const double density_gradient = (compute_density_anomaly(10 + kTemperatureGradient / 2, 35) -
                                   compute_density_anomaly(10 - kTemperatureGradient / 2, 35)) /
                                  kMetresPerDegree;
  const double expected_shear = kGravity * density_gradient / (2 * kRotationRate * std::sin(45 * kRadiansPerDegree));
  EXPECT_NEAR(shear / expected_shear, 1, 0.1);
}

TEST(BlockLayoutTest, LargeGridGetsSquareBlocksThatCoverIt) {
  const Grid grid{.column_count = 51840, .row_count = 21612, .is_periodic = true};
  const BlockLayout layout(grid, 16384);
  size_t cell_count = 0;
  for (uint32_t index = 0; index < 16384; ++index) {
    cell_count += static_cast<size_t>(layout.get_extent(index).column_count) * layout.get_extent(index).row_count;
  }
  EXPECT_EQ(cell_count, grid.get_cell_count());
  const BlockExtent extent = layout.get_max_extent();
  EXPECT_LT((extent.column_count + 4.0) * (extent.row_count + 4), 1.04 * static_cast<double>(cell_count) / 16384);
}

}  // namespace
}  // namespace floe::ocean
