#include "client/files/hdf5_files.h"

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <map>
#include <vector>

#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

/// hid_t, which had 32 bits before release 1.10.
using Hdf5Id = int64_t;

/// The entry points of one copy of libhdf5.
struct Hdf5Library {
  ssize_t (*count_objects)(Hdf5Id file, unsigned types) = nullptr;
  ssize_t (*list_objects)(Hdf5Id file, unsigned types, size_t max_count, Hdf5Id* objects) = nullptr;
  ssize_t (*get_name)(Hdf5Id file, char* name, size_t size) = nullptr;
  int (*get_intent)(Hdf5Id file, unsigned* flags) = nullptr;
  int (*flush_file)(Hdf5Id file, int scope) = nullptr;

  bool find_functions(void* handle) {
    return ::dlsym(handle, "H5Fstart_swmr_write") != nullptr &&  // New in release 1.10.
           find_function(handle, "H5Fget_obj_count", count_objects) &&
           find_function(handle, "H5Fget_obj_ids", list_objects) && find_function(handle, "H5Fget_name", get_name) &&
           find_function(handle, "H5Fget_intent", get_intent) && find_function(handle, "H5Fflush", flush_file);
  }
  bool operator==(const Hdf5Library&) const = default;
};

/// Returns one identifier for each name. All ranks thus flush the files that they share once, and in the same order.
std::map<std::string, Hdf5Id> list_writable_hdf5_files(const Hdf5Library& library) {
  // From H5Fpublic.h.
  constexpr Hdf5Id kAllFiles = 0x1f;
  constexpr unsigned kFileType = 0x1;
  constexpr unsigned kReadWriteFlag = 0x1;
  std::vector<Hdf5Id> files(std::max<ssize_t>(library.count_objects(kAllFiles, kFileType), 0));
  if (!files.empty()) {
    files.resize(std::max<ssize_t>(library.list_objects(kAllFiles, kFileType, files.size(), files.data()), 0));
  }
  std::map<std::string, Hdf5Id> file_by_name;
  for (const Hdf5Id file : files) {
    std::array<char, PATH_MAX> name{};
    if (unsigned flags = 0; library.get_intent(file, &flags) >= 0 && (flags & kReadWriteFlag) != 0 &&
                            library.get_name(file, name.data(), name.size()) > 0) {
      file_by_name.emplace(name.data(), file);
    }
  }
  return file_by_name;
}

}  // namespace

bool flush_hdf5_files(std::set<std::string>& flushed_paths) {
  constexpr int kLocalScope = 0;
  bool are_all_flushed = true;
  for (const Hdf5Library& library : find_library_copies<Hdf5Library>()) {
    for (const auto& [name, file] : list_writable_hdf5_files(library)) {
      if (std::error_code error; library.flush_file(file, kLocalScope) >= 0) {
        flushed_paths.insert(std::filesystem::canonical(name, error));
      } else {
        are_all_flushed = false;
      }
    }
  }
  return are_all_flushed;
}

}  // namespace floe
