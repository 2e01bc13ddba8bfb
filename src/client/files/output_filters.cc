#include "client/files/output_filters.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <sstream>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

constexpr int kFilterExitTimeoutMs = 1000;
constexpr std::string_view kBypassNotice =
    "floe: the shutdown has ended a filter of this task's output, so that filter's files lack the following lines\n";

/// A write end of one of the node's pipes. It stays open, since the node stops reading a pipe that has no writer.
struct NodePipe {
  int descriptor = -1;
  ino_t inode = 0;
};

struct OutputStream {
  int descriptor;
  const char* path;
  NodePipe node_pipe;
};

std::array output_streams{OutputStream{STDOUT_FILENO, "/proc/self/fd/1"},
                          OutputStream{STDERR_FILENO, "/proc/self/fd/2"}};
/// Those of the node's pipes for stdout and stderr.
std::array<ino_t, 2> node_inodes{};
/// The node's pipe for stderr, if either stream has a filter.
NodePipe notice_pipe;

/// Returns 0 unless `descriptor` is a pipe.
ino_t get_pipe_inode(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISFIFO(status.st_mode) ? status.st_ino : 0;
}

bool is_filtered(const OutputStream& stream) {
  const ino_t inode = get_pipe_inode(stream.descriptor);
  return inode != 0 && inode != node_inodes[0] && inode != node_inodes[1];
}

// The node reuses the descriptor in `path` after the task's end. O_PATH does not open the other file.
// The node observes the second open, from which it learns that a filter may hold output.
void open_node_pipe(const std::string& path, ino_t inode, NodePipe& node_pipe) {
  const FileDescriptor pipe(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (node_pipe.descriptor < 0 && get_pipe_inode(pipe.get()) == inode) {
    node_pipe = {::open(fmt::format("/proc/self/fd/{}", pipe.get()).c_str(), O_WRONLY | O_CLOEXEC), inode};
  }
}

/// The program may have closed the descriptor.
bool is_open(const NodePipe& pipe) { return pipe.descriptor >= 0 && get_pipe_inode(pipe.descriptor) == pipe.inode; }

}  // namespace

void open_node_output_pipes() {
  const char* variable = std::getenv(kOutputPipesVariable);
  std::istringstream fields(variable != nullptr ? variable : "");
  std::array<std::string, 2> paths;
  if (!(fields >> paths[0] >> node_inodes[0] >> paths[1] >> node_inodes[1])) {
    return;
  }
  for (OutputStream& stream : output_streams) {
    // After `2>&1`, both streams go to stdout.
    const size_t index = get_pipe_inode(stream.descriptor) == get_pipe_inode(STDOUT_FILENO) ? 0 : 1;
    if (is_filtered(stream)) {
      open_node_pipe(paths[index], node_inodes[index], stream.node_pipe);
      open_node_pipe(paths[1], node_inodes[1], notice_pipe);
    }
  }
}

ino_t find_filter_pipe(const char* path) {
  struct stat status {};
  return ::stat(path, &status) == 0 && S_ISFIFO(status.st_mode) && std::ranges::count(node_inodes, status.st_ino) == 0
             ? status.st_ino
             : 0;
}

bool is_node_output_pipe(int descriptor) {
  return descriptor == notice_pipe.descriptor || descriptor == output_streams[0].node_pipe.descriptor ||
         descriptor == output_streams[1].node_pipe.descriptor;
}

void bypass_exited_output_filters() {
  for (const OutputStream& stream : output_streams) {
    pollfd request{.fd = stream.descriptor};
    if (!is_filtered(stream) || !is_open(stream.node_pipe) ||
        TEMP_FAILURE_RETRY(::poll(&request, 1, kFilterExitTimeoutMs)) != 1) {
      continue;
    }
    if (is_open(notice_pipe)) {
      TEMP_FAILURE_RETRY(::write(notice_pipe.descriptor, kBypassNotice.data(), kBypassNotice.size()));
      ::close(std::exchange(notice_pipe.descriptor, -1));
    }
    const FileDescriptor read_end(::open(stream.path, O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    std::array<char, PIPE_BUF> bytes{};
    for (ssize_t byte_count = 0; (byte_count = ::read(read_end.get(), bytes.data(), bytes.size())) > 0;) {
      TEMP_FAILURE_RETRY(::write(stream.node_pipe.descriptor, bytes.data(), byte_count));
    }
    ::dup2(stream.node_pipe.descriptor, stream.descriptor);
  }
}

}  // namespace floe
