#include "client/yield_watcher.h"

#include <cstdlib>

#include "base/signal_blocker.h"
#include "wire/task_protocol.h"

namespace floe {

void YieldWatcher::stop_watching() {
  const std::lock_guard lock(mutex_);
  is_started_ = true;
  if (thread_.joinable()) {
    connection_->shut_down();
    thread_.join();
  }
  connection_.reset();
  should_yield_ = false;
}

void YieldWatcher::start_watching() {
  const std::lock_guard lock(mutex_);
  const char* socket_path = std::getenv("FLOE_SOCKET");
  if (is_started_.exchange(true) || socket_path == nullptr) {
    return;
  }
  if (Result<std::unique_ptr<NodeConnection>> connection = NodeConnection::open(socket_path)) {
    connection_ = *std::move(connection);
    const SignalBlocker signal_blocker;  // The new thread inherits the mask.
    thread_ = std::thread([this] { poll_flag(); });
  }
}

void YieldWatcher::poll_flag() {
  while (const auto reply = connection_->call<wire::YieldFlagT>(
             wire::WatchYieldRequestT{.token = token_, .should_yield = should_yield_})) {
    should_yield_ = reply->should_yield;
  }
}

}  // namespace floe
