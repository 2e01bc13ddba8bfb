#include "linux/files/file_observer.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <deque>
#include <fstream>
#include <future>
#include <thread>

#include "base/memory_shortage.h"
#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "linux/disk/file_system_sync.h"
#include "linux/files/shared_mappings.h"
#include "linux/isolated_thread.h"

namespace floe {
namespace {

constexpr Duration kLeasePollInterval = 10ms;
constexpr std::string_view kFuseDevicePath = "/dev/fuse";
/// The first attempts of a call may fail because another task has just replaced the file.
constexpr int kQuickAttemptCount = 5;
constexpr Duration kRefusedCallRetryInterval = 1s;
/// The undo log is written back once the task has made no call for this long.
constexpr Duration kWritebackDelay = 5ms;
/// SECCOMP_IOCTL_NOTIF_SET_FLAGS and SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP of Linux 6.6: the caller and the observer hand
/// one core to each other.
constexpr unsigned long kSetListenerFlags = SECCOMP_IOW(4, __u64);
constexpr unsigned long kSynchronousWakeUp = 1;

/// A mapping of the lease that, unlike the node's, lasts as long as its thread.
using LeaseMapping = std::shared_ptr<const ipc::SharedLease>;

LeaseMapping map_lease(const MappingLease& lease) {
  void* const address = ::mmap(nullptr, sizeof(ipc::SharedLease), PROT_READ, MAP_SHARED, lease.get_file().get(), 0);
  return address == MAP_FAILED
             ? nullptr
             : LeaseMapping(static_cast<const ipc::SharedLease*>(address),
                            [address](const void* /*lease*/) { ::munmap(address, sizeof(ipc::SharedLease)); });
}

/// Returns false if the caller has been killed.
bool wait_for_lease(int listener, const seccomp_notif& notification, const ipc::SharedLease& lease) {
  while (!lease.is_valid()) {
    if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &notification.id) != 0) {
      return false;
    }
    std::this_thread::sleep_for(kLeasePollInterval);
  }
  return true;
}

void answer_call(int listener, const seccomp_notif& notification, const FileCall& call, const CallResult& result) {
  seccomp_notif_resp response{.id = notification.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  if (result.error_number != 0) {
    response = {.id = notification.id, .error = -result.error_number};
  } else if (result.value) {
    response = {.id = notification.id, .val = static_cast<int64_t>(*result.value)};
  } else if (result.descriptor) {
    const seccomp_notif_addfd request{.id = notification.id,
                                      .flags = SECCOMP_ADDFD_FLAG_SEND,
                                      .srcfd = static_cast<uint32_t>(result.descriptor.get()),
                                      .newfd_flags = static_cast<uint32_t>(call.flags & O_CLOEXEC)};
    if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &request) >= 0) {
      return;
    }
    response = {.id = notification.id, .error = -errno};
  }
  ::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

/// A call whose bytes cannot be kept waits, until they can or its caller is killed. Returns whether the call opens the
/// device of FUSE.
bool serve_call(int listener, const seccomp_notif& notification, const ipc::SharedLease& lease,
                FileCallHandler& handler, TaskFileState& state) {
  for (int attempt_count = 1; wait_for_lease(listener, notification, lease); ++attempt_count) {
    const FileCall call = decode_file_call(notification);
    const Result<CallResult> result = handler.handle_call(call);
    if (result) {
      if (wait_for_lease(listener, notification, lease)) {
        answer_call(listener, notification, call, *result);
      }
      return call.kind == FileCall::Kind::kOpen && call.path.name == kFuseDevicePath;
    }
    if (attempt_count == kQuickAttemptCount) {
      state.add_event(FileEventKind::kCallRefused, result.error().message);
    }
    std::this_thread::sleep_for(attempt_count < kQuickAttemptCount ? kLeasePollInterval : kRefusedCallRetryInterval);
    if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &notification.id) != 0) {
      break;
    }
  }
  return false;
}

/// Returns nothing once the task has no process. Calls `on_idle` when no call has come for kWritebackDelay.
std::optional<seccomp_notif> receive_call(int listener, const std::function<void()>& on_idle) {
  for (pollfd request{.fd = listener, .events = POLLIN}; (request.revents & (POLLHUP | POLLNVAL)) == 0;) {
    if (::poll(&request, 1, kWritebackDelay / 1ms) == 0) {
      on_idle();
      ::poll(&request, 1, -1);
    }
    if (seccomp_notif notification{};
        (request.revents & POLLIN) != 0 && ::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &notification) == 0) {
      return notification;
    }
  }
  return std::nullopt;
}

