#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "ocean/model/basin.h"
#include "ocean/model/kernel.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {

/// The whole model in the private memory of one process, initially at rest.
class LocalModel {
 public:
  explicit LocalModel(const Basin& basin)
      : time_step_(compute_time_step(basin)),
        memory_(ModelView::get_byte_count(basin.get_model_grid())),
        view_(basin.get_model_grid(), memory_.data()) {
    initialize_rows(basin, time_step_, {0, view_.get_grid().row_count}, view_);
  }
  LocalModel(const LocalModel&) = delete;
  LocalModel& operator=(const LocalModel&) = delete;

  void advance_step() { advance_rows(view_, {0, view_.get_grid().row_count}, step_count_++, time_step_); }

  double get_time_step() const { return time_step_; }
  const ModelView& get_view() const { return view_; }
  StateRow get_state_row(int row) { return view_.get_state_row(step_count_, row); }
  Snapshot get_snapshot() const { return take_snapshot(view_, step_count_, time_step_); }

 private:
  double time_step_;
  uint64_t step_count_ = 0;
  std::vector<std::byte> memory_;
  ModelView view_;
};

}  // namespace floe::ocean
