// The memory that a node can rely on.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace floe {

/// Fails if `vm.overcommit_memory` is 2. Any process can then exhaust the machine's commit limit, after which the
/// node's next heap allocation would abort it.
Result<> check_overcommit_policy();

/// Returns the bytes of RAM, or the lowest `memory.max` of this process's cgroup and its ancestors if that is less.
uint64_t get_usable_memory(const std::filesystem::path& membership_file = "/proc/self/cgroup",
                           const std::filesystem::path& cgroup_root = "/sys/fs/cgroup");

/// Returns the limit on the page frames of one of `local_node_count` nodes that share `usable_bytes`.
uint64_t get_default_memory_limit(uint64_t usable_bytes, uint64_t local_node_count);

}  // namespace floe
