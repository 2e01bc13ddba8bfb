#include "linux/mapping/page_table_worker.h"

#include <sched.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>

#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "ipc/lease.h"
#include "ipc/userfault.h"
#include "linux/isolated_thread.h"
#include "linux/wakeup_priority.h"

namespace floe {
namespace {

constexpr Duration kMaxIoctlTimeout = 200ms;
/// A shorter wait costs no budget.
constexpr Duration kMinIoctlTimeout = 5ms;
/// The budget that a wait has used is available again after this multiple of its duration.
constexpr int kRefillFactor = 4;
/// Nothing waits for a background call, so its timeout is long enough for a thread on an overloaded machine.
constexpr Duration kBackgroundIoctlTimeout = 1s;

/// Starting a thread takes about as long as protecting one run of a background call.
constexpr size_t kMinRunCountPerThread = 4;

/// The common layout of uffdio_continue, uffdio_poison and, without the last field, uffdio_writeprotect.
struct IoctlArguments {
  uffdio_range range;
  uint64_t mode = 0;
  int64_t installed_size = 0;
};
static_assert(sizeof(IoctlArguments) == sizeof(uffdio_continue));

thread_local std::atomic<IoctlArguments*> leased_arguments = nullptr;

int get_lease_signal() { return SIGRTMAX - 4; }

// The kernel refuses an empty range.
void cancel_leased_call(int /*signal*/) {
  if (IoctlArguments* arguments = leased_arguments.load()) {
    arguments->range.len = 0;
  }
}

/// Returns a timer that runs `cancel_leased_call` on the calling thread.
Result<std::unique_ptr<ipc::SignalTimer>> create_lease_timer() {
  struct sigaction action {};
  action.sa_handler = cancel_leased_call;
  action.sa_flags = SA_RESTART;
  sigaddset(&action.sa_mask, get_lease_signal());
  if (::sigaction(get_lease_signal(), &action, nullptr) != 0) {
    return make_system_error("cannot handle the signal of the lease timer");
  }
  ::pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
  return ipc::SignalTimer::create(get_lease_signal(), ::gettid());
}

/// The lease timer of this thread is set to `call.lease_expiry`, if there is one.
PageTableWorker::Outcome make_ioctl(int userfault, const PageTableWorker::Call& call, PageRun run) {
  IoctlArguments arguments{.range = ipc::get_address_range(run), .mode = call.mode};
  if (call.lease_expiry) {
    leased_arguments = &arguments;
    if (ipc::read_lease_clock() >= *call.lease_expiry) {
      cancel_leased_call(0);
    }
  }
  const int error_number = ::ioctl(userfault, call.request, &arguments) == 0 ? 0 : errno;
  leased_arguments = nullptr;
  return {error_number, static_cast<uint64_t>(std::max<int64_t>(arguments.installed_size, 0)) / kPageSize};
}

}  // namespace

Duration WaitBudget::get_timeout(TimePoint now) const {
  return std::clamp<Duration>(kMaxIoctlTimeout - (refill_time_ - now) / kRefillFactor, kMinIoctlTimeout,
                              kMaxIoctlTimeout);
}

void WaitBudget::record_wait(TimePoint start_time, TimePoint end_time) {
  if (const Duration duration = end_time - start_time; duration >= kMinIoctlTimeout) {
    refill_time_ = std::min(std::max(refill_time_, start_time) + kRefillFactor * duration,
                            end_time + kRefillFactor * kMaxIoctlTimeout);
  }
}

/// What the event loop shares with the thread, which may outlive the PageTableWorker.
struct PageTableWorker::Channel {
  int userfault = -1;  ///< In the descriptor table of the thread.
  std::promise<std::optional<Error>> start_error;
  std::atomic<uint64_t> ioctl_count = 0;
  std::atomic<bool> is_interrupted = false;
  std::condition_variable changed;
  std::mutex mutex;  ///< Guards the members below.
  std::optional<Call> call;
  std::optional<Outcome> outcome;
  bool is_closed = false;
};

Result<std::unique_ptr<PageTableWorker>> PageTableWorker::start(const FileDescriptor& userfault, WaitBudget& budget) {
  auto worker = std::make_unique<PageTableWorker>(budget);
  worker->channel_->userfault = userfault.get();
  std::future<std::optional<Error>> start_error = worker->channel_->start_error.get_future();
  try {
    const SignalBlocker blocker;  // The new thread inherits the mask.
    worker->thread_ = std::thread([channel = worker->channel_] { serve_calls(*channel); });
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kSystem, "the node cannot start a thread for the client: {}", error.what());
  }
  if (std::optional<Error> error = start_error.get()) {
    return *std::move(error);
  }
  return worker;
}

PageTableWorker::PageTableWorker(WaitBudget& budget) : budget_(budget), channel_(std::make_shared<Channel>()) {}

PageTableWorker::~PageTableWorker() {
  if (thread_.joinable()) {
    thread_.detach();
  }
  const std::scoped_lock lock(channel_->mutex);
  channel_->is_interrupted = true;
  channel_->is_closed = true;
  channel_->changed.notify_all();
}

std::optional<PageTableWorker::Outcome> PageTableWorker::run_call(const Call& call) {
  // The thread takes the core that the caller is about to leave. Waking an idle one costs more than most calls.
  if (const int core = ::sched_getcpu(); std::exchange(core_, core) != core) {
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    ::pthread_setaffinity_np(thread_.native_handle(), sizeof(cores), &cores);
  }
  submit_call(call);
  return wait_for_outcome();
}

