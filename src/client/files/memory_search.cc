#include "client/files/memory_search.h"

#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "client/interception/readable_memory.h"

namespace floe {
namespace {

constexpr size_t kChunkSize = 1 << 20;

using AddressRange = std::pair<uintptr_t, uintptr_t>;

std::vector<AddressRange> list_object_ranges(uintptr_t max_mapping_size, bool& has_omitted_mapping) {
  std::vector<AddressRange> ranges;
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    AddressRange range;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> range.first >> separator >> range.second >> permissions;
    if (permissions != "rw-p") {
      continue;
    }
    if (range.second - range.first <= max_mapping_size || line.ends_with("[heap]") || line.ends_with("[stack]")) {
      ranges.push_back(range);
    } else {
      has_omitted_mapping = true;
    }
  }
  return ranges;
}

}  // namespace

uintptr_t load_word(uintptr_t address) {
  uintptr_t word = 0;
  return copy_if_readable(address, std::span(&word, 1)) ? word : 0;
}

bool visit_object_memory(absl::FunctionRef<void(uintptr_t address, std::span<const uintptr_t> words)> visit,
                         uintptr_t max_mapping_size) {
  // The search omits shared mappings, so it does not find its own copies.
  void* const chunk = ::mmap(nullptr, kChunkSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (chunk == MAP_FAILED) {
    return false;
  }
  bool has_omitted_mapping = false;
  for (const auto& [start, end] : list_object_ranges(max_mapping_size, has_omitted_mapping)) {
    for (uintptr_t address = start; address < end; address += kChunkSize) {
      const std::span words(static_cast<uintptr_t*>(chunk), std::min(kChunkSize, end - address) / sizeof(uintptr_t));
      if (copy_if_readable(address, words)) {
        visit(address, words);
      }
    }
  }
  ::munmap(chunk, kChunkSize);
  return !has_omitted_mapping;
}

}  // namespace floe
