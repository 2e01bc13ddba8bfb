#include "linux/etcd/etcd_command.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <asio/ip/address.hpp>
#include <optional>

#include "linux/network/tcp_socket.h"

namespace floe {
namespace {

/// etcd dials from the default source address, which need not be the one in its certificate. The authority's signature
/// is still verified. Version 3.6 accepts either name, but not both.
constexpr const char* kSanFlagUntilVersion36 = "--experimental-peer-skip-client-san-verification";
constexpr const char* kSanFlag = "--peer-skip-client-san-verification";

/// journal/etcd.md has the measurements behind these values.
constexpr std::array kFixedArguments = {
    "etcd",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    kSanFlagUntilVersion36,
    // Raft syncs so that a member can restart on its data. These members never do.
    "--unsafe-no-fsync",
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote",
    "--max-request-bytes=9437184",
    "--snapshot-count=1000",
    "--max-wals=1",
    "--logger=zap",
    "--log-outputs=stderr",
    "--log-level=warn",
};

Result<EtcdEndpoint> get_peer_endpoint(const std::string& node_address, uint8_t slot) {
  const Result<HostAndPort> node = parse_host_and_port(node_address);
  FLOE_RETURN_IF_ERROR(node);
  if (node->port > UINT16_MAX - 4) {
    return make_error(ErrorCode::kInvalidArgument, "address {:?} leaves no 4 ports after it for etcd", node_address);
  }
  return EtcdEndpoint{node->host, static_cast<uint16_t>(node->port + 1 + 2 * slot)};
}

/// etcd binds only to IP addresses, so a member with a DNS name listens on all interfaces.
std::string get_listening_url(const EtcdEndpoint& endpoint) {
  std::error_code error;
  asio::ip::make_address(endpoint.host, error);
  return EtcdEndpoint{error && endpoint.host != "localhost" ? "0.0.0.0" : endpoint.host, endpoint.port}.get_url();
}

}  // namespace

std::string EtcdEndpoint::get_url() const {
  return fmt::format("https://{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]", port);
}

std::vector<std::string> get_fixed_etcd_arguments() { return {kFixedArguments.begin(), kFixedArguments.end()}; }

bool rename_refused_flag(std::string_view output, std::vector<std::string>& arguments) {
  const auto flag = std::ranges::find(arguments, kSanFlagUntilVersion36);
  if (flag == arguments.end() ||
      output.find(fmt::format("not defined: {}", flag->substr(1))) == std::string_view::npos) {
    return false;
  }
  *flag = kSanFlag;
  return true;
}

Result<EtcdCommand> make_etcd_command(const Ensemble& ensemble, NodeId self,
                                      const std::filesystem::path& data_directory, const CredentialPaths& credentials) {
  if (ensemble.id == 0 || ensemble.slot > 1) {
    return make_error(ErrorCode::kInvalidArgument, "ensemble id {} or slot {} is invalid", ensemble.id, ensemble.slot);
  }
  std::vector<EtcdEndpoint> peers;
  std::vector<std::string> named_urls;
  std::optional<EtcdEndpoint> own_peer;
  for (const Ensemble::Member& member : ensemble.members) {
    const auto peer = get_peer_endpoint(member.address, ensemble.slot);
    FLOE_RETURN_IF_ERROR(peer);
    peers.push_back(*peer);
    named_urls.push_back(fmt::format("node{}={}", member.node, peer->get_url()));
    if (member.node == self) {
      own_peer = *peer;
    }
  }
  if (!own_peer) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is not a member of ensemble {}", self, ensemble.id);
  }
  std::ranges::sort(peers, {}, &EtcdEndpoint::get_url);
  const auto rank = std::ranges::find(peers, own_peer->get_url(), &EtcdEndpoint::get_url) - peers.begin();
  const EtcdEndpoint client{own_peer->host, static_cast<uint16_t>(own_peer->port + 1)};

  std::vector<std::string> arguments = get_fixed_etcd_arguments();
  const auto add_flag = [&](std::string_view name, const std::string& value) {
    arguments.push_back(fmt::format("--{}={}", name, value));
  };
  add_flag("name", fmt::format("node{}", self));
  add_flag("data-dir", data_directory);
  add_flag("initial-cluster", fmt::format("{}", fmt::join(named_urls, ",")));
  add_flag("initial-cluster-token", fmt::format("floe-{}", ensemble.id));
  add_flag("initial-advertise-peer-urls", own_peer->get_url());
  add_flag("listen-peer-urls", get_listening_url(*own_peer));
  add_flag("advertise-client-urls", client.get_url());
  add_flag("listen-client-urls", get_listening_url(client));
  for (const std::string prefix : {"", "peer-"}) {
    add_flag(prefix + "trusted-ca-file", credentials.authority_certificate);
    add_flag(prefix + "cert-file", credentials.certificate);
    add_flag(prefix + "key-file", credentials.private_key);
  }
  add_flag("client-crl-file", credentials.revocation_list);
  add_flag("peer-crl-file", credentials.revocation_list);
  return EtcdCommand{std::move(arguments), client, peers.front(), static_cast<size_t>(rank)};
}

}  // namespace floe
