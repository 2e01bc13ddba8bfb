#pragma once

#include "env/creation_token.h"
#include "sim/env/scheduler.h"

namespace floe::sim {

/// Survives power cuts and the loss of the data disk. It is absent until `install`.
class SimulatedCreationToken : public CreationToken {
 public:
  explicit SimulatedCreationToken(const Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Models the installation, or reinstallation, of a founder from the output of `floe init`.
  void install() { is_present_ = true; }

  bool is_present() const override { return is_present_; }
  Result<> destroy() override {
    is_present_ = false;
    return Ok{};
  }
  std::chrono::milliseconds get_unix_time() const override {
    return std::chrono::floor<std::chrono::milliseconds>(scheduler_.now().time_since_epoch());
  }

 private:
  const Scheduler& scheduler_;
  bool is_present_ = false;
};

}  // namespace floe::sim
