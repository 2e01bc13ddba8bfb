#include "mpi/pmi_relay.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace floe::mpi {
namespace {

/// In versions 1 and 2 of the protocol.
constexpr std::string_view kAbortCommand = "cmd=abort";

/// Copies what `source` has ready, and appends it to `text`. Returns false at the end of `source`.
bool copy_ready_bytes(int source, int destination, std::string& text) {
  std::array<char, 4096> buffer{};
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(source, buffer.data(), buffer.size(), MSG_DONTWAIT));
    if (size <= 0) {
      return size < 0 && errno == EAGAIN;
    }
    text.append(buffer.data(), size);
    for (ssize_t offset = 0, count = 0; offset < size && count >= 0; offset += count) {
      count = TEMP_FAILURE_RETRY(::send(destination, &buffer[offset], size - offset, MSG_NOSIGNAL));
    }
  }
}

}  // namespace

PmiRelay::PmiRelay(FileDescriptor rank_socket, FileDescriptor launcher_socket)
    : rank_socket_(std::move(rank_socket)),
      launcher_socket_(std::move(launcher_socket)),
      thread_([this] { run_relay(); }) {}

PmiRelay::~PmiRelay() {
  ::shutdown(launcher_socket_.get(), SHUT_RDWR);
  ::shutdown(rank_socket_.get(), SHUT_RDWR);
  thread_.join();
}

bool PmiRelay::has_rank_aborted() {
  forward_commands();
  const std::scoped_lock lock(mutex_);
  return has_aborted_;
}

bool PmiRelay::forward_commands() {
  const std::scoped_lock lock(mutex_);
  const bool is_open = copy_ready_bytes(rank_socket_.get(), launcher_socket_.get(), tail_);
  has_aborted_ |= tail_.find(kAbortCommand) != std::string::npos;
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kAbortCommand.size()));
  return is_open;
}

void PmiRelay::run_relay() {
  std::array sockets{pollfd{.fd = rank_socket_.get(), .events = POLLIN},
                     pollfd{.fd = launcher_socket_.get(), .events = POLLIN}};
  std::string replies;
  do {
    ::poll(sockets.data(), sockets.size(), -1);
    replies.clear();
  } while (forward_commands() && copy_ready_bytes(launcher_socket_.get(), rank_socket_.get(), replies));
  ::shutdown(rank_socket_.get(), SHUT_WR);
}

}  // namespace floe::mpi
