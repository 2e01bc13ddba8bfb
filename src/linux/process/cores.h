// The cores of this machine, by their numbers in the kernel. A hardware thread counts as a core.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>
#include <vector>

namespace floe {

using CoreList = std::vector<uint32_t>;

/// The largest NR_CPUS of Linux.
inline constexpr uint32_t kMaxCoreCount = 8192;

/// Returns the affinity of the thread `thread_id` (0: the caller) in ascending order, or nothing if it has exited.
CoreList get_allowed_cores(pid_t thread_id = 0);
/// The threads and processes that `thread_id` creates afterwards inherit the affinity. Returns false, with errno set,
/// on failure. Does not allocate, so a child may call it after vfork.
bool set_allowed_cores(pid_t thread_id, const CoreList& cores);

uint32_t get_numa_node(uint32_t core);
/// The highest NUMA node of the machine, plus one.
uint32_t get_numa_node_count();
/// Makes the cores of a NUMA node adjacent, and within it the hardware threads of a physical core.
CoreList sort_by_topology(CoreList cores);

/// Splits `cores` into one consecutive, non-empty share for each of `weights`, in proportion to them. Requires positive
/// weights, and at least as many cores.
std::vector<CoreList> divide_cores(const CoreList& cores, std::span<const uint32_t> weights);

}  // namespace floe
