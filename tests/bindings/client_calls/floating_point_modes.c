/* Two tasks reduce values under a floating-point environment that differs from the default. */
#include <fenv.h>
#include <math.h>

#include "../system_calls/io_test_support.h"

static floe_step_result run_step(const floe_task* task, void* user_data) {
  (void)user_data;
  double inexact_sum = task->task_index == 0 ? 1 : 0x1p-60;
  double subnormal_sum = task->task_index == 0 ? 0x1.8p-1022 : -0x1p-1022;
  double maximum = task->task_index == 0 ? NAN : 1;
  EXPECT(floe_allreduce(task, &inexact_sum, 1, FLOE_SUM) == FLOE_OK && inexact_sum == 1);
  EXPECT(floe_allreduce(task, &subnormal_sum, 1, FLOE_SUM) == FLOE_OK &&
         floe_allreduce(task, &maximum, 1, FLOE_MAX) == FLOE_OK);
  uint64_t bits = 0;
  memcpy(&bits, &subnormal_sum, sizeof(bits));
  EXPECT(bits == UINT64_C(1) << 51 && isnan(maximum) && fegetround() == FE_UPWARD);
  return FLOE_STEP_DONE;
}

int main(void) {
  feenableexcept(FE_INVALID);
  EXPECT(fesetround(FE_UPWARD) == 0 && floe_connect(NULL, &client) == FLOE_OK &&
         floe_run_task(client, run_step, NULL) == FLOE_OK);
  return EXIT_SUCCESS;
}
