#include "client/dataset_files.h"

#include <algorithm>
#include <array>
#include <climits>
#include <set>
#include <vector>

#include "client/hdf5_write_flags.h"
#include "client/idle_threads.h"
#include "client/loaded_libraries.h"

namespace floe {
namespace {

/// The entry points of one copy of libnetcdf. Each returns 0 or an error code.
struct NetcdfLibrary {
  // From netcdf.h.
  static constexpr int kReadOnlyError = -37;
  static constexpr int kDataModeError = -38;
  static constexpr int kDefineModeError = -39;
  static constexpr int kClassicFormat = 1;
  static constexpr int kHdf5Format = 2;

  int (*get_format)(int file, int* format, int* mode) = nullptr;
  int (*set_fill_mode)(int file, int mode, int* previous_mode) = nullptr;
  int (*sync_file)(int file) = nullptr;
  int (*leave_define_mode)(int file) = nullptr;
  int (*enter_define_mode)(int file) = nullptr;
  const char* (*describe_error)(int code) = nullptr;

  bool find_functions(void* library) {
    return find_function(library, "nc_sync", sync_file) &&
           find_function(library, "nc_inq_format_extended", get_format) &&
           find_function(library, "nc_set_fill", set_fill_mode) &&
           find_function(library, "nc_enddef", leave_define_mode) &&
           find_function(library, "nc_redef", enter_define_mode) &&
           find_function(library, "nc_strerror", describe_error);
  }

  bool operator==(const NetcdfLibrary&) const = default;
};

/// The entry points of one copy of libhdf5. Each returns a negative number on failure.
struct Hdf5Library {
  // From H5Fpublic.h.
  static constexpr int64_t kAllFiles = 0x1f;
  static constexpr unsigned kFileType = 0x1;
  static constexpr unsigned kDatasetAndGroupTypes = 0x2 | 0x4;
  static constexpr int kLocalScope = 0;

  ssize_t (*count_objects)(int64_t file, unsigned types) = nullptr;
  ssize_t (*list_objects)(int64_t file, unsigned types, size_t capacity, int64_t* objects) = nullptr;
  ssize_t (*get_file_name)(int64_t object, char* name, size_t capacity) = nullptr;
  int (*flush_file)(int64_t object, int scope) = nullptr;

  bool find_functions(void* library) {
    // Release 1.10 added H5Fstart_swmr_write. Before it, an identifier had 32 bits.
    return ::dlsym(library, "H5Fstart_swmr_write") != nullptr &&
           find_function(library, "H5Fget_obj_count", count_objects) &&
           find_function(library, "H5Fget_obj_ids", list_objects) &&
           find_function(library, "H5Fget_name", get_file_name) && find_function(library, "H5Fflush", flush_file);
  }

  bool operator==(const Hdf5Library&) const = default;
};

/// The result is valid until a library is unloaded.
template <typename Library>
const std::vector<Library>& find_library_copies() {
  thread_local uint64_t load_count = 0;
  thread_local std::vector<Library> copies;
  if (const uint64_t count = count_library_loads(); std::exchange(load_count, count) != count) {
    copies.clear();
    visit_loaded_libraries([](void* handle) {
      if (Library library; library.find_functions(handle) && std::ranges::count(copies, library) == 0) {
        copies.push_back(library);
      }
    });
  }
  return copies;
}

/// Returns an error code. The file stays in the mode that it has.
int sync_netcdf_file(const NetcdfLibrary& library, int file, int format) {
  // nc_sync reloads the header of a read-only file. An invalid fill mode reveals such a file, and changes no other.
  constexpr int kInvalidFillMode = -1;
  int fill_mode = 0;
  if ((format != NetcdfLibrary::kClassicFormat && format != NetcdfLibrary::kHdf5Format) ||
      library.set_fill_mode(file, kInvalidFillMode, &fill_mode) == NetcdfLibrary::kReadOnlyError) {
    return 0;
  }
  if (format == NetcdfLibrary::kHdf5Format) {
    // Until the end of define mode, new dimensions and variables are only in the library's memory.
    if (const int code = library.leave_define_mode(file); code != NetcdfLibrary::kDataModeError) {  // It also syncs.
      return code != 0 ? code : library.enter_define_mode(file);
    }
  }
  const int code = library.sync_file(file);
  return code == NetcdfLibrary::kDefineModeError ? 0 : code;
}

// NetCDF cannot list its files. It gives each the lowest free index, in the upper 16 bits of the identifier.
Result<> flush_netcdf_files(const NetcdfLibrary& library) {
  constexpr int kMaxIndexGap = 1024;
  for (int index = 1, last_index = 0; index <= std::min(last_index + kMaxIndexGap, INT_MAX >> 16); ++index) {
    int format = 0;
    int mode = 0;
    if (library.get_format(index << 16, &format, &mode) != 0) {
      continue;
    }
    last_index = index;
    if (const int code = sync_netcdf_file(library, index << 16, format); code != 0) {
      return make_error(ErrorCode::kSystem, "cannot flush the NetCDF file with ncid {}: {}", index << 16,
                        library.describe_error(code));
    }
  }
  return Ok{};
}

// A dataset or a group keeps its file open after H5Fclose. H5Fflush ignores a read-only file.
Result<> flush_hdf5_files(const Hdf5Library& library) {
  std::set<std::string> flushed_names;
  for (const unsigned types : {Hdf5Library::kFileType, Hdf5Library::kDatasetAndGroupTypes}) {
    std::vector<int64_t> objects(std::max<ssize_t>(library.count_objects(Hdf5Library::kAllFiles, types), 0));
    if (objects.empty()) {
      continue;
    }
    objects.resize(
        std::max<ssize_t>(library.list_objects(Hdf5Library::kAllFiles, types, objects.size(), objects.data()), 0));
    for (const int64_t object : objects) {
      std::array<char, PATH_MAX> name{};
      library.get_file_name(object, name.data(), name.size());
      if ((flushed_names.insert(name.data()).second || types == Hdf5Library::kFileType) &&
          library.flush_file(object, Hdf5Library::kLocalScope) < 0) {
        return make_error(ErrorCode::kSystem, "cannot flush the HDF5 file {}", name.data());
      }
    }
  }
  return Ok{};
}

}  // namespace

bool has_dataset_libraries() {
  return !find_library_copies<NetcdfLibrary>().empty() || !find_library_copies<Hdf5Library>().empty();
}

Result<> flush_dataset_files(const std::vector<OpenDescriptor>& descriptors, bool includes_netcdf) {
  for (const Hdf5Library& library : find_library_copies<Hdf5Library>()) {
    // A thread that waits in a callback of a thread-safe libhdf5 holds that library's lock.
    if (!can_run_without_waiting(
            [library] { library.count_objects(Hdf5Library::kAllFiles, Hdf5Library::kFileType); })) {
      return Ok{};
    }
  }
  for (const NetcdfLibrary& library : find_library_copies<NetcdfLibrary>()) {
    if (includes_netcdf) {
      FLOE_RETURN_IF_ERROR(flush_netcdf_files(library));
    }
  }
  for (const Hdf5Library& library : find_library_copies<Hdf5Library>()) {
    FLOE_RETURN_IF_ERROR(flush_hdf5_files(library));
  }
  if (!find_library_copies<Hdf5Library>().empty()) {
    clear_hdf5_write_flags(descriptors);
  }
  return Ok{};
}

}  // namespace floe
