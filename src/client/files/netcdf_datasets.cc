#include "client/files/netcdf_datasets.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

constexpr int kInvalidIdError = -33;  // NC_EBADID
constexpr int kReadOnlyError = -37;   // NC_EPERM

/// The entry points of one copy of libnetcdf.
struct NetcdfLibrary {
  /// It reads one integer, so unlike the public functions it is safe while another thread uses the library.
  int (*count_datasets)() = nullptr;
  int (*close_dataset)(int dataset) = nullptr;
  int (*get_format)(int dataset, int* format, int* mode) = nullptr;
  int (*get_path)(int dataset, size_t* size, char* path) = nullptr;
  int (*set_fill_mode)(int dataset, int mode, int* previous_mode) = nullptr;
  int (*sync_dataset)(int dataset) = nullptr;
  int (*leave_define_mode)(int dataset) = nullptr;
  int (*enter_define_mode)(int dataset) = nullptr;

  bool find_functions(void* handle) {
    find_function(handle, "count_NCList", count_datasets);
    return find_function(handle, "nc_close", close_dataset) &&
           find_function(handle, "nc_inq_format_extended", get_format) &&
           find_function(handle, "nc_inq_path", get_path) && find_function(handle, "nc_set_fill", set_fill_mode) &&
           find_function(handle, "nc_sync", sync_dataset) && find_function(handle, "nc_enddef", leave_define_mode) &&
           find_function(handle, "nc_redef", enter_define_mode);
  }
  int get_dataset_count() const { return count_datasets == nullptr ? 1 : count_datasets(); }
  bool operator==(const NetcdfLibrary&) const = default;
};

// An identifier has the index of its dataset in its upper 16 bits.
void close_library_datasets(const NetcdfLibrary& library) {
  for (int index = 1; index <= INT_MAX >> 16 && library.get_dataset_count() > 0; ++index) {
    if (const int code = library.close_dataset(index << 16); code != 0 && code != kInvalidIdError) {
      fmt::print(stderr, "floe: cannot close the NetCDF dataset with ncid {}: error {}\n", index << 16, code);
    }
  }
}

/// The result is valid until a library is unloaded.
const std::vector<NetcdfLibrary>& get_libraries() {
  thread_local uint64_t load_count = 0;
  thread_local std::vector<NetcdfLibrary> libraries;
  if (const uint64_t count = count_library_loads(); std::exchange(load_count, count) != count) {
    libraries = find_library_copies<NetcdfLibrary>();
  }
  return libraries;
}

/// For a dataset that only nc_close writes completely. It has no descriptor whose offset the two processes would share,
/// and this process later writes the same files again.
bool close_in_child_process(const NetcdfLibrary& library, int dataset) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return false;
  }
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    ::_exit(library.close_dataset(dataset) == 0 && ::write(writer.get(), "", 1) == 1 ? 0 : 1);
  }
  writer.reset();
  // The program's handler of SIGCHLD may take the exit status.
  char byte = 0;
  const bool is_closed = TEMP_FAILURE_RETRY(::read(reader.get(), &byte, 1)) == 1;
  if (child_id > 0) {
    TEMP_FAILURE_RETRY(::waitpid(child_id, nullptr, 0));
  }
  return is_closed;
}

/// Returns whether the files have every record of the dataset. It stays in the mode that it has.
bool sync_dataset(const NetcdfLibrary& library, int dataset, int format, int mode) {
  // From netcdf.h.
  constexpr int kClassicFormat = 1;
  constexpr int kHdf5Format = 2;
  constexpr int kParallelClassicFormat = 4;
  constexpr int kZarrFormat = 10;
  constexpr int kMemoryModes = 0x0008 | 0x8000;
  constexpr int kPersistMode = 0x4000;
  constexpr int kDataModeError = -38;
  // nc_sync reloads the header of a read-only file. An invalid fill mode reveals such a file, and changes no other.
  constexpr int kInvalidFillMode = -1;
  if (int fill_mode = 0; library.set_fill_mode(dataset, kInvalidFillMode, &fill_mode) == kReadOnlyError) {
    return true;
  }
  if ((mode & kMemoryModes) != 0) {
    return (mode & kPersistMode) == 0 || close_in_child_process(library, dataset);
  }
  if (format == kZarrFormat) {  // nc_sync omits the metadata of its variables.
    return close_in_child_process(library, dataset);
  }
  if (format == kHdf5Format) {
    // Until the end of define mode, which also syncs, new dimensions and variables are only in the library's memory.
    if (const int code = library.leave_define_mode(dataset); code != kDataModeError) {
      return code == 0 && library.enter_define_mode(dataset) == 0;
    }
  }
  return (format == kClassicFormat || format == kHdf5Format || format == kParallelClassicFormat) &&
         library.sync_dataset(dataset) == 0;
}

std::string get_dataset_path(const NetcdfLibrary& library, int dataset) {
  size_t size = 0;
  library.get_path(dataset, &size, nullptr);
  std::string path(size + 1, '\0');
  library.get_path(dataset, &size, path.data());
  path.resize(size);
  std::error_code error;
  return std::filesystem::canonical(path, error);
}

}  // namespace

int count_open_datasets() {
  int count = 0;
  for (const NetcdfLibrary& library : get_libraries()) {
    count += library.get_dataset_count();
  }
  return count;
}

bool flush_datasets(std::set<std::string>& flushed_paths) {
  bool are_all_flushed = true;
  for (const NetcdfLibrary& library : get_libraries()) {
    // The sync of a parallel file is collective, and its ncid may differ between the ranks. So they go by path.
    std::set<std::tuple<std::string, int, int, int>> datasets;
    const int dataset_count = library.count_datasets == nullptr ? INT_MAX : library.count_datasets();
    for (int index = 1; index <= INT_MAX >> 16 && std::ssize(datasets) < dataset_count; ++index) {
      if (int format = 0, mode = 0; library.get_format(index << 16, &format, &mode) == 0) {
        datasets.emplace(get_dataset_path(library, index << 16), index << 16, format, mode);
      }
    }
    for (const auto& [path, dataset, format, mode] : datasets) {
      if (sync_dataset(library, dataset, format, mode)) {
        flushed_paths.insert(get_dataset_path(library, dataset));  // The sync may have created the file.
      } else {
        are_all_flushed = false;
      }
    }
  }
  return are_all_flushed;
}

void close_datasets() { std::ranges::for_each(find_library_copies<NetcdfLibrary>(), close_library_datasets); }

}  // namespace floe