bool is_fuse_server(pid_t thread_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       !error && entry != end; entry.increment(error)) {
    if (std::error_code ignored; std::filesystem::read_symlink(entry->path(), ignored) == kFuseDevicePath) {
      return true;
    }
  }
  return false;
}

/// The handler may wait for a FUSE server of the task itself, so a second thread receives the calls and lets those of
/// the server continue. The changes to the server's files are logged where the task makes them, on the mount.
void serve_calls_beside_fuse(int listener, const ipc::SharedLease& lease, FileCallHandler& handler,
                             TaskFileState& state) {
  std::mutex mutex;
  std::condition_variable queued;
  std::deque<std::optional<seccomp_notif>> notifications;
  std::thread receiver = create_thread([&] {
    for (bool has_ended = false; !has_ended;) {
      const std::optional<seccomp_notif> notification = receive_call(listener, [] {});
      has_ended = !notification;
      if (has_ended || !is_fuse_server(static_cast<pid_t>(notification->pid))) {
        const std::scoped_lock lock(mutex);
        notifications.push_back(notification);
        queued.notify_one();
      } else if (wait_for_lease(listener, *notification, lease)) {
        answer_call(listener, *notification, {}, {});
      }
    }
  });
  while (true) {
    std::unique_lock lock(mutex);
    if (!queued.wait_for(lock, kWritebackDelay, [&] { return !notifications.empty(); })) {
      lock.unlock();
      handler.start_log_writeback();
      lock.lock();
      queued.wait(lock, [&] { return !notifications.empty(); });
    }
    const std::optional<seccomp_notif> notification = notifications.front();
    notifications.pop_front();
    lock.unlock();
    if (!notification) {
      return receiver.join();
    }
    serve_call(listener, *notification, lease, handler, state);
  }
}

void serve_calls(int listener, const ipc::SharedLease& lease, FileCallHandler& handler, TaskFileState& state) {
  ::ioctl(listener, kSetListenerFlags, kSynchronousWakeUp);
  const std::function<void()> start_writeback = [&] { handler.start_log_writeback(); };
  while (const std::optional<seccomp_notif> notification = receive_call(listener, start_writeback)) {
    if (serve_call(listener, *notification, lease, handler, state)) {
      return serve_calls_beside_fuse(listener, lease, handler, state);
    }
  }
}

/// Whether the descriptor `link`, as /proc/ID/fd/NUMBER, belongs to a program that compresses its stdin.
bool is_compressor_output(const std::filesystem::path& link) {
  constexpr auto kCompressors = std::to_array<std::string_view>({"gzip", "pigz", "bzip2", "pbzip2", "xz", "zstd"});
  std::string name;
  std::ifstream(link.parent_path().parent_path() / "comm") >> name;
  return std::ranges::count(kCompressors, name) > 0;
}

/// Whether the descriptor `link` belongs to a program without libfloe that is running or is inside an observed call. It
/// may be about to close the file.
bool is_held_by_busy_child(const std::filesystem::path& link) {
  const std::filesystem::path directory = link.parent_path().parent_path();
  std::error_code error;
  std::string status;
  std::string wait_channel;
  std::getline(std::ifstream(directory / "stat"), status);
  std::ifstream(directory / "wchan") >> wait_channel;
  const bool is_asleep = status.find(") S ") != std::string::npos && wait_channel != "0" &&
                         wait_channel.find("seccomp") == std::string::npos &&
                         std::filesystem::is_regular_file(link, error);
  return !is_asleep && !has_mapping(directory, "/libfloe");
}

/// Whether the thread has a second descriptor of its stdout or stderr.
bool has_second_output_stream(pid_t thread_id) {
  const std::filesystem::path directory = fmt::format("/proc/{}/fd", thread_id);
  std::error_code error;
  std::error_code ignored;
  const std::array outputs{std::filesystem::read_symlink(directory / "1", ignored),
                           std::filesystem::read_symlink(directory / "2", ignored)};
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::filesystem::path target = std::filesystem::read_symlink(entry->path(), ignored);
    if (std::stoi(entry->path().filename()) > STDERR_FILENO && std::ranges::count(outputs, target) > 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<std::unique_ptr<FileObserver>> FileObserver::create(const TaskCommand& command,
                                                           std::shared_ptr<WrittenFiles> written_files) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("creating the sockets for a task's seccomp listener");
  }
  std::unique_ptr<FileObserver> observer(new FileObserver(command));
  observer->child_socket_.reset(sockets[0]);
  observer->node_socket_.reset(sockets[1]);
  observer->state_->written_files = std::move(written_files);
  observer->set_file_version(command.files.version);
  return observer;
}

