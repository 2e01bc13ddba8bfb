#include "linux/mapping/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace floe {
namespace {

/// A larger local cluster overcommits, since its pages are rarely spread evenly.
constexpr uint64_t kMaxShareCount = 16;

constexpr int kStrictOvercommitPolicy = 2;

}  // namespace

Result<> check_overcommit_policy() {
  if (int policy = 0; std::ifstream("/proc/sys/vm/overcommit_memory") >> policy && policy == kStrictOvercommitPolicy) {
    return Error{
        ErrorCode::kSystem,
        "vm.overcommit_memory is 2, so any process that reaches the commit limit would crash the node and lose "
        "its dirty pages: run `sysctl vm.overcommit_memory=0`"};
  }
  return Ok{};
}

uint64_t get_usable_memory(const std::filesystem::path& membership_file, const std::filesystem::path& cgroup_root) {
  auto byte_count = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::ifstream memberships(membership_file);
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with("0::/")) {
      continue;
    }
    for (std::filesystem::path group = line.substr(4);; group = group.parent_path()) {
      // A file holds "max" if there is no limit. Above memory.high, the kernel stalls each allocation.
      for (const char* name : {"memory.max", "memory.high"}) {
        if (uint64_t limit = 0; std::ifstream(cgroup_root / group / name) >> limit) {
          byte_count = std::min(byte_count, limit);
        }
      }
      if (!group.has_relative_path()) {
        break;
      }
    }
  }
  return byte_count;
}

uint64_t get_default_memory_limit(uint64_t usable_bytes, uint64_t local_node_count) {
  return usable_bytes / 4 * 3 / std::clamp<uint64_t>(local_node_count, 1, kMaxShareCount);
}

}  // namespace floe
