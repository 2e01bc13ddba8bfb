#include "client/files/gzip_streams.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <vector>

#include "client/files/buffering_libraries.h"
#include "client/files/memory_search.h"
#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

struct ZlibLibrary {
  int (*flush_stream)(void* stream, int mode) = nullptr;

  bool find_functions(void* handle) { return find_function(handle, "gzflush", flush_stream); }
  bool operator==(const ZlibLibrary&) const = default;
};

/// Whether the string at `address` is a path of the file of `descriptor`, or the name that `gzdopen` gives it.
bool is_stream_name(uintptr_t address, int descriptor) {
  const auto* const name = reinterpret_cast<const char*>(address);
  struct stat named {};
  struct stat opened {};
  return load_word(address) != 0 &&
         (::stat(name, &named) == 0 ? ::fstat(descriptor, &opened) == 0 && named.st_ino == opened.st_ino
                                    : errno == ENOENT && name == fmt::format("<fd:{}>", descriptor));
}

}  // namespace

// In the gz_state of gzguts.h, the 24 public bytes are followed by the mode, the descriptor and the name. The state of
// a closed stream stays in the heap, but `free` has overwritten its name.
bool finish_gzip_member(int descriptor) {
  constexpr uintptr_t kWriteMode = 31153;
  constexpr uintptr_t kModeOffset = 24;
  constexpr int kFinishMode = 4;  // Z_FINISH
  const std::vector<ZlibLibrary> libraries = find_library_copies<ZlibLibrary>();
  if (libraries.size() != 1 || is_symbol_imported_by_unknown_library("gzwrite")) {
    return false;
  }
  std::vector<uintptr_t> streams;
  visit_object_memory([&](uintptr_t address, std::span<const uintptr_t> words) {
    for (size_t index = 0; index < words.size(); ++index) {
      if (const uintptr_t field = address + index * sizeof(uintptr_t);
          words[index] == (static_cast<uintptr_t>(descriptor) << 32 | kWriteMode) &&
          is_stream_name(load_word(field + sizeof(uintptr_t)), descriptor)) {
        streams.push_back(field - kModeOffset);
      }
    }
  });
  return streams.size() == 1 &&
         libraries.front().flush_stream(reinterpret_cast<void*>(streams.front()), kFinishMode) == 0;
}

}  // namespace floe
