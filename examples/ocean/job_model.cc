#include "ocean/job_model.h"

#include <future>
#include <utility>

#include "ocean/baroclinic/block_stepper.h"
#include "ocean/baroclinic/block_summary.h"
#include "ocean/model/kernel.h"

namespace floe::ocean {
namespace {

/// The summaries that task 0 reads at a time. Each thread waits a round trip for each run of pages.
constexpr size_t kCollectorThreadCount = 16;

/// The two-dimensional model. A task owns a band of rows, and reads its neighbours' rows in place.
class BandModel : public JobModel {
 public:
  BandModel(const RunOptions& options, RegionHeader& header, const floe_task& task)
      : region_(header, options.refinement),
        rows_(get_band(header.grid, task.task_index, task.task_count)),
        progress_(has_summary(options) ? &region_.get_progress(task.task_index) : nullptr),
        final_step_count_(options.step_count) {}

  int get_row_count() const override { return rows_.end - rows_.begin; }
  TaskProgress* find_progress() const override { return progress_; }
  std::span<std::byte> get_state_pages(uint64_t step_count) const override {
    return std::as_writable_bytes(region_.get_model().get_state_pages(step_count, rows_));
  }

  void initialize_row(const Inputs& inputs, int row) const override {
    initialize_rows(inputs.basin, region_.get_time_step(), {rows_.begin + row, rows_.begin + row + 1},
                    region_.get_model());
  }
  Result<> advance_step(const floe_task& /*task*/, uint64_t step_count) override {
    advance_rows(region_.get_model(), rows_, step_count, region_.get_time_step());
    return Ok{};
  }
  Result<> summarize_row(int row) const override {
    return region_.get_summary().add_row(region_.get_model(), final_step_count_, rows_.begin + row);
  }

  bool collect_output_part() override {
    const ModelView fields = progress_ != nullptr ? region_.get_summary().get_sample() : region_.get_model();
    if (!snapshot_) {
      snapshot_ = make_empty_snapshot(fields.get_grid(), final_step_count_, region_.get_time_step());
    }
    return append_next_row(fields, *snapshot_);
  }
  RunOutput take_output() override {
    return {*std::exchange(snapshot_, std::nullopt),
            progress_ != nullptr ? std::optional(region_.get_summary().compute_digest()) : std::nullopt};
  }

 private:
  OceanRegion region_;
  RowRange rows_;
  TaskProgress* progress_;
  uint64_t final_step_count_;
  std::optional<Snapshot> snapshot_;
};

class TaskHaloExchanger : public HaloExchanger {
 public:
  explicit TaskHaloExchanger(const floe_task& task) : task_(task) {}

  Result<> exchange_halos(const HaloPlan& plan) override {
    convert_transfers(plan.sends, sends_);
    convert_transfers(plan.receives, receives_);
    if (floe_exchange(&task_, sends_.data(), sends_.size(), receives_.data(), receives_.size()) != FLOE_OK) {
      return make_api_error("exchange halos");
    }
    return Ok{};
  }

 private:
  static void convert_transfers(const std::vector<HaloTransfer>& transfers, std::vector<floe_transfer>& output) {
    output.clear();
    for (const HaloTransfer& transfer : transfers) {
      output.push_back({transfer.task_index, transfer.address, transfer.size, transfer.count, transfer.stride});
    }
  }

  const floe_task& task_;
  std::vector<floe_transfer> sends_;
  std::vector<floe_transfer> receives_;
};

/// Writes a zero to each page of values that may be zero. The kernels write one field at a time, and a fault maps many
/// more pages if the faults come in address order.
void map_dead_pages(std::span<std::byte> values) {
  for (size_t offset = 0; offset < values.size(); offset += kPageSize) {
    *reinterpret_cast<double*>(&values[offset]) = 0;
  }
}

/// After the header, each block has a *slot* of the same size: its TaskProgress, its Block and its BlockSummary.
struct BlockSlots {
  BlockSlots(const Discretization& discretization, int refinement, uint32_t task_count)
      : layout(discretization.grid, task_count),
        summary_offset(sizeof(TaskProgress) +
                       Block::get_byte_count(layout.get_max_extent(), discretization.level_count)),
        slot_size(summary_offset + BlockSummary::get_byte_count(discretization, refinement, layout.get_max_extent())) {}

  size_t get_slot_offset(uint32_t block_index) const { return sizeof(RegionHeader) + block_index * slot_size; }

