#include "client/tasks/task_runner.h"

#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <iostream>

#include "base/system_error.h"
#include "client/files/continued_files.h"
#include "client/files/cpp_streams.h"
#include "client/files/file_buffers.h"
#include "client/files/netcdf_datasets.h"
#include "client/files/tee_filters.h"
#include "client/space/space_mapping.h"
#include "client/tasks/channel_setup.h"
#include "ipc/mapped_memory.h"

namespace floe {
namespace {

/// How often a sleeping task checks that its node is alive.
constexpr Duration kNodeCheckInterval = 250ms;
/// The polls of a wait before its first system call, which take a few microseconds.
constexpr int kSpinCount = 512;
/// How long a task with a core of its own polls for a peer without yielding. A yield can lose the core for a time
/// slice.
constexpr Duration kPeerSpinTime = 2ms;
/// A task can sleep either on sockets or on its futex, so it checks the other after a quarter of its wait so far.
constexpr Duration kMinChannelPollInterval = 50us;
constexpr Duration kMaxChannelPollInterval = 5ms;
/// The flushes after steps take at most 1 part in this many of the time, besides a burst of kMaxFlushBurst. Flushing a
/// compressed chunk after each short step took 80 times as long as the steps (journal/bugs/H142).
constexpr int kFlushTimeDivisor = 20;
constexpr Duration kMaxFlushBurst = 1s;
/// The node learns which files a filter of the output keeps open only while this process lives.
constexpr Duration kIdleFilterTimeout = 2s;

/// With empty buffers this makes no system call.
void flush_standard_streams() {
  std::cout.flush();  // These two have their own buffers after sync_with_stdio(false).
  std::clog.flush();
  std::fflush(stdout);
  std::fflush(stderr);
}

/// Exit handlers run in reverse order, so this one precedes that of libhdf5.
void close_files_at_exit() {
  static const pid_t process_id = ::getpid();
  std::ignore = std::atexit([] {
    if (::getpid() == process_id) {  // The child of a fork has only copies of the buffers.
      close_datasets();
      flush_unclosed_streams();
    }
  });
}

/// Returns the cores of the node at the other end of `socket`, or 0 if they are unknown.
size_t count_node_cores(int socket) {
  ucred node{};
  socklen_t size = sizeof(node);
  cpu_set_t cores;
  const bool is_known = ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &node, &size) == 0 &&
                        ::sched_getaffinity(node.pid, sizeof(cores), &cores) == 0;
  return is_known ? CPU_COUNT(&cores) : 0;
}

/// Whether the present wait is for messages that do not pass through the node, which may need this core.
bool awaits_only_tasks(const ChannelSet& channels) {
  const auto is_direct = [](const TaskChannel* channel) {
    return !channel->is_remote() || channel->find_awaited_socket() != nullptr;
  };
  return !channels.get_awaited_channels().empty() && std::ranges::all_of(channels.get_awaited_channels(), is_direct);
}

/// FIONREAD also works on the write end of a pipe.
bool has_unread_bytes(int descriptor) {
  int byte_count = 0;
  return ::ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count > 0;
}

std::atomic<bool> may_task_poll = true;

}  // namespace

void disable_task_polling() { may_task_poll = false; }

