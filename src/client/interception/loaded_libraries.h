#pragma once

#include <dlfcn.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace floe {

/// Changes whenever the process loads or unloads a library.
uint64_t count_library_loads();

/// Calls `visit` with a handle for `dlsym` of each shared library. It is valid only during the call.
/// A Python wheel may bundle its own copy of a library under another name, so a search by name would miss it.
void visit_loaded_libraries(const std::function<void(void*)>& visit);

/// Returns each distinct set of entry points for which `Library::find_functions(handle)` returns true.
template <typename Library>
std::vector<Library> find_library_copies() {
  std::vector<Library> libraries;
  visit_loaded_libraries([&](void* handle) {
    if (Library library; library.find_functions(handle) && std::ranges::count(libraries, library) == 0) {
      libraries.push_back(library);
    }
  });
  return libraries;
}

/// Keeps a library loaded.
using LibraryHandle = std::unique_ptr<void, int (*)(void*)>;
/// Returns null if the library at `path` is not loaded, or `path` is empty.
LibraryHandle open_loaded_library(const std::string& path);

/// Returns whether `library` or one of its dependencies has the function `name`.
template <typename Function>
bool find_function(void* library, const char* name, Function*& function) {
  function = reinterpret_cast<Function*>(::dlsym(library, name));
  return function != nullptr;
}

}  // namespace floe
