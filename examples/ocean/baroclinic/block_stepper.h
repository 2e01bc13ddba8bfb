#pragma once

#include "ocean/baroclinic/barotropic.h"
#include "ocean/baroclinic/momentum.h"
#include "ocean/baroclinic/tracers.h"

namespace floe::ocean {

/// Advances one block of the hydrostatic, Boussinesq equations. Its own memory holds nothing that a later step needs.
class BlockStepper {
 public:
  /// `block` is not empty, and is that of `task_index` in `layout`.
  BlockStepper(const Block& block, const BlockLayout& layout, uint32_t task_index);

  /// Advances from `step_count` to `step_count + 1` steps, together with the other blocks. Of the old time level it
  /// writes only the ghost cells, so a call may be interrupted and repeated.
  Result<> advance_step(uint64_t step_count, HaloExchanger& exchanger);

 private:
  const Block block_;
  const BlockMetrics metrics_;
  /// By the parity of the step count.
  const std::array<HaloPlan, 2> halo_plans_;
  MomentumKernel momentum_;
  BarotropicKernel barotropic_;
  TracerKernel tracers_;
};

}  // namespace floe::ocean