std::function<void()> FileObserver::get_child_setup() const {
  return [filter = CallFilter(), socket = child_socket_.get(), may_disable_setuid = !command_.files.allows_setuid] {
    filter.install_filter(socket, may_disable_setuid);
  };
}

void FileObserver::start_observing(pid_t process_id, const MappingLease& lease, std::filesystem::path undo_directory) {
  state_->process_id = process_id;
  child_socket_.reset();
  const FileDescriptor socket = std::move(node_socket_);
  // After vfork, the child has sent its listener or closed its socket. ThreadSanitizer uses fork, and then this waits.
  if (char byte = 0; TEMP_FAILURE_RETRY(::recv(socket.get(), &byte, 1, MSG_PEEK)) != 1) {
    state_->add_event(FileEventKind::kOpened);
    state_->add_event(FileEventKind::kUnlogged);
    return;
  }
  // The thread opens files on servers that may hang, so it takes a descriptor table of its own. If it fails to start
  // serving, the listener closes, and the task's calls fail with ENOSYS.
  const auto isolation = std::make_shared<std::promise<void>>();
  const SignalBlocker signal_blocker;
  create_thread([isolation, socket = socket.get(), mapping = map_lease(lease), state = state_,
                 command = std::move(command_), undo_directory = std::move(undo_directory)] {
    const bool is_isolated = static_cast<bool>(isolate_thread(kFileObserverThreadName, socket));
    // Before the node closes its `socket`, since ThreadSanitizer assumes one descriptor table for all threads.
    const FileDescriptor listener = is_isolated ? receive_listener(socket) : FileDescriptor();
    isolation->set_value();
    if (is_isolated && mapping) {
      FileCallHandler handler(command, undo_directory, *state);
      serve_calls(listener.get(), *mapping, handler, *state);
    }
  }).detach();
  isolation->get_future().wait();
}

void FileObserver::set_step_reader(std::function<uint64_t()> read_step_index) {
  const std::scoped_lock lock(state_->mutex);
  state_->step_reader = std::move(read_step_index);
}

std::vector<FileEvent> FileObserver::take_events() {
  if (!state_->has_events) {
    return {};
  }
  const std::scoped_lock lock(state_->mutex);
  state_->has_events = false;
  return std::exchange(state_->events, {});
}

OpenFiles FileObserver::list_open_files(const std::vector<std::string>& flushed_paths) const {
  OpenFiles files{.is_restart_destructive = state_->has_own_files};
  const std::scoped_lock lock(state_->mutex);
  for (SharedMapping& mapping : update_shared_mappings(state_->mapper_by_inode, state_->process_id)) {
    if (is_job_file(mapping.path, working_directory_)) {
      files.mapped_paths.push_back(std::move(mapping.path));
    }
  }
  for (const auto& [path, link] : list_writable_files({state_->process_id})) {
    struct statx status {};
    if (is_job_file(path, working_directory_) &&
        ::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) == 0 &&
        S_ISREG(status.stx_mode)) {
      const auto known = state_->path_by_inode.find(status.stx_ino);
      const std::string& name =
          known != state_->path_by_inode.end() && known->second.ends_with(path) ? known->second : path;
      state_->written_files->add_path(path, true);
      if (state_->step_truncated_paths.contains(path) && !is_held_by_busy_child(link)) {
        state_->step_truncated_paths.erase(path);
        state_->events.push_back({FileEventKind::kContinuable, path});
        state_->has_events = true;
      }
      files.is_restart_destructive |= state_->has_filtered_start_text;
      if (std::ranges::count(files.mapped_paths, path) > 0) {
        continue;
      }
      if (std::ranges::count(flushed_paths, path) > 0) {
        files.flushed_paths.push_back(name);
        continue;
      }
      files.paths.push_back(name);
      files.is_restart_destructive |= !is_compressor_output(link);
      const bool is_new = state_->created_paths.contains(path) && state_->step_reader &&
                          state_->step_reader() == state_->creation_step_index;
      files.may_have_buffers |= !is_new && may_buffer_records(path, link);
    }
  }
  std::erase_if(state_->output_opener_ids, [](pid_t thread_id) { return !has_second_output_stream(thread_id); });
  if (!state_->output_opener_ids.empty() && std::ranges::count(flushed_paths, "/dev/stdout") == 0) {
    files.paths.emplace_back("/dev/stdout");
  }
  return files;
}

}  // namespace floe
