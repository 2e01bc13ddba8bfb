#include "linux/process/task_sweeper.h"

#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <random>

#include "base/pointer_array.h"
#include "base/system_error.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

constexpr uint64_t kMarkerSuffixCount = 1'000'000;

/// It repeats the search, because a process may fork before the signal reaches it.
constexpr const char* kScript = R"(
exec >/dev/null 2>&1
cd /
entries=$(cat)
list_matches() {
  echo "$entries" | grep -lzxFf - /proc/[0-9]*/environ
  grep -l "^Max file locks  *$1[0-9]\{6\} " /proc/[0-9]*/limits
}
while [ "$entries" ] && ids=$(list_matches "$1" | cut -d/ -f3) && [ "$ids" ]; do
  kill -KILL $ids
  sleep 0.1
done
rm -f "$2")";

}  // namespace

Result<TaskSweeper> TaskSweeper::spawn(const std::string& exit_marker_path) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error("creating the socket of the task sweeper");
  }
  FileDescriptor socket(descriptors[0]);
  const FileDescriptor standard_input(descriptors[1]);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, standard_input.get(), STDIN_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::random_device entropy;
  const uint64_t marker_prefix =
      std::uniform_int_distribution<uint64_t>(uint64_t{1} << 62, INT64_MAX)(entropy) / kMarkerSuffixCount - 1;
  const std::vector<std::string> arguments{"floe-task-sweeper", "-c", kScript, "sh", std::to_string(marker_prefix),
                                           exit_marker_path};
  const std::vector<std::string> environment{"PATH=/usr/bin:/bin"};
  pid_t process_id = 0;
  const int error_number = ::posix_spawn(&process_id, "/bin/sh", &actions, &attributes,
                                         make_pointer_array(arguments).data(), make_pointer_array(environment).data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("starting /bin/sh as the task sweeper");
  }
  return TaskSweeper(process_id, std::move(socket), marker_prefix);
}

ResourceLimit TaskSweeper::make_marker_limit() {
  return {RLIMIT_LOCKS, marker_prefix_ * kMarkerSuffixCount + marker_count_++ % kMarkerSuffixCount, RLIM_INFINITY};
}

std::optional<uint64_t> TaskSweeper::read_marker(pid_t process_id) const {
  rlimit limit{};
  if (::prlimit(process_id, RLIMIT_LOCKS, nullptr, &limit) != 0 ||
      limit.rlim_cur / kMarkerSuffixCount != marker_prefix_) {
    return std::nullopt;
  }
  return limit.rlim_cur;
}

void TaskSweeper::add_task_token(std::string_view token) const {
  const std::string line = fmt::format("{}={}\n", kTaskTokenVariable, token);
  ::send(socket_.get(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace floe
