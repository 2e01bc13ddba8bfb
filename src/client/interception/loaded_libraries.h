#pragma once

#include <dlfcn.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

namespace floe {

/// Changes whenever the process loads or unloads a library.
uint64_t count_library_loads();

/// Calls `visit` with a handle for `dlsym` of each shared library. It is valid only during the call.
/// A Python wheel may bundle its own copy of a library under another name, so a search by name would miss it.
void visit_loaded_libraries(const std::function<void(void*)>& visit);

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
