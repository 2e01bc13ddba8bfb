#pragma once

#include <floe/floe.hpp>

#include "solvers.h"

namespace floe::bench {

class FloeCommunicator : public Communicator {
 public:
  explicit FloeCommunicator(const Task& task) : task_(task) {}

  uint32_t get_rank() const override { return task_.get_index(); }
  uint32_t get_rank_count() const override { return task_.get_count(); }
  void exchange_halos(std::span<double> /*band*/, size_t /*row_length*/) override {}
  void sum_values(std::span<double> values) override { task_.allreduce(values); }

 private:
  const Task& task_;
};

}  // namespace floe::bench
