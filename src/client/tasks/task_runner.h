#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "client/client.h"
#include "client/files/file_flusher.h"
#include "ipc/poller.h"
#include "sync/task_synchronizer.h"

namespace floe {

/// Makes every wait of this process's task sleep at once, because another process computes on its cores.
void disable_task_polling();

/// Runs the steps of this process's task, and blocks in their waits. The collectives may be called by any one thread
/// at a time while a step runs.
class TaskRunner {
 public:
  struct Program {
    floe_step_function step = nullptr;
    void* step_data = nullptr;
    floe_cut_callback cut_callback = nullptr;
    void* cut_callback_data = nullptr;
    /// Absent unless the process has called floe_set_neighbors.
    std::optional<std::vector<uint32_t>> neighbors;
  };

  /// Returns true if the task is done, and false if it continues in another process. `task` has no step index yet.
  Result<bool> run_task(floe_task task, uint64_t token, Program program);

  /// `values` is replaced by the result.
  Result<> run_collective(wire::CollectiveKind kind, std::span<double> values);
  Result<> run_neighbor_barrier();
  Result<> run_exchange(std::span<const Transfer> sends, std::span<const Transfer> receives);

  /// Null before the first step. The address then stays valid until the process exits.
  const std::atomic<bool>* find_yield_flag() const { return yield_flag_.load(std::memory_order_acquire); }
  /// Lets the node see that the task could have yielded now. Requires a yield flag.
  void record_yield_poll() const;
  void fail_cut_callback() { has_callback_failed_ = true; }
  /// For the thread that runs the steps.
  FileFlusher& get_file_flusher() { return file_flusher_; }

 private:
  using Status = TaskSynchronizer::Status;
  enum class Activity : uint8_t { kOutsideStep, kInStep, kInCollective };

  Result<> open_segment(const wire::JoinGroupReplyT& reply);
  /// Returns false if the segment was closed, and true if the task is done.
  Result<bool> run_steps();
  Result<wire::StepResult> run_step();
  Result<> run_cut_callback();
  /// Flushes the files. Unless `must_report`, the node gets no report that equals the last one.
  Result<> flush_files(FlushOccasion occasion, bool must_report);
  /// Does so after each step of a restartable job, as long as that takes a small part of the time.
  Result<> flush_files_after_step();
  /// Runs `Result<> wait()` as the API function `function_name`.
  Result<> wait_inside_step(std::string_view function_name, auto wait);
  /// Repeats `Status poll()` until it is not kPending. Fails if the node is gone.
  Result<Status> wait_for_status(auto poll);
  /// Returns once `bool is_over()` is true, or the node is gone.
  void sleep_until(auto is_over);
  /// The same inside a step, where it fails unless the status becomes kReady.
  Result<> wait_until_ready(auto poll);
  /// Keeps the output from before a barrier ahead of all output from after it, if the node does not.
  /// Gives up the access to pages that the node expects to move next.
  void end_phase() const;
  void end_phase_inside_step() const;
  Result<> drain_output(bool must_reach_home);
  Duration read_cpu_clock() const;
  /// Each does nothing unless the other was called last.
  void record_compute_start();
  void record_compute_end();

  floe_task task_{};
  uint64_t token_ = 0;
  Program program_;
  std::optional<TaskSynchronizer> synchronizer_;
  FileFlusher file_flusher_;
  FlushedFiles reported_files_;
  bool is_restartable_ = false;
  /// `flush_files_after_step` does nothing before this time.
  std::chrono::steady_clock::time_point next_flush_time_;
  /// It outlasts the wait for a slower task, so that a task keeps its core between steps.
  ipc::Poller poller_{10ms, 20ms, ipc::Poller::read_task_load};
  std::atomic<Activity> activity_ = Activity::kOutsideStep;
  /// Set once the node has been told that the task has failed.
  std::optional<Error> failure_;
  /// The CPU clock of the thread that runs the steps.
  clockid_t cpu_clock_{};
  bool is_computing_ = false;
  /// Both are false if the node has a core for each task, but has not bound this one.
  bool shares_core_ = false;
  bool has_own_core_ = false;
  bool must_sleep_ = false;
  std::atomic<bool> has_callback_failed_ = false;
  /// A second mapping of the segment's header and slots, which each new segment replaces.
  void* header_address_ = nullptr;
  std::atomic<TaskSegment::Slot*> slot_ = nullptr;
  std::atomic<const std::atomic<bool>*> yield_flag_ = nullptr;
};

}  // namespace floe
