#pragma once

#include <dlfcn.h>

#include <cstdint>
#include <functional>

namespace floe {

/// Changes whenever the process loads a library.
uint64_t count_library_loads();

/// Calls `visit` with a handle for `dlsym` of each shared library. If it returns true, that library is never unloaded.
/// A Python wheel may bundle its own copy of a library under another name, so a search by name would miss it.
void visit_loaded_libraries(const std::function<bool(void*)>& visit);

/// Returns whether `library` or one of its dependencies has the function `name`.
template <typename Function>
bool find_function(void* library, const char* name, Function*& function) {
  function = reinterpret_cast<Function*>(::dlsym(library, name));
  return function != nullptr;
}

}  // namespace floe
