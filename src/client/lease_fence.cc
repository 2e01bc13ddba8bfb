#include "client/lease_fence.h"

#include <absl/strings/numbers.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "base/pages.h"
#include "base/system_error.h"

namespace floe {
namespace {

/// Just above the space. It is never unmapped, so a late signal can always read it.
constexpr uintptr_t kLeaseAddress = kSpaceAddress + kSpaceSize;

constexpr Duration kMinUpdatePeriod = 20ms;
/// The longest that a new thread has no timer.
constexpr Duration kMaxUpdatePeriod = 100ms;
/// A timer that has fired repeats, so it also guards a lease that was renewed just before a stop.
constexpr Duration kRepeatPeriod = 250ms;

const ipc::SharedLease& get_lease() { return *reinterpret_cast<const ipc::SharedLease*>(kLeaseAddress); }

void drop_entries_if_lapsed(int /*signal*/) {
  const int saved_errno = errno;
  if (!get_lease().is_valid()) {
    ::madvise(reinterpret_cast<void*>(kSpaceAddress), kSpaceSize, MADV_DONTNEED);
  }
  errno = saved_errno;
}

}  // namespace

Result<std::unique_ptr<LeaseFence>> LeaseFence::open(const FileDescriptor& lease_file) {
  void* const address = reinterpret_cast<void*>(kLeaseAddress);
  if (::mmap(address, kPageSize, PROT_READ, MAP_SHARED | MAP_FIXED, lease_file.get(), 0) != address) {
    return make_system_error("cannot map the node's lease");
  }
  auto fence = std::make_unique<LeaseFence>();
  FLOE_RETURN_IF_ERROR(fence->add_new_threads());
  fence->update();
  return fence;
}

Duration LeaseFence::update() {
  drop_entries_if_lapsed(0);             // For threads that block the signal.
  static_cast<void>(add_new_threads());  // A shortage of descriptors or timers may pass before the next call.

  // Once the entries are dropped, no signal is needed until a renewed lease can have lapsed.
  const Duration now = ipc::read_lease_clock();
  const Duration lease_expiry = get_lease().get_expiry();
  const Duration expiry = lease_expiry > now ? lease_expiry : now + kRepeatPeriod;
  if (std::exchange(armed_expiry_, expiry) != expiry) {
    for (const auto& [thread_id, timer] : timers_) {
      timer->set(expiry, kRepeatPeriod);
    }
  }
  return std::clamp((expiry - now) / 3, kMinUpdatePeriod, kMaxUpdatePeriod);
}

Result<> LeaseFence::add_new_threads() {
  std::error_code error;
  std::map<pid_t, std::unique_ptr<ipc::ThreadTimer>> timers;
  Result<> result = Ok{};
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; !error && entry != end;
       entry.increment(error)) {
    pid_t thread_id = 0;
    if (!absl::SimpleAtoi(entry->path().filename().string(), &thread_id)) {
      continue;
    }
    if (auto existing = timers_.extract(thread_id)) {
      timers.insert(std::move(existing));
    } else if (auto timer = ipc::ThreadTimer::create(thread_id, SIGRTMAX - 3, drop_entries_if_lapsed)) {
      timers.emplace(thread_id, *std::move(timer));
      armed_expiry_ = {};
    } else if (thread_id == ::gettid()) {
      result = timer.error();
    }
  }
  if (error) {
    timers_.merge(timers);
    return make_error(ErrorCode::kSystem, "cannot list /proc/self/task: {}", error.message());
  }
  timers_ = std::move(timers);
  return result;
}

}  // namespace floe