  BlockLayout layout;
  size_t summary_offset;
  size_t slot_size;
};

/// The three-dimensional model. During the time steps, a task accesses only the pages of its own block.
class BlockModel : public JobModel {
 public:
  BlockModel(const RunOptions& options, RegionHeader& header, const floe_task& task)
      : discretization_(header.discretization),
        relief_grid_(header.relief_grid),
        refinement_(options.refinement),
        final_step_count_(options.step_count),
        slots_(discretization_, refinement_, task.task_count),
        region_(reinterpret_cast<std::byte*>(&header)),
        task_index_(task.task_index) {
    if (task_index_ < slots_.layout.get_block_count()) {
      block_.emplace(discretization_, slots_.layout.get_extent(task_index_),
                     get_slot(task_index_) + sizeof(TaskProgress));
      stepper_.emplace(*block_, slots_.layout, task_index_);
    }
  }

  int get_row_count() const override { return block_ ? block_->get_extent().row_count : 0; }
  TaskProgress* find_progress() const override {
    return block_ ? reinterpret_cast<TaskProgress*>(get_slot(task_index_)) : nullptr;
  }
  std::span<std::byte> get_state_pages(uint64_t step_count) const override {
    return block_ ? block_->get_state_pages(step_count) : std::span<std::byte>();
  }

  void initialize_row(const Inputs& inputs, int row) const override {
    const BlockState state = block_->get_state(0);
    map_dead_pages(std::as_writable_bytes(std::span(state.get_line(row, 0), state.get_line(row + 1, 0))));
    block_->initialize_row(inputs.basin, inputs.climatology, row);
  }
  Result<> advance_step(const floe_task& task, uint64_t step_count) override {
    map_dead_pages(get_state_pages(step_count + 1));
    TaskHaloExchanger exchanger(task);
    return stepper_ ? stepper_->advance_step(step_count, exchanger) : Ok{};
  }
  Result<> summarize_row(int row) const override {
    return get_summary(task_index_).add_row(*block_, final_step_count_, row);
  }

  bool collect_output_part() override {
    if (collected_block_count_ == 0) {
      snapshot_ = BlockSummary::make_snapshot(discretization_, relief_grid_, final_step_count_);
      hash_sum_ = {};
    }
    std::vector<std::future<ColumnHashSum>> hash_sums;
    while (hash_sums.size() < kCollectorThreadCount && collected_block_count_ < slots_.layout.get_block_count()) {
      hash_sums.push_back(std::async([this, summary = get_summary(collected_block_count_++)] {
        summary.copy_samples(snapshot_);
        return summary.get_hash_sum();
      }));
    }
    for (std::future<ColumnHashSum>& hash_sum : hash_sums) {
      hash_sum_.add_sum(hash_sum.get());
    }
    return collected_block_count_ < slots_.layout.get_block_count();
  }
  RunOutput take_output() override {
    collected_block_count_ = 0;
    integrate_streamfunction(snapshot_);
    return {std::move(snapshot_), hash_sum_.compute_digest()};
  }

 private:
  std::byte* get_slot(uint32_t block_index) const { return region_ + slots_.get_slot_offset(block_index); }
  BlockSummary get_summary(uint32_t block_index) const {
    return {discretization_, refinement_, slots_.layout.get_extent(block_index),
            get_slot(block_index) + slots_.summary_offset};
  }

  Discretization discretization_;
  Grid relief_grid_;
  int refinement_;
  uint64_t final_step_count_;
  BlockSlots slots_;
  std::byte* region_;
  uint32_t task_index_;
  /// Both are absent if the task has no block.
  std::optional<Block> block_;
  std::optional<BlockStepper> stepper_;

  uint32_t collected_block_count_ = 0;
  Snapshot snapshot_;
  ColumnHashSum hash_sum_;
};

}  // namespace

size_t get_region_size(const Inputs& inputs, uint32_t task_count) {
  if (inputs.discretization.level_count == 0) {
    return OceanRegion::get_byte_count(inputs.basin.grid, inputs.basin.refinement, task_count);
  }
  const BlockSlots slots(inputs.discretization, inputs.basin.refinement, task_count);
  return slots.get_slot_offset(slots.layout.get_block_count());
}

std::unique_ptr<JobModel> open_job_model(const RunOptions& options, RegionHeader& header, const floe_task& task) {
  if (options.level_count == 0) {
    return std::make_unique<BandModel>(options, header, task);
  }
  return std::make_unique<BlockModel>(options, header, task);
}

Error make_api_error(std::string_view operation) {
  return make_error(ErrorCode::kSystem, "{}: {}", operation, floe_get_last_error());
}

}  // namespace floe::ocean