Result<bool> TaskRunner::run_task(floe_task task, uint64_t token, Program program) {
  task_ = task;
  token_ = token;
  program_ = std::move(program);
  ::pthread_getcpuclockid(::pthread_self(), &cpu_clock_);
  wire::JoinGroupRequestT request{.token = token,
                                  .has_neighbors = program_.neighbors.has_value(),
                                  .neighbors = program_.neighbors.value_or(std::vector<uint32_t>()),
                                  .has_cut_callback = program_.cut_callback != nullptr};
  FLOE_RETURN_IF_ERROR(flush_c_streams());  // The node recognizes a repeated header only before the first step.
  for (flush_standard_streams();; request.is_rejoining = true) {
    wait_for_idle_filters(kIdleFilterTimeout);
    // A cut may come before the reply.
    FLOE_RETURN_IF_ERROR(flush_files(request.is_rejoining ? FlushOccasion::kCut : FlushOccasion::kStepBoundary,
                                     reported_files_ != FlushedFiles() || has_open_datasets()));
    if (!request.is_rejoining) {
      seek_continued_files();
    }
    const Result<wire::JoinGroupReplyT> reply = task_.client->connection->call<wire::JoinGroupReplyT>(request);
    FLOE_RETURN_IF_ERROR(reply);
    if (reply->must_stop) {
      close_files_at_exit();
      return false;
    }
    const Result<> opening = open_segment(*reply);
    if (opening.has_error(ErrorCode::kNotFound)) {
      continue;  // The task had ended its step, and the job has been stopped and assigned again.
    }
    FLOE_RETURN_IF_ERROR(opening);
    const Result<bool> is_done = run_steps();
    FLOE_RETURN_IF_ERROR(is_done);
    if (*is_done) {
      wait_for_idle_filters(kIdleFilterTimeout);
      close_files_at_exit();
      return true;
    }
  }
}

Result<> TaskRunner::open_segment(const wire::JoinGroupReplyT& reply) {
  // Descriptors can be taken only from a connection that no other thread uses.
  const auto connection = NodeConnection::open(task_.client->connection->get_socket_path());
  FLOE_RETURN_IF_ERROR(connection);
  FLOE_RETURN_IF_ERROR((*connection)->call(wire::OpenSharedMemoryRequestT{.memory_id = reply.memory_id}));
  auto memory = ipc::MappedMemory::open(reply.memory_id, TaskSegment::compute_size(*reply.layout),
                                        (*connection)->take_descriptors());
  FLOE_RETURN_IF_ERROR(memory);
  void* const header =
      ::mmap(header_address_, TaskSegment::get_slot_offset(task_.task_index + 1), PROT_READ | PROT_WRITE,
             MAP_SHARED | (header_address_ == nullptr ? 0 : MAP_FIXED), (*memory)->get_file().get(), 0);
  if (header == MAP_FAILED) {
    return make_system_error("cannot map the flag of floe_should_yield");
  }
  header_address_ = header;
  slot_ = reinterpret_cast<TaskSegment::Slot*>(static_cast<std::byte*>(header) +
                                               TaskSegment::get_slot_offset(task_.task_index));
  yield_flag_ = &slot_.load()->should_yield;
  is_restartable_ = reply.is_restartable;
  task_.client->mapping->get_revocations().forget_requests();
  const size_t core_count = count_node_cores(task_.client->connection->get_socket());
  shares_core_ = core_count < reply.layout->local_tasks.size();
  has_own_core_ = !shares_core_ && ipc::Poller::read_task_load() == 0;
  if (has_own_core_) {
    poller_.expect_short_waits();
  }
  // The kernel moves no computing task to a core on which another polls.
  must_sleep_ = shares_core_ && core_count > 1;
  synchronizer_.emplace(*std::move(memory), task_.task_index, reply);
  return Ok{};
}

