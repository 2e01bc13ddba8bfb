#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace floe {

struct SharedMapping {
  /// The present one, also after a rename.
  std::string path;
  uint64_t inode = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

/// Returns the shared mappings of the files that `mapper_by_inode` lists, in the thread that has mapped each and in
/// `process_id`. A mapping outlasts its descriptor, and may outlast its thread. Removes the files that have none.
std::vector<SharedMapping> update_shared_mappings(std::map<uint64_t, pid_t>& mapper_by_inode, pid_t process_id);

}  // namespace floe