void PageTableWorker::start_call(const Call& call) {
  if (cpu_set_t cores{}; std::exchange(core_, -1) != -1 && ::sched_getaffinity(0, sizeof(cores), &cores) == 0) {
    ::pthread_setaffinity_np(thread_.native_handle(), sizeof(cores), &cores);
  }
  progress_time_ = std::chrono::steady_clock::now();
  submit_call(call);
}

std::optional<PageTableWorker::Outcome> PageTableWorker::interrupt_call() {
  channel_->is_interrupted = true;
  return wait_for_outcome();
}

void PageTableWorker::submit_call(const Call& call) {
  FLOE_CHECK(!is_blocked_, "the previous call is still in progress");
  std::unique_lock lock(channel_->mutex);
  channel_->is_interrupted = false;
  channel_->call = call;
  lock.unlock();
  channel_->changed.notify_all();
}

std::optional<PageTableWorker::Outcome> PageTableWorker::wait_for_outcome() {
  std::unique_lock lock(channel_->mutex);
  const TimePoint start_time = std::chrono::steady_clock::now();
  is_blocked_ = !channel_->changed.wait_for(lock, budget_.get_timeout(start_time),
                                            [this] { return channel_->outcome.has_value(); });
  budget_.record_wait(start_time, std::chrono::steady_clock::now());
  return std::exchange(channel_->outcome, std::nullopt);
}

std::optional<PageTableWorker::Outcome> PageTableWorker::take_late_outcome() {
  const std::scoped_lock lock(channel_->mutex);
  const TimePoint now = std::chrono::steady_clock::now();
  if (const uint64_t count = channel_->ioctl_count; std::exchange(seen_ioctl_count_, count) != count) {
    progress_time_ = now;
  }
  is_blocked_ = !channel_->outcome && (is_blocked_ || now - progress_time_ > kBackgroundIoctlTimeout);
  return std::exchange(channel_->outcome, std::nullopt);
}

PageTableWorker::Outcome PageTableWorker::execute_call(Channel& channel, const Call& call) {
  const auto execute_ioctl = [&](PageRun run) {
    const Outcome outcome = make_ioctl(channel.userfault, call, run);
    ++channel.ioctl_count;
    return outcome;
  };
  if (call.request != UFFDIO_WRITEPROTECT) {
    Outcome outcome;
    const auto keep_first_failure = [&outcome](Outcome next) { outcome = outcome.error_number == 0 ? next : outcome; };
    for (const PageRun run : call.unprotected_runs) {
      keep_first_failure(make_ioctl(channel.userfault, {.request = UFFDIO_WRITEPROTECT}, run));
    }
    for (const PageRun run : call.runs) {
      keep_first_failure(execute_ioctl(run));
    }
    return outcome;
  }
  // ESRCH: no thread of the client remains. ENOENT: the client has replaced its mapping of a page. ENOMEM: a page has
  // no page table, and none can be allocated. Such a page has no entry to protect, but the kernel skips the pages after
  // it.
  const auto change_protection = [&](PageRun run) {
    const int error_number = execute_ioctl(run).error_number;
    const bool has_skipped_pages = error_number == ENOENT || error_number == ENOMEM;
    FLOE_CHECK(error_number == 0 || error_number == ESRCH || has_skipped_pages,
               "UFFDIO_WRITEPROTECT failed with errno {}", error_number);
    return !has_skipped_pages;
  };
  // Each run that is taken is completed, so the processed runs are a prefix.
  std::atomic<size_t> next_index = 0;
  const auto protect_runs = [&] {
    while (next_index == 0 || !channel.is_interrupted) {
      const size_t index = next_index++;
      if (index >= call.runs.size()) {
        return;
      }
      if (const PageRun run = call.runs[index]; !change_protection(run) && run.count > 1) {
        for (const PageIndex page : run.get_pages()) {
          change_protection({page, 1});
        }
      }
    }
  };
  // They inherit this thread's descriptor table and name.
  std::vector<std::jthread> helpers;
  try {
    while (helpers.size() + 1 < std::min(call.thread_count, call.runs.size() / kMinRunCountPerThread)) {
      helpers.emplace_back(protect_runs);
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads are only slower.
  }
  protect_runs();
  helpers.clear();
  return {.run_count = std::min<size_t>(next_index, call.runs.size())};
}

void PageTableWorker::serve_calls(Channel& channel) {
  if (const Result<> isolation = isolate_thread(kPageTableThreadName, channel.userfault); !isolation) {
    return channel.start_error.set_value(isolation.error());
  }
  const WakeupPriority priority;
  const Result<std::unique_ptr<ipc::SignalTimer>> timer = create_lease_timer();
  if (!timer) {
    return channel.start_error.set_value(timer.error());
  }
  channel.start_error.set_value(std::nullopt);
  for (std::optional<Duration> armed_expiry;;) {
    std::unique_lock lock(channel.mutex);
    channel.changed.wait(lock, [&] { return channel.call || channel.is_closed; });
    const std::optional<Call> call = std::exchange(channel.call, std::nullopt);
    if (!call) {
      return;
    }
    lock.unlock();
    if (call->lease_expiry && std::exchange(armed_expiry, call->lease_expiry) != call->lease_expiry) {
      (*timer)->set(*call->lease_expiry, 0s);
    }
    const Outcome outcome = execute_call(channel, *call);
    lock.lock();
    channel.outcome = outcome;
    lock.unlock();
    channel.changed.notify_all();
  }
}

}  // namespace floe
