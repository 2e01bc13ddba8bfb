#pragma once

#include <link.h>

#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"

namespace floe {

struct Redirection {
  template <typename Function>
  Redirection(const char* function_name, Function* function)
      : name(function_name), replacement(reinterpret_cast<uintptr_t>(function)) {}

  const char* name;
  uintptr_t replacement;
};

/// Returns the string table of the dynamic symbols.
std::string_view get_symbol_names(const dl_phdr_info& object);
bool is_floe_library(const dl_phdr_info& object);
/// Whether a loaded object has a symbol whose name contains `text`, other than libfloe and the library that defines it,
/// whose path contains `library_name`.
bool is_symbol_imported(std::string_view text, std::string_view library_name);

inline bool opens_regions(std::string_view symbol_names) {
  return symbol_names.find("floe_open_region") != std::string_view::npos ||
         symbol_names.find("floe_open_array_region") != std::string_view::npos;
}

/// Binds imported functions to their replacements in each loaded object, other than libfloe, whose table of dynamic
/// symbol names `is_selected` accepts. Unlike after `redirect_function`, libfloe can still call the originals.
Result<> redirect_imports(std::span<const Redirection> redirections, bool (*is_selected)(std::string_view names));

}  // namespace floe
