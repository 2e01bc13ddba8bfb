#include "linux/network/task_socket_registry.h"

namespace floe {
namespace {

/// Longer than the acceptor's delay between two calls of `open_socket`.
constexpr Duration kAcceptedSocketLifetime = 30s;

}  // namespace

Result<std::shared_ptr<TaskSocket>> TaskSocketRegistry::add_socket(EstablishedConnection established) {
  const auto entry = std::make_shared<Entry>();
  FLOE_RETURN_IF_ERROR(established.connection->export_secret(entry->secret));
  entry->socket = FileDescriptor(established.connection->get_socket().release());
  std::erase_if(entries_, [](const auto& other) { return other.second.expired(); });
  entries_[established.task_socket_id] = entry;
  return std::shared_ptr<TaskSocket>(entry);
}

Result<FileDescriptor> TaskSocketRegistry::take_socket(uint64_t socket_id) {
  const auto found = entries_.extract(socket_id);
  const std::shared_ptr<Entry> entry = found ? found.mapped().lock() : nullptr;
  if (!entry) {
    return make_error(ErrorCode::kNotFound, "the node has no task socket {}", socket_id);
  }
  return std::move(entry->socket);
}

Future<std::shared_ptr<TaskSocket>> TaskSocketOpener::open_socket(NodeId peer, std::string address,
                                                                  uint64_t socket_id) {
  if (context_.self < peer) {
    const auto completion = std::make_shared<Promise<EstablishedConnection>>();
    const auto handshake = std::make_shared<LinkHandshake>(
        context_, [completion](Result<EstablishedConnection> result) { completion->set(std::move(result)); });
    handshake->dial_task_socket(peer, address, socket_id);
    EstablishedConnection established = co_await completion->get_future();
    co_return asio::use_service<TaskSocketRegistry>(context_.loop.get_context()).add_socket(std::move(established));
  }
  const Key key(peer, socket_id);
  if (!accepted_sockets_.contains(key)) {
    Future<> arrival = with_timeout(context_.loop, (waiters_[key] = Promise<>()).get_future(), kAcceptedSocketLifetime);
    co_await arrival.as_result();
    waiters_.erase(key);
  }
  if (auto accepted = accepted_sockets_.extract(key)) {
    co_return std::move(accepted.mapped());
  }
  co_return make_error(ErrorCode::kTimeout, "node {} has not dialed task socket {}", peer, socket_id);
}

Future<> TaskSocketOpener::add_accepted(EstablishedConnection established) {
  const Key key(established.peer, established.task_socket_id);
  auto& registry = asio::use_service<TaskSocketRegistry>(context_.loop.get_context());
  std::shared_ptr<TaskSocket> added = co_await registry.add_socket(std::move(established));
  const std::weak_ptr<TaskSocket> socket = accepted_sockets_[key] = std::move(added);
  if (auto waiter = waiters_.extract(key)) {
    waiter.mapped().set(Ok{});
  }
  co_await sleep_for(context_.loop, kAcceptedSocketLifetime);
  if (const auto found = accepted_sockets_.find(key);
      found != accepted_sockets_.end() && found->second == socket.lock()) {
    accepted_sockets_.erase(found);
  }
  co_return Ok{};
}

}  // namespace floe
