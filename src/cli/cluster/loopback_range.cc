#include "cli/cluster/loopback_range.h"

#include <arpa/inet.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <ranges>
#include <set>
#include <sstream>

#include "cli/node/node_configuration.h"

namespace floe::cli {
namespace {

constexpr uint32_t kAddressBlockSize = 8192;
// 127.1.0.0 to 127.254.255.255: clear of the conventional addresses in 127.0.0.0/16 and of the broadcast address.
constexpr uint32_t kFirstBlock = 0x7F01'0000 / kAddressBlockSize;
constexpr uint32_t kLastBlock = 0x7FFE'FFFF / kAddressBlockSize;
// Below the ephemeral ports, and above those of most services.
constexpr uint32_t kFirstPortGroup = 10'000 / kNodePortCount;
constexpr uint32_t kLastPortGroup = 16'384 / kNodePortCount - 1;
constexpr int kMaxDrawCount = 1000;

struct Listeners {
  std::set<uint32_t> blocks;
  std::set<uint32_t> port_groups;
};

Listeners find_listeners() {
  constexpr std::string_view kListenState = "0A";
  Listeners listeners;
  for (const char* path : {"/proc/net/tcp", "/proc/net/tcp6"}) {
    std::ifstream table(path);
    for (std::string line; std::getline(table, line);) {
      std::string slot, local, remote, state;
      std::istringstream(line) >> slot >> local >> remote >> state;
      if (state == kListenState) {
        // HOST:PORT in hexadecimal. The last 32 bits of HOST are an IPv4 address in network byte order.
        const size_t colon = local.find(':');
        listeners.blocks.insert(ntohl(std::stoul(local.substr(colon - 8, 8), nullptr, 16)) / kAddressBlockSize);
        listeners.port_groups.insert(std::stoul(local.substr(colon + 1), nullptr, 16) / kNodePortCount);
      }
    }
  }
  return listeners;
}

std::string format_host(uint32_t host) {
  return fmt::format("{}.{}.{}.{}", host >> 24, (host >> 16) & 0xFF, (host >> 8) & 0xFF, host & 0xFF);
}

}  // namespace

Result<std::string> choose_loopback_range() {
  const Listeners listeners = find_listeners();
  std::random_device random;
  for (int draw_index = 0; draw_index < kMaxDrawCount; ++draw_index) {
    const uint32_t block = std::uniform_int_distribution(kFirstBlock, kLastBlock)(random);
    const uint32_t port_group = std::uniform_int_distribution(kFirstPortGroup, kLastPortGroup)(random);
    if (!listeners.blocks.contains(block) && !listeners.port_groups.contains(port_group)) {
      return fmt::format("{}:{}", format_host(block * kAddressBlockSize + 1), port_group * kNodePortCount);
    }
  }
  return make_error(ErrorCode::kSystem, "no unused loopback address range was found in {} draws", kMaxDrawCount);
}

Result<std::string> get_loopback_address(const std::string& first_address, NodeId node) {
  const std::string first_host = get_host(first_address);
  in_addr parsed{};
  if (::inet_pton(AF_INET, first_host.c_str(), &parsed) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not an IPv4 address", first_host);
  }
  return format_host(ntohl(parsed.s_addr) + to_index(node)) + first_address.substr(first_host.size());
}

}  // namespace floe::cli
