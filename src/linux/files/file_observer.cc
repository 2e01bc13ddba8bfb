#include "linux/files/file_observer.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <future>
#include <thread>

#include "base/memory_shortage.h"
#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "linux/disk/file_system_sync.h"
#include "linux/isolated_thread.h"

namespace floe {
namespace {

constexpr Duration kLeasePollInterval = 10ms;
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
  } else if (result.byte_count > 0) {
    response = {.id = notification.id, .val = static_cast<int64_t>(result.byte_count)};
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

void serve_calls(int listener, const ipc::SharedLease& lease, FileCallHandler& handler) {
  ::ioctl(listener, kSetListenerFlags, kSynchronousWakeUp);
  for (pollfd request{.fd = listener, .events = POLLIN}; (request.revents & (POLLHUP | POLLNVAL)) == 0;) {
    seccomp_notif notification{};
    if (::poll(&request, 1, kWritebackDelay / 1ms) == 0) {
      handler.start_log_writeback();
      ::poll(&request, 1, -1);
    }
    if ((request.revents & POLLIN) == 0 || ::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &notification) != 0 ||
        !wait_for_lease(listener, notification, lease)) {
      continue;
    }
    const FileCall call = decode_file_call(notification);
    const CallResult result = handler.handle_call(call);
    if (wait_for_lease(listener, notification, lease)) {
      answer_call(listener, notification, call, result);
    }
  }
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
  process_id_ = process_id;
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
      serve_calls(listener.get(), *mapping, handler);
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
  OpenFiles files{.is_restart_destructive = state_->has_destructive_start};
  const std::scoped_lock lock(state_->mutex);
  files.start_change_count = state_->start_change_count;
  files.created_paths.assign(state_->untested_paths.begin(), state_->untested_paths.end());
  for (const auto& [path, link] : list_writable_files({process_id_})) {
    struct statx status {};
    if (is_job_file(path) &&
        ::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) == 0 &&
        S_ISREG(status.stx_mode)) {
      const auto known = state_->path_by_inode.find(status.stx_ino);
      const std::string& name =
          known != state_->path_by_inode.end() && known->second.ends_with(path) ? known->second : path;
      state_->written_files->add_path(path, true);
      if (state_->step_truncated_paths.erase(path) > 0) {
        state_->events.push_back({FileEventKind::kContinuable, path});
        state_->has_events = true;
      }
      const bool is_recreated = state_->recreated_paths.contains(path);
      files.is_restart_destructive |= is_recreated || !state_->continuable_paths.contains(name);
      files.needs_trial |=
          state_->untested_paths.contains(path) || (is_first_process_ && state_->zlib_paths.contains(path));
      if (std::ranges::count(flushed_paths, path) > 0) {
        files.flushed_paths.push_back(name);
        continue;
      }
      files.paths.push_back(name);
      files.are_all_recreated = is_recreated && (files.are_all_recreated || files.paths.size() == 1);
      files.may_have_buffers |= !is_recreated && may_buffer_records(path, link);
    }
  }
  // A mapping outlasts its descriptor, and may outlast its thread.
  std::erase_if(state_->mapper_by_path, [this](const auto& entry) {
    return !has_mapping(fmt::format("/proc/{}", entry.second), entry.first) &&
           !has_mapping(fmt::format("/proc/{}", process_id_), entry.first);
  });
  for (const auto& [path, thread_id] : state_->mapper_by_path) {
    files.paths.push_back(path);
    files.is_restart_destructive |= state_->recreated_paths.contains(path) || !state_->continuable_paths.contains(path);
    files.needs_trial |= state_->untested_paths.contains(path);
  }
  // A wrapper script continues once the program has exited.
  files.needs_trial |=
      is_first_process_ && !files.paths.empty() && !has_mapping(fmt::format("/proc/{}", process_id_), "/libfloe.so");
  std::erase_if(state_->output_opener_ids, [](pid_t thread_id) { return !has_second_output_stream(thread_id); });
  if (!state_->output_opener_ids.empty()) {
    files.paths.emplace_back("/dev/stdout");
  }
  return files;
}

}  // namespace floe
