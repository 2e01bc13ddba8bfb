#include "client/netcdf_datasets.h"

#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <utility>
#include <vector>

#include "client/loaded_libraries.h"

namespace floe {
namespace {

constexpr int kInvalidIdError = -33;   // NC_EBADID
constexpr int kReadOnlyError = -37;    // NC_EPERM
constexpr int kDefineModeError = -39;  // NC_EINDEFINE

/// The entry points of one copy of libnetcdf.
struct NetcdfLibrary {
  /// It reads one integer, so unlike the public functions it is safe while another thread uses the library.
  int (*count_datasets)() = nullptr;
  int (*close_dataset)(int dataset) = nullptr;
  int (*sync_dataset)(int dataset) = nullptr;

  bool has_datasets() const { return count_datasets == nullptr || count_datasets() > 0; }
  bool operator==(const NetcdfLibrary&) const = default;
};

std::vector<NetcdfLibrary> find_libraries() {
  std::vector<NetcdfLibrary> libraries;
  visit_loaded_libraries([&](void* handle) {
    NetcdfLibrary library;
    find_function(handle, "count_NCList", library.count_datasets);
    find_function(handle, "nc_sync", library.sync_dataset);
    if (find_function(handle, "nc_close", library.close_dataset) && std::ranges::count(libraries, library) == 0) {
      libraries.push_back(library);
    }
  });
  return libraries;
}

// An identifier has the index of its dataset in its upper 16 bits.
void close_library_datasets(const NetcdfLibrary& library) {
  for (int index = 1; index <= INT_MAX >> 16 && library.has_datasets(); ++index) {
    if (const int code = library.close_dataset(index << 16); code != 0 && code != kInvalidIdError) {
      fmt::print(stderr, "floe: cannot close the NetCDF dataset with ncid {}: error {}\n", index << 16, code);
    }
  }
}

}  // namespace

bool has_open_datasets() {
  thread_local uint64_t load_count = 0;
  thread_local std::vector<NetcdfLibrary> libraries;
  if (const uint64_t count = count_library_loads(); std::exchange(load_count, count) != count) {
    libraries = find_libraries();
  }
  return std::ranges::any_of(libraries, &NetcdfLibrary::has_datasets);
}

void close_datasets() { std::ranges::for_each(find_libraries(), close_library_datasets); }

Result<> sync_datasets() {
  Result<> result = Ok{};
  for (const NetcdfLibrary& library : find_libraries()) {
    for (int index = 1; index <= INT_MAX >> 16 && library.has_datasets() && library.sync_dataset != nullptr; ++index) {
      // Its peers may be in the same collective call, so a failure does not end the loop.
      if (const int code = library.sync_dataset(index << 16);
          code != 0 && code != kInvalidIdError && code != kReadOnlyError && code != kDefineModeError) {
        result =
            make_error(ErrorCode::kSystem, "cannot sync the NetCDF dataset with ncid {}: error {}", index << 16, code);
      }
    }
  }
  return result;
}

}  // namespace floe
