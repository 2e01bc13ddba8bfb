#include "client/interception/loaded_libraries.h"

#include <link.h>

#include <string>
#include <vector>

namespace floe {

uint64_t count_library_loads() {
  uint64_t load_count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, size_t /*size*/, void* result) {
        *static_cast<uint64_t*>(result) = library->dlpi_adds + library->dlpi_subs;
        return 1;
      },
      &load_count);
  return load_count;
}

LibraryHandle open_loaded_library(const std::string& path) {
  return {path.empty() ? nullptr : ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD), ::dlclose};
}

void visit_loaded_libraries(const std::function<void(void*)>& visit) {
  std::vector<std::string> paths;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, size_t /*size*/, void* result) {
        static_cast<std::vector<std::string>*>(result)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  for (const std::string& path : paths) {
    if (const LibraryHandle library = open_loaded_library(path)) {
      visit(library.get());
    }
  }
  ::dlerror();  // The program must not see the failed lookups.
}

}  // namespace floe
