#pragma once

#include "env/clock.h"
#include "env/compute_pool.h"
#include "sim/env/sampling.h"

namespace floe::sim {

struct ComputeOptions {
  size_t thread_limit = 4;
  Duration delay = 200us;  ///< A function runs after up to this long.
  double long_delay_probability = 0.02;
  Duration long_delay = 3ms;
};

/// Runs each function after a random delay, so that functions complete out of order and outlive their callers.
class SimulatedComputePool : public ComputePool {
 public:
  SimulatedComputePool(Clock& clock, uint64_t seed, ComputeOptions options = {})
      : clock_(clock), random_(seed), options_(options) {}

  size_t get_thread_limit() const override { return options_.thread_limit; }

 private:
  void submit(Job job) override {
    const bool is_long = draw_chance(random_, options_.long_delay_probability);
    clock_.schedule(draw_duration(random_, is_long ? options_.long_delay : options_.delay),
                    [job = std::move(job)]() mutable {
                      Callback completion = std::exchange(job, nullptr)();
                      completion();
                    });
  }

  Clock& clock_;
  Random random_;
  ComputeOptions options_;
};

}  // namespace floe::sim
