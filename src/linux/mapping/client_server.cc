#include "linux/mapping/client_server.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/descriptor_limit.h"
#include "base/system_error.h"
#include "ipc/unix_socket.h"
#include "linux/mapping/client_session.h"

namespace floe {
namespace {

/// The delay after a failed accept, as when the node has no free descriptor.
constexpr Duration kAcceptRetryDelay = 500ms;

bool is_same_account(int socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == ::geteuid();
}

}  // namespace

Result<std::unique_ptr<ClientServer>> ClientServer::open(EventLoop& loop, const std::string& socket_path,
                                                         UserfaultMapping& mapping, RequestHandler request_handler,
                                                         CloseHandler close_handler) {
  Result<FileDescriptor> listener = ipc::listen_on_unix_socket(socket_path);
  FLOE_RETURN_IF_ERROR(listener);
  FLOE_RETURN_IF_ERROR(mapping.get_client_lock().acquire_lock(socket_path));
  return std::make_unique<ClientServer>(loop, *std::move(listener), mapping, std::move(request_handler),
                                        std::move(close_handler));
}

ClientServer::ClientServer(EventLoop& loop, FileDescriptor listener, UserfaultMapping& mapping,
                           RequestHandler request_handler, CloseHandler close_handler)
    : loop_(loop),
      listener_(loop.get_context(), listener.release()),
      mapping_(mapping),
      request_handler_(std::move(request_handler)),
      close_handler_(std::move(close_handler)) {
  mapping_.set_reset_handler(guard([this](const std::optional<Error>& error) {
    for (const auto& [client, session] : sessions_) {
      session->end_generation(error);
    }
  }));
  mapping_.set_disconnect_handler(guard([this](ClientId client, const Error& error) {
    if (const auto session = sessions_.find(client); session != sessions_.end()) {
      session->second->end_generation(error);
    }
  }));
  mapping_.set_hangup_predicate([this](ClientId client) {
    const auto session = sessions_.find(client);
    return session == sessions_.end() || session->second->is_hung_up();
  });
  wait_for_connection();
}

ClientServer::~ClientServer() {
  mapping_.set_hangup_predicate(nullptr);
  for (const auto& [client, session] : sessions_) {
    mapping_.remove_client(client).detach();
  }
}

void ClientServer::wait_for_connection() {
  listener_.async_wait(asio::posix::descriptor_base::wait_read,
                       guard([this](std::error_code /*error*/) { accept_connection(); }));
}

void ClientServer::accept_connection() {
  FileDescriptor socket(::accept4(listener_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket && errno != EAGAIN) {
    spdlog::warn("{}", make_system_error("cannot accept a client").message);
    loop_.schedule(kAcceptRetryDelay, guard([this] { wait_for_connection(); }));
    return;
  }
  if (const Result<> reserve = check_descriptor_reserve(socket.get(), DescriptorUse::kConnection); !reserve) {
    spdlog::warn("refused a client: {}", reserve.error().message);
    loop_.schedule(kAcceptRetryDelay, guard([this] { wait_for_connection(); }));
    return;
  }
  if (socket && is_same_account(socket.get())) {
    const ClientId client{++connection_count_};
    sessions_[client] = std::make_unique<ClientSession>(loop_, client, std::move(socket), mapping_, request_handler_,
                                                        guard([this, client] { remove_session(client); }));
  } else if (socket) {
    spdlog::warn("refused a client whose user id is not {}", ::geteuid());
  }
  wait_for_connection();
}

void ClientServer::remove_session(ClientId client) {
  Future<> removal = mapping_.remove_client(client);
  sessions_.erase(client);
  // The handler releases the client's locks, which no store of the client may follow.
  if (removal.is_ready()) {
    close_handler_(client);
  } else {
    removal.then(guard([this, client](const Result<>& /*result*/) { close_handler_(client); }));
  }
}

}  // namespace floe
