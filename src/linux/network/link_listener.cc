#include "linux/network/link_listener.h"

#include <unistd.h>

#include "linux/network/bind_weak.h"
#include "linux/network/host_cache.h"

namespace floe {
namespace {

/// Nor do handshakes take more than a quarter of the descriptors. Further connections wait in the kernel's backlog.
constexpr size_t kMaxHandshakeCount = 1024;
/// A peer's address keeps this many handshakes until their timeouts, and any further one for kMinPeerHandshakeTime.
constexpr size_t kReservedHandshakeCount = 16;
constexpr Duration kMinPeerHandshakeTime = 1s;
/// So few handshakes fill no link, and are not worth the lookup of every peer's address.
constexpr size_t kUnlimitedHandshakeCount = 4;
constexpr Duration kLinkAcceptRetryDelay = 100ms;
constexpr Duration kAddressCheckInterval = 1s;

}  // namespace

Result<std::vector<TcpSocket>> LinkListener::open_sockets(asio::io_context& context, const std::string& address) {
  Result<HostAndPort> parsed = parse_host_and_port(address);
  FLOE_RETURN_IF_ERROR(parsed);
  Result<std::vector<asio::ip::address>> hosts = resolve_host(parsed->host);
  if (!hosts) {
    return make_error(ErrorCode::kInvalidArgument, "address {}: {}", address, hosts.error().message);
  }
  // Debian's and Ubuntu's installers map a machine's own name to 127.0.1.1, which other machines cannot reach.
  if (parsed->host != hosts->front().to_string() && parsed->host != "localhost" &&
      std::ranges::any_of(*hosts, &asio::ip::address::is_loopback)) {
    spdlog::info("{} resolves to a loopback address, so the node listens on all addresses", parsed->host);
    *hosts = {asio::ip::address_v4::any(), asio::ip::address_v6::any()};
  }
  // A name may also list addresses that the machine lacks. If it has none, `listen_on` gives the error.
  const auto is_absent = [&](const asio::ip::address& host) { return !can_bind_to(context, {host, 0}); };
  if (!std::ranges::all_of(*hosts, is_absent)) {
    std::erase_if(*hosts, is_absent);
  }
  std::vector<TcpSocket> sockets;
  for (const asio::ip::address& host : *hosts) {
    Result<TcpSocket> socket = listen_on(context, {host, parsed->port}, /*is_one_family=*/hosts->size() > 1);
    if (!socket) {
      return make_error(socket.error().code, "address {}: {}", address, socket.error().message);
    }
    parsed->port = get_local_endpoint(*socket).port();
    sockets.push_back(*std::move(socket));
  }
  return sockets;
}

LinkListener::LinkListener(LinkContext& context, Consumer consumer, AddressLister list_peer_addresses)
    : context_(context),
      consumer_(std::move(consumer)),
      list_peer_addresses_(std::move(list_peer_addresses)),
      retry_timer_(context.loop),
      address_timer_(context.loop) {}

void LinkListener::start(std::vector<TcpSocket> sockets) {
  for (TcpSocket& socket : sockets) {
    add_socket(std::move(socket));
  }
  follow_own_addresses();
}

void LinkListener::add_socket(TcpSocket socket) {
  const asio::ip::address address = get_local_endpoint(socket).address();
  TcpSocket& stored = socket_by_address_.emplace(address, std::move(socket)).first->second;
  stored.async_wait(TcpSocket::wait_read,
                    bind_weak(this, [this, &stored](std::error_code) { accept_next_connection(stored); }));
}

asio::ip::address LinkListener::get_own_address() const {
  const asio::ip::address first = socket_by_address_.begin()->first;
  if (context_.connected_address &&
      (first.is_unspecified() || socket_by_address_.contains(*context_.connected_address))) {
    return *context_.connected_address;
  }
  return context_.source_address.is_unspecified() ? first : context_.source_address;
}

void LinkListener::follow_own_addresses() {
  address_timer_.start(kAddressCheckInterval, [this] { follow_own_addresses(); });
  peer_addresses_.reset();
  asio::io_context& thread = context_.loop.get_context();
  const HostAndPort own = *parse_host_and_port(context_.listening_address);
  const Result<std::vector<asio::ip::address>> addresses = find_host_addresses(own.host);
  for (const asio::ip::address& address : addresses ? *addresses : std::vector<asio::ip::address>()) {
    if (socket_by_address_.contains(address) || address.is_loopback()) {
      continue;
    }
    if (Result<TcpSocket> socket = listen_on(thread, {address, own.port})) {
      spdlog::info("{} has the new address {}", context_.listening_address, address.to_string());
      context_.connected_address.reset();
      add_socket(*std::move(socket));
    }
  }
  std::vector<asio::ip::address> present_addresses;
  for (const auto& [address, socket] : socket_by_address_) {
    if (can_bind_to(thread, {address, 0})) {
      present_addresses.push_back(address);
    }
  }
  if (!present_addresses.empty()) {
    context_.source_address = present_addresses.size() == 1 ? present_addresses.front() : asio::ip::address();
  }
}

void LinkListener::accept_next_connection(TcpSocket& socket) {
  if (handshake_count_ < std::min<size_t>(kMaxHandshakeCount, ::sysconf(_SC_OPEN_MAX) / 4) || evict_handshake()) {
    auto accepted = accept_connection(socket);
    if (accepted) {
      if (*accepted) {
        start_handshake(std::move(**accepted));
      }
      socket.async_wait(TcpSocket::wait_read,
                        bind_weak(this, [this, &socket](std::error_code) { accept_next_connection(socket); }));
      return;
    }
    context_.log_failure(accepted.error());
  }
  deferred_sockets_.push_back(&socket);
  retry_timer_.start(kLinkAcceptRetryDelay, [this] {
    for (TcpSocket* deferred : std::exchange(deferred_sockets_, {})) {
      accept_next_connection(*deferred);
    }
  });
}

void LinkListener::start_handshake(AcceptedSocket accepted) {
  const uint64_t number = ++last_connection_number_;
  const asio::ip::address source = accepted.remote_endpoint.address();
  auto completion = [this, number, source](Result<EstablishedConnection> result) {
    remove_handshake(source, number);
    if (result) {
      consumer_(std::move(*result), source);
    } else {
      context_.log_failure(
          make_error(result.error().code, "connection from {}: {}", source.to_string(), result.error().message));
    }
  };
  ++handshake_count_;
  auto& handshake = handshakes_by_source_[source][number] =
      std::make_shared<LinkHandshake>(context_, std::move(completion));
  handshake->accept(std::move(accepted.socket), needs_slot(source));
}

bool LinkListener::is_peer_address(const asio::ip::address& address) {
  if (!peer_addresses_) {
    peer_addresses_ = list_peer_addresses_();
  }
  return peer_addresses_->contains(address);
}

// A stranger takes no slot, since it could keep the peers waiting.
bool LinkListener::needs_slot(const asio::ip::address& source) {
  if (handshake_count_ <= kUnlimitedHandshakeCount || !is_peer_address(source)) {
    return false;
  }
  const Result<HostAndPort> leader = parse_host_and_port(context_.leader_address);
  const Result<TcpEndpoint> endpoint = leader ? find_endpoint(*leader) : leader.error();
  return !endpoint || endpoint->address() != source;
}

void LinkListener::remove_handshake(asio::ip::address source, uint64_t number) {
  Handshakes& handshakes = handshakes_by_source_[source];
  handshake_count_ -= handshakes.erase(number);
  if (handshakes.empty()) {
    handshakes_by_source_.erase(source);
  }
}

bool LinkListener::evict_handshake() {
  if (handshakes_by_source_.empty()) {
    return false;
  }
  // Strangers come first, then the address with the most handshakes, then the oldest handshake.
  const auto& [source, handshakes] = *std::ranges::max_element(handshakes_by_source_, {}, [this](const auto& entry) {
    return std::tuple(!is_peer_address(entry.first), entry.second.size(), ~entry.second.begin()->first);
  });
  const auto& [number, oldest] = *handshakes.begin();
  if (is_peer_address(source) && (handshakes.size() <= kReservedHandshakeCount ||
                                  context_.loop.now() - oldest->get_start_time() < kMinPeerHandshakeTime)) {
    return false;
  }
  remove_handshake(source, number);
  return true;
}

}  // namespace floe
