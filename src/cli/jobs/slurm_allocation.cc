#include "cli/jobs/slurm_allocation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <netdb.h>

#include <array>
#include <set>

#include "cli/installation/host_file.h"
#include "cli/jobs/program_search.h"
#include "mpi/subprocess.h"

namespace floe::cli {
namespace {

/// The names and the numeric addresses of one machine.
using HostNames = std::set<std::string>;

void add_host_name(std::string name, HostNames& names) {
  std::erase_if(name, [](char character) { return character == '[' || character == ']'; });
  addrinfo* addresses = nullptr;
  if (names.insert(absl::AsciiStrToLower(name)).second &&
      ::getaddrinfo(name.c_str(), nullptr, nullptr, &addresses) == 0) {
    for (const addrinfo* address = addresses; address != nullptr; address = address->ai_next) {
      if (std::array<char, NI_MAXHOST> text{}; ::getnameinfo(address->ai_addr, address->ai_addrlen, text.data(),
                                                             text.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
        names.insert(text.data());
      }
    }
    ::freeaddrinfo(addresses);
  }
}

/// Returns the hosts by their NodeName.
Result<std::map<std::string, HostNames>> list_allocated_hosts(const std::string& node_list) {
  constexpr size_t kMaxOutputSize = 16 << 20;
  const Result<Path> program = find_program("sinfo");
  FLOE_RETURN_IF_ERROR(program);
  const Result<std::string> output = mpi::Subprocess::read_output(
      {.program = *program,
       .arguments = {"sinfo", "--all", "--noheader", "--Node", "--format=%N %o", "--nodes=" + node_list}},
      kMaxOutputSize);
  if (!output || output->empty()) {
    return make_error(ErrorCode::kUnavailable, "cannot list the hosts {} of the allocation: sinfo {}", node_list,
                      output ? "knows none of them" : output.error().message);
  }
  std::map<std::string, HostNames> hosts;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(*output, '\n', absl::SkipWhitespace()))) {
    const std::vector<std::string> names = absl::StrSplit(line, ' ', absl::SkipEmpty());
    for (const std::string& name : names) {
      add_host_name(name, hosts[names.front()]);
    }
  }
  return hosts;
}

}  // namespace

Result<> apply_slurm_allocation(const ClusterDirectory& cluster, wire::RunJobRequestT& request) {
  const char* job_id = std::getenv("SLURM_JOB_ID");
  const char* node_list = std::getenv("SLURM_JOB_NODELIST");
  if (job_id == nullptr || node_list == nullptr) {
    return Ok{};
  }
  request.allocation_id = job_id;
  if (!request.nodes.empty()) {
    return Ok{};
  }
  const auto hosts = list_allocated_hosts(node_list);
  FLOE_RETURN_IF_ERROR(hosts);
  const Result<wire::StatusReplyT> status = ClusterClient(cluster).get_status();
  FLOE_RETURN_IF_ERROR(status);
  std::map<std::string, HostNames> unmatched_hosts = *hosts;
  for (const auto& node : status->nodes) {
    const Result<Host> address = parse_host(node->address);
    if (!address || node->state != wire::NodeState::kActive) {
      continue;
    }
    HostNames names;
    add_host_name(address->name, names);
    if (cluster.is_local()) {
      names.insert(fmt::format("node{}", node->id));
    }
    const auto host = std::ranges::find_if(*hosts, [&](const auto& entry) {
      return std::ranges::find_first_of(entry.second, names) != entry.second.end();
    });
    if (host != hosts->end()) {
      request.nodes.push_back(node->id);
      unmatched_hosts.erase(host->first);
    }
  }
  // A local cluster whose nodes Slurm does not know is all on the caller's host.
  if (!unmatched_hosts.empty() && !(cluster.is_local() && request.nodes.empty())) {
    return make_error(ErrorCode::kNotFound,
                      "host {} of the allocation has the address of no active node; name the job's nodes with --on",
                      unmatched_hosts.begin()->first);
  }
  return Ok{};
}

}  // namespace floe::cli
