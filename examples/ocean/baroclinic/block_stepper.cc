#include "ocean/baroclinic/block_stepper.h"

#include <algorithm>

namespace floe::ocean {
namespace {

/// The ocean starts at rest, so the full forces would start strong waves.
constexpr double kForcingRampSeconds = 3 * 86400;

}  // namespace

BlockStepper::BlockStepper(const Block& block, const BlockLayout& layout, uint32_t task_index)
    : block_(block),
      metrics_(block),
      halo_plans_{layout.make_halo_plan(task_index, block.get_state(0)),
                  layout.make_halo_plan(task_index, block.get_state(1))},
      momentum_(metrics_, block.get_state(0)),
      barotropic_(metrics_, block.get_state(0), layout, task_index),
      tracers_(metrics_, block.get_state(0)) {}

Result<> BlockStepper::advance_step(uint64_t step_count, HaloExchanger& exchanger) {
  const double time = static_cast<double>(step_count + 1) * metrics_.get_time_step();
  const StepFields fields{block_.get_coefficients(), block_.get_state(step_count), block_.get_state(step_count + 1),
                          std::min(1.0, time / kForcingRampSeconds)};
  FLOE_RETURN_IF_ERROR(exchanger.exchange_halos(halo_plans_[step_count % 2]));
  momentum_.advance_momentum(fields, barotropic_.get_forcing());
  FLOE_RETURN_IF_ERROR(barotropic_.advance_surface(fields, exchanger));
  tracers_.advance_tracers(fields, barotropic_.get_mean_flow());
  return Ok{};
}

}  // namespace floe::ocean
