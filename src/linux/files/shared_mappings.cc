#include "linux/files/shared_mappings.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

namespace floe {

std::vector<SharedMapping> update_shared_mappings(std::map<uint64_t, pid_t>& mapper_by_inode, pid_t process_id) {
  std::set<pid_t> process_ids;
  for (const auto& [inode, thread_id] : mapper_by_inode) {
    process_ids.insert({thread_id, process_id});
  }
  std::vector<SharedMapping> mappings;
  for (const pid_t mapper_id : process_ids) {
    std::ifstream lines(fmt::format("/proc/{}/maps", mapper_id));
    for (std::string line; std::getline(lines, line);) {
      SharedMapping mapping;
      uint64_t address = 0;
      uint64_t end_address = 0;
      char separator = 0;
      std::string permissions;
      std::string device;
      std::istringstream fields(line);
      fields >> std::hex >> address >> separator >> end_address >> permissions >> mapping.offset >> device >>
          std::dec >> mapping.inode >> std::ws;
      if (permissions.ends_with('s') && mapper_by_inode.contains(mapping.inode) && std::getline(fields, mapping.path)) {
        mapping.size = end_address - address;
        mappings.push_back(std::move(mapping));
      }
    }
  }
  std::erase_if(mapper_by_inode, [&](const auto& entry) {
    return std::ranges::count(mappings, entry.first, &SharedMapping::inode) == 0;
  });
  return mappings;
}

}  // namespace floe
