#include "client/fortran_units.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/system_error.h"

namespace floe {

/// The parameter block of an INQUIRE statement in the ABI of libgfortran.so.5. FLUSH reads the fields up to `iostat`.
struct FortranStatement {
  static constexpr int32_t kHasIostat = 1 << 5;
  static constexpr int32_t kHasNumber = 1 << 9;
  static constexpr int32_t kHasFile = 1 << 14;

  int32_t flags = 0;
  int32_t unit = 0;
  const char* source_name = "libfloe";
  int32_t source_line = 0;
  std::array<void*, 2> unused_message_fields{};
  int32_t* iostat = nullptr;
  std::array<void*, 2> unused_state_fields{};
  int32_t* number = nullptr;
  std::array<void*, 4> unused_record_fields{};
  const char* file = nullptr;
  size_t file_size = 0;
  std::array<void*, 64> unused_trailing_fields{};
};

// A program that links libgfortran statically exports those of these that it contains, because libfloe names them.
extern "C" [[gnu::weak, gnu::visibility("default")]] void call_fortran_flush(const int32_t* unit) __asm__(
    "_gfortran_flush_i4");
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_flush(FortranStatement* statement) __asm__(
    "_gfortran_st_flush");
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_inquire(FortranStatement* statement) __asm__(
    "_gfortran_st_inquire");

namespace {

/// The entry points of one copy of libgfortran. Each may be null.
struct FortranRuntime {
  /// `call flush(unit)`. A null `unit` stands for all units but the negative ones, which NEWUNIT= gives.
  decltype(&call_fortran_flush) call_flush = nullptr;
  decltype(&run_fortran_flush) run_flush = nullptr;
  decltype(&run_fortran_inquire) run_inquire = nullptr;

  bool operator==(const FortranRuntime&) const = default;
};

uint64_t count_library_loads() {
  uint64_t load_count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, size_t /*size*/, void* result) {
        *static_cast<uint64_t*>(result) = library->dlpi_adds;
        return 1;
      },
      &load_count);
  return load_count;
}

std::vector<std::string> list_loaded_libraries() {
  std::vector<std::string> paths;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, size_t /*size*/, void* result) {
        static_cast<std::vector<std::string>*>(result)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

// A Python wheel may bundle its own copy under another name, so every library is searched.
std::vector<FortranRuntime> find_fortran_runtimes() {
  constexpr const char* kAbiVersion = "GFORTRAN_8";
  std::vector<FortranRuntime> runtimes;
  bool is_linked_statically = run_fortran_flush != nullptr || call_fortran_flush != nullptr;
  for (const std::string& path : list_loaded_libraries()) {
    void* library = path.empty() ? nullptr : ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) {
      continue;
    }
    const FortranRuntime runtime{
        reinterpret_cast<decltype(&call_fortran_flush)>(::dlsym(library, "_gfortran_flush_i4")),
        reinterpret_cast<decltype(&run_fortran_flush)>(::dlvsym(library, "_gfortran_st_flush", kAbiVersion)),
        reinterpret_cast<decltype(&run_fortran_inquire)>(::dlvsym(library, "_gfortran_st_inquire", kAbiVersion))};
    if (runtime.call_flush != nullptr && std::ranges::count(runtimes, runtime) == 0) {
      runtimes.push_back(runtime);  // `library` stays open, so that the addresses stay valid.
      is_linked_statically = is_linked_statically && runtime.call_flush != call_fortran_flush;
    } else {
      ::dlclose(library);
    }
  }
  ::dlerror();  // The program must not see the failed lookups.
  if (is_linked_statically) {
    runtimes.push_back({call_fortran_flush, run_fortran_flush, run_fortran_inquire});
  }
  return runtimes;
}

/// Returns the links in /proc of the regular files that are open for writing.
Result<std::vector<std::string>> list_writable_descriptors() {
  std::vector<std::string> links;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; !error && entry != end;
       entry.increment(error)) {
    // The permissions of the link are the access mode of the descriptor.
    struct stat status {};
    if (::stat(entry->path().c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
        ::lstat(entry->path().c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0) {
      links.push_back(entry->path());
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list the open files to flush: {}", error.message());
  }
  return links;
}

// libgfortran reports no failure of a flush, so only errno shows it.
Result<> check_fortran_flush(auto flush) {
  errno = 0;
  flush();
  return errno == 0 || errno == EINTR ? Result<>(Ok{}) : make_system_error("cannot flush a Fortran unit");
}

Result<> flush_unit_of_file(const FortranRuntime& runtime, const std::string& path) {
  constexpr int32_t kNoUnit = -1;
  int32_t status = 0;
  int32_t unit = kNoUnit;
  FortranStatement inquiry{
      .flags = FortranStatement::kHasIostat | FortranStatement::kHasNumber | FortranStatement::kHasFile,
      .iostat = &status,
      .number = &unit,
      .file = path.data(),
      .file_size = path.size()};
  runtime.run_inquire(&inquiry);
  if (status != 0 || unit == kNoUnit) {
    return Ok{};
  }
  FortranStatement flush{.flags = FortranStatement::kHasIostat, .unit = unit, .iostat = &status};
  return check_fortran_flush([&] { runtime.run_flush(&flush); });
}

}  // namespace

Result<> flush_fortran_units() {
  thread_local uint64_t load_count = 0;
  thread_local std::vector<FortranRuntime> runtimes;
  if (const uint64_t count = count_library_loads(); std::exchange(load_count, count) != count) {
    runtimes = find_fortran_runtimes();
  }
  if (runtimes.empty()) {
    return Ok{};
  }
  const Result<std::vector<std::string>> paths = list_writable_descriptors();
  FLOE_RETURN_IF_ERROR(paths);
  for (const FortranRuntime& runtime : runtimes) {
    if (runtime.run_inquire != nullptr && runtime.run_flush != nullptr) {
      for (const std::string& path : *paths) {
        FLOE_RETURN_IF_ERROR(flush_unit_of_file(runtime, path));
      }
    }
    if (runtime.call_flush != nullptr) {
      FLOE_RETURN_IF_ERROR(check_fortran_flush([&] { runtime.call_flush(nullptr); }));
    }
  }
  return Ok{};
}

}  // namespace floe