void TaskRunner::record_yield_poll() const {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  const TimePoint now(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  // A store at every call would take the cache line from the task's other threads.
  if (std::atomic<TimePoint>& poll_time = slot_.load()->yield_poll_time; poll_time.load() != now) {
    poll_time = now;
  }
}

void TaskRunner::sleep_until(auto is_over) {
  ChannelSet& channels = synchronizer_->get_channels();
  const TimePoint start_time = std::chrono::steady_clock::now();
  TimePoint stall_time = start_time + channels.get_stall_interval();
  pollfd node{.fd = task_.client->connection->get_socket(), .events = POLLRDHUP};
  do {
    const uint32_t wake_count = synchronizer_->prepare_sleep();
    if (is_over()) {
      return;
    }
    Duration timeout = kNodeCheckInterval;
    if (const TimePoint now = std::chrono::steady_clock::now(); !channels.get_awaited_channels().empty()) {
      if (now >= stall_time) {
        channels.report_stall();
        stall_time = now + channels.get_stall_interval();
      }
      timeout = std::ranges::any_of(channels.get_awaited_channels(), &TaskChannel::has_socket)
                    ? std::clamp((now - start_time) / 4, kMinChannelPollInterval, kMaxChannelPollInterval)
                    : std::min(stall_time - now, kNodeCheckInterval);
    }
    if (!wait_for_sockets(channels, timeout)) {
      ipc::MappedMemory::wait_for_wake(synchronizer_->get_segment().get_header().wake_count, wake_count,
                                       synchronizer_->get_wake_mask(), timeout);
    }
  } while (!is_over() && ::poll(&node, 1, 0) != 1);
}

Result<TaskRunner::Status> TaskRunner::wait_for_status(auto poll) {
  ChannelSet& channels = synchronizer_->get_channels();
  Status status = Status::kPending;
  Result<> setup = Ok{};
  const auto is_over = [&] {
    while ((status = poll()) == Status::kNeedsSetup) {
      record_compute_end();
      if (setup = set_up_channels(channels, *task_.client->connection, token_, task_.task_index); !setup) {
        break;
      }
    }
    return status != Status::kPending;
  };
  // A poll of a socket is a system call, and its peer may need this core. So may a task of this node.
  for (int count = 0; !is_over() && count < kSpinCount && !shares_core_ && !channels.has_awaited_remote_peer();
       ++count) {
  }
  if (status == Status::kPending) {
    record_compute_end();
    const TimePoint spin_end_time = std::chrono::steady_clock::now() + kPeerSpinTime;
    while (may_task_poll && has_own_core_ && awaits_only_tasks(channels) &&
           std::chrono::steady_clock::now() < spin_end_time && !is_over()) {
    }
  }
  if (status == Status::kPending) {
    if (may_task_poll && !must_sleep_) {
      poller_.wait(is_over, [&] { sleep_until(is_over); });
    } else {
      sleep_until(is_over);
    }
  }
  if (status == Status::kPending) {
    return make_error(ErrorCode::kDisconnected, "lost the node at {}", task_.client->connection->get_socket_path());
  }
  FLOE_RETURN_IF_ERROR(setup);
  return status;
}

Result<> TaskRunner::wait_until_ready(auto poll) {
  const Result<Status> status = wait_for_status(poll);
  if (!status) {
    return failure_.emplace(status.error());  // The call is half done.
  }
  if (*status == Status::kMismatch) {
    const wire::EndTaskRequestT request{.token = token_, .failure_cause = synchronizer_->describe_mismatch()};
    return failure_.emplace(task_.client->connection->call(request).error());
  }
  if (*status != Status::kReady) {
    return failure_.emplace(make_error(ErrorCode::kNotFound, "the job of task {} has ended", task_.task_index));
  }
  return Ok{};
}

Result<bool> TaskRunner::run_steps() {
  while (true) {
    const Result<Status> status = wait_for_status([this] { return synchronizer_->poll_step(); });
    FLOE_RETURN_IF_ERROR(status);
    task_.step_index = synchronizer_->get_step_index();
    if (*status == Status::kClosed) {
      return false;
    }
    if (*status == Status::kMustRunCallback) {
      FLOE_RETURN_IF_ERROR(run_cut_callback());
      continue;
    }
    if (*status == Status::kMustFlushFiles) {
      FLOE_RETURN_IF_ERROR(flush_files(FlushOccasion::kCut, true));
      continue;
    }
    const Result<wire::StepResult> result = run_step();
    FLOE_RETURN_IF_ERROR(result);
    FLOE_RETURN_IF_ERROR(flush_files_after_step());
    if (*result == wire::StepResult::kNext) {
      if (!program_.neighbors) {
        FLOE_RETURN_IF_ERROR(drain_output(false));
      }
      end_phase();
      synchronizer_->end_step();
    } else if (*result == wire::StepResult::kYield) {
      synchronizer_->yield_step();
    } else {
      const char* cause = *result == wire::StepResult::kDone ? "" : "returned FLOE_STEP_FAILED";
      FLOE_RETURN_IF_ERROR(
          task_.client->connection->call(wire::EndTaskRequestT{.token = token_, .failure_cause = cause}));
      return true;
    }
  }
}

Result<wire::StepResult> TaskRunner::run_step() {
  if (has_callback_failed_) {
    return wire::StepResult::kFailed;
  }
  file_flusher_.resume_files();
  record_compute_start();
  activity_ = Activity::kInStep;
  const auto result = static_cast<unsigned>(program_.step(&task_, program_.step_data));
  if (Activity expected = Activity::kInStep; !activity_.compare_exchange_strong(expected, Activity::kOutsideStep)) {
    return make_error(ErrorCode::kInvalidArgument, "floe_run_task: another thread of task {} waits in a collective",
                      task_.task_index);
  }
  record_compute_end();
  const Result<> flushed = flush_c_streams();
  if (!flushed) {
    fmt::print(stderr, "floe: {}\n", flushed.error().message);
  }
  flush_standard_streams();
  slot_.load()->has_open_dataset = has_open_datasets();
  slot_.load()->has_cpp_stream = has_cpp_file_stream();
  if (failure_) {
    return *failure_;
  }
  if (result < FLOE_STEP_FAILED && synchronizer_->enter_settlement()) {
    FLOE_RETURN_IF_ERROR(wait_until_ready([this] { return synchronizer_->poll_exchange(); }));
  }
  return flushed ? static_cast<wire::StepResult>(std::min<unsigned>(result, FLOE_STEP_FAILED))
                 : wire::StepResult::kFailed;
}

Result<> TaskRunner::run_cut_callback() {
  FLOE_RETURN_IF_ERROR(flush_files(FlushOccasion::kCut, true));  // The cut may not wait for the callback's end.
  program_.cut_callback(&task_, program_.cut_callback_data);
  return task_.client->connection->call(
      wire::EndCutCallbackRequestT{.token = token_, .has_failed = has_callback_failed_});
}

Result<> TaskRunner::flush_files(FlushOccasion occasion, bool must_report) {
  FlushedFiles files = file_flusher_.flush_files(occasion);
  if (!must_report && files == reported_files_) {
    return Ok{};
  }
  reported_files_ = std::move(files);
  return task_.client->connection->call(
      wire::ReportFlushedFilesRequestT{.token = token_,
                                       .paths = reported_files_.paths,
                                       .has_unflushed_dataset = reported_files_.has_unflushed_dataset,
                                       .has_hidden_dataset = reported_files_.has_hidden_dataset,
                                       .presumed_paths = reported_files_.presumed_paths});
}

Result<> TaskRunner::flush_files_after_step() {
  using Clock = std::chrono::steady_clock;
  const bool must_flush = is_restartable_ && file_flusher_.may_have_files() && Clock::now() >= next_flush_time_;
  if (must_flush) {
    const Clock::time_point start_time = Clock::now();
    FLOE_RETURN_IF_ERROR(flush_files(FlushOccasion::kStepBoundary, false));
    next_flush_time_ = std::max(next_flush_time_, start_time - kFlushTimeDivisor * kMaxFlushBurst) +
                       kFlushTimeDivisor * (Clock::now() - start_time);
  }
  if (std::atomic<bool>& has_flushed_files = slot_.load()->has_flushed_files; has_flushed_files != must_flush) {
    has_flushed_files = must_flush;
  }
  return Ok{};
}

Result<> TaskRunner::wait_inside_step(std::string_view function_name, auto wait) {
  if (task_.client->connection->get_socket() < 0) {
    return make_error(ErrorCode::kDisconnected, "{}: the task belongs to the parent process", function_name);
  }
  if (Activity expected = Activity::kInStep; !activity_.compare_exchange_strong(expected, Activity::kInCollective)) {
    return expected == Activity::kOutsideStep
               ? make_error(ErrorCode::kInvalidArgument, "{}: task {} is not inside a step", function_name,
                            task_.task_index)
               : make_error(ErrorCode::kInvalidArgument, "{}: another thread of task {} waits in a collective",
                            function_name, task_.task_index);
  }
  Result<> result = failure_ ? Result<>(*failure_) : wait();
  record_compute_start();
  activity_ = Activity::kInStep;
  return result;
}

Result<> TaskRunner::run_collective(wire::CollectiveKind kind, std::span<double> values) {
  return wait_inside_step(
      kind == wire::CollectiveKind::kBarrier ? "floe_barrier" : "floe_allreduce", [&]() -> Result<> {
        flush_standard_streams();
        FLOE_RETURN_IF_ERROR(drain_output(synchronizer_->is_collective_direct()));
        const size_t value_count = values.size();
        do {
          const std::span<double> part = values.first(std::min(values.size(), kMaxCollectiveValueCount));
          if (!synchronizer_->is_collective_direct()) {
            end_phase_inside_step();
          }
          synchronizer_->enter_collective(kind, value_count, part);
          FLOE_RETURN_IF_ERROR(wait_until_ready([this] { return synchronizer_->poll_collective(); }));
          const std::span<const double> result = synchronizer_->get_result();
          if (result.size() != part.size()) {
            return make_error(ErrorCode::kSystem, "a reduction of {} values ended without its result", part.size());
          }
          std::ranges::copy(result, part.begin());
          values = values.subspan(part.size());
        } while (!values.empty());
        return Ok{};
      });
}

Result<> TaskRunner::run_neighbor_barrier() {
  return wait_inside_step("floe_neighbor_barrier", [this]() -> Result<> {
    if (!program_.neighbors) {
      return Error{ErrorCode::kInvalidArgument, "floe_neighbor_barrier needs floe_set_neighbors before floe_run_task"};
    }
    end_phase_inside_step();
    synchronizer_->enter_neighbor_barrier();
    return wait_until_ready([this] { return synchronizer_->poll_neighbor_barrier(); });
  });
}

void TaskRunner::end_phase() const { task_.client->mapping->get_revocations().end_phase(slot_.load()->phase); }

void TaskRunner::end_phase_inside_step() const {
  if (synchronizer_->does_next_wait_end_phase()) {
    end_phase();
  }
}

Result<> TaskRunner::run_exchange(std::span<const Transfer> sends, std::span<const Transfer> receives) {
  return wait_inside_step("floe_exchange", [&]() -> Result<> {
    FLOE_RETURN_IF_ERROR(synchronizer_->enter_exchange(sends, receives));
    return wait_until_ready([this] { return synchronizer_->poll_exchange(); });
  });
}

Result<> TaskRunner::drain_output(bool must_reach_home) {
  if ((must_reach_home || synchronizer_->is_only_host()) &&
      (has_unread_bytes(STDOUT_FILENO) || has_unread_bytes(STDERR_FILENO) ||
       (must_reach_home && synchronizer_->has_node_read_output()))) {
    record_compute_end();
    FLOE_RETURN_IF_ERROR(
        task_.client->connection->call(wire::DrainOutputRequestT{.token = token_, .must_reach_home = must_reach_home}));
    std::ignore = must_reach_home && synchronizer_->has_node_read_output();
  }
  return Ok{};
}

Duration TaskRunner::read_cpu_clock() const {
  timespec time{};
  ::clock_gettime(cpu_clock_, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void TaskRunner::record_compute_start() {
  if (!std::exchange(is_computing_, true)) {
    synchronizer_->record_compute_start(std::chrono::steady_clock::now(), read_cpu_clock());
  }
}

void TaskRunner::record_compute_end() {
  if (std::exchange(is_computing_, false)) {
    synchronizer_->record_compute_end(std::chrono::steady_clock::now(), read_cpu_clock());
  }
}

}  // namespace floe
