#include "sim/env/simulated_task.h"

namespace floe::sim {

using Status = TaskSynchronizer::Status;

Future<Status> SimulatedTask::wait_for_status(SimulatedProcess& process, SimulatedTask& task,
                                              std::function<Status(TaskSynchronizer&)> poll) {
  ChannelSet& channels = task.synchronizer_->get_channels();
  Clock& clock = process.get_clock();
  TimePoint stall_time = clock.now() + channels.get_stall_interval();
  while (true) {
    std::ignore = task.synchronizer_->prepare_sleep();
    const Status status = poll(*task.synchronizer_);
    if (status == Status::kNeedsSetup) {
      co_await open_channels(process, task);
    } else if (status != Status::kPending) {
      task.record_compute_start();
      co_return status;
    } else if (channels.get_awaited_channels().empty()) {
      co_await process.wait_for_wake(*task.memory_, task.synchronizer_->get_wake_mask());
    } else if (clock.now() < stall_time) {
      Future<> wake = process.wait_for_wake(*task.memory_, task.synchronizer_->get_wake_mask());
      co_await with_timeout(clock, std::move(wake), stall_time - clock.now()).as_result();
    } else {
      channels.report_stall();
      stall_time = clock.now() + channels.get_stall_interval();
    }
  }
}

Future<> SimulatedTask::open_channels(SimulatedProcess& process, SimulatedTask& task) {
  ChannelSet& channels = task.synchronizer_->get_channels();
  for (const ChannelSet::Key key : channels.take_missing_keys()) {
    const wire::OpenChannelRequestT request{.token = task.token_, .peer_task = key.peer_index, .kind = key.kind};
    const wire::OpenChannelReplyT reply = co_await process.call<wire::OpenChannelReplyT>(request);
    std::shared_ptr<SharedMemory> memory = process.find_shared_memory(reply.memory_id);
    if (!memory) {
      co_return make_error(ErrorCode::kNotFound, "the job of task {} has ended", task.get_index());
    }
    channels.add_channel(key, std::move(memory), reply);
  }
  for (TaskChannel* channel : channels.take_socket_offers()) {
    channel->set_socket(process.take_socket(channel->get_socket_id()));
  }
  co_return Ok{};
}

Future<> SimulatedTask::exchange(std::span<const Transfer> sends, std::span<const Transfer> receives) {
  FLOE_RETURN_IF_ERROR(synchronizer_->enter_exchange(sends, receives));
  record_compute_end();
  return wait_for_exchange(process_, *this);
}

Future<> SimulatedTask::wait_for_exchange(SimulatedProcess& process, SimulatedTask& task) {
  const Status status = co_await wait_for_status(process, task, &TaskSynchronizer::poll_exchange);
  if (status == Status::kMismatch) {
    co_await task.end_task(task.synchronizer_->describe_mismatch());
  }
  co_return status == Status::kReady
      ? Result<>(Ok{})
      : make_error(ErrorCode::kNotFound, "the job of task {} has ended", task.get_index());
}

void SimulatedTask::record_compute_start() {
  const TimePoint now = process_.get_clock().now();
  synchronizer_->record_compute_start(now, now.time_since_epoch());
}

void SimulatedTask::record_compute_end() {
  const TimePoint now = process_.get_clock().now();
  synchronizer_->record_compute_end(now, now.time_since_epoch());
}

Future<> SimulatedTask::drain_output(bool must_reach_home) {
  const bool must_drain = (must_reach_home && synchronizer_->has_node_read_output()) ||
                          ((must_reach_home || synchronizer_->is_only_host()) && process_.has_unread_output());
  return must_drain ? process_.call(wire::DrainOutputRequestT{.token = token_, .must_reach_home = must_reach_home})
                    : Future<>(Ok{});
}

Future<> SimulatedTask::wait_at_barrier() {
  std::vector<double> no_values;
  co_await reduce_values(no_values, wire::CollectiveKind::kBarrier);
  co_return Ok{};
}

Future<std::vector<double>> SimulatedTask::reduce_values(std::vector<double> values, wire::CollectiveKind kind) {
  record_compute_end();
  return run_collective(process_, *this, std::move(values), kind);
}

Future<std::vector<double>> SimulatedTask::run_collective(SimulatedProcess& process, SimulatedTask& task,
                                                          std::vector<double> values, wire::CollectiveKind kind) {
  co_await task.drain_output(task.synchronizer_->is_collective_direct());
  task.synchronizer_->enter_collective(kind, values.size(), values);
  const Status status = co_await wait_for_status(process, task, &TaskSynchronizer::poll_collective);
  if (status == Status::kMismatch) {
    co_await task.end_task(task.synchronizer_->describe_mismatch());
  }
  const std::span<const double> result = task.synchronizer_->get_result();
  co_return std::vector<double>(result.begin(), result.end());
}

Future<> SimulatedTask::run_neighbor_barrier(SimulatedProcess& process, SimulatedTask& task) {
  task.record_compute_end();
  task.synchronizer_->enter_neighbor_barrier();
  const Status status = co_await wait_for_status(process, task, &TaskSynchronizer::poll_neighbor_barrier);
  if (status == Status::kMismatch) {
    co_await task.end_task(task.synchronizer_->describe_mismatch());
  }
  co_return Ok{};
}

Future<> SimulatedTask::end_task(std::string failure_cause) {
  return process_.call(wire::EndTaskRequestT{.token = token_, .failure_cause = std::move(failure_cause)});
}

Future<bool> SimulatedTask::run_steps(SimulatedProcess& process, SimulatedTask& task, const StepFunction& step,
                                      const TaskOptions& options) {
  while (true) {
    const Status status = co_await wait_for_status(process, task, &TaskSynchronizer::poll_step);
    if (status == Status::kClosed) {
      co_return false;
    }
    if (status == Status::kMustRunCallback) {
      co_await options.cut_callback(process, task);
      const wire::EndCutCallbackRequestT request{.token = task.token_};
      co_await process.call(request);
      continue;
    }
    if (status == Status::kMustFlushFiles) {
      const wire::ReportFlushedFilesRequestT request{.token = task.token_, .paths = process.flush_file()};
      co_await process.call(request);
      continue;
    }
    const wire::StepResult result = co_await step(process, task);
    task.synchronizer_->get_segment().get_slot(task.get_index()).has_flushed_files = false;
    task.record_compute_end();
    if (result != wire::StepResult::kFailed && task.synchronizer_->enter_settlement()) {
      co_await wait_for_exchange(process, task);
      task.record_compute_end();
    }
    if (result == wire::StepResult::kNext) {
      if (!options.neighbors) {
        co_await task.drain_output(false);
      }
      task.synchronizer_->end_step();
    } else if (result == wire::StepResult::kYield) {
      task.synchronizer_->yield_step();
    } else {
      const std::string cause = result == wire::StepResult::kDone ? "" : "returned FLOE_STEP_FAILED";
      co_await task.end_task(cause);
      co_return true;
    }
  }
}

Future<int> run_task(SimulatedProcess& process, StepFunction step, TaskOptions options) {
  SimulatedTask task(process);
  wire::JoinGroupRequestT request{.token = task.token_,
                                  .has_neighbors = options.neighbors.has_value(),
                                  .neighbors = options.neighbors.value_or(std::vector<uint32_t>()),
                                  .has_cut_callback = options.cut_callback != nullptr};
  for (bool is_done = false; !is_done; request.is_rejoining = true) {
    const wire::JoinGroupReplyT reply = co_await process.call<wire::JoinGroupReplyT>(request);
    if (reply.must_stop) {
      break;
    }
    task.memory_ = process.find_shared_memory(reply.memory_id);
    if (task.memory_) {
      task.synchronizer_.emplace(task.memory_, task.get_index(), reply);
      is_done = co_await SimulatedTask::run_steps(process, task, step, options);
    }
  }
  co_return 0;
}

}  // namespace floe::sim
