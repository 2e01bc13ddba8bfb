#pragma once

#include <algorithm>
#include <vector>

#include "env/compute_pool.h"
#include "wire/extents.fbs.h"

namespace floe {

using OwnedExtents = std::vector<wire::OwnedExtent>;

/// Calls `Result<T> process(OwnedExtents)` with the concatenation of `lists`, on the compute pool unless they are
/// short. A list can have an extent for each page of a node, so the event loop must not visit or free it.
template <typename T, typename Process>
Future<T> process_extents(ComputePool& compute, std::vector<OwnedExtents> lists, Process process) {
  size_t count = 0;
  for (const OwnedExtents& list : lists) {
    count += list.size();
  }
  return compute.run_if_large<T>(
      count * sizeof(wire::OwnedExtent),
      [lists = std::move(lists), process = std::move(process), count]() mutable -> Result<T> {
        OwnedExtents extents;
        for (OwnedExtents& list : std::exchange(lists, {})) {
          if (extents.empty()) {
            extents = std::move(list);
            extents.reserve(count);
          } else {
            extents.insert(extents.end(), list.begin(), list.end());
          }
        }
        return process(std::move(extents));
      });
}

template <typename T, typename Process>
Future<T> process_extents(ComputePool& compute, OwnedExtents extents, Process process) {
  std::vector<OwnedExtents> lists;
  lists.push_back(std::move(extents));
  return process_extents<T>(compute, std::move(lists), std::move(process));
}

}  // namespace floe
