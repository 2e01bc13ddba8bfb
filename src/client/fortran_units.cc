#include "client/fortran_units.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/system_error.h"
#include "client/file_kinds.h"
#include "client/loaded_libraries.h"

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

std::vector<FortranRuntime> find_fortran_runtimes() {
  constexpr const char* kAbiVersion = "GFORTRAN_8";
  std::vector<FortranRuntime> runtimes;
  bool is_linked_statically = run_fortran_flush != nullptr || call_fortran_flush != nullptr;
  visit_loaded_libraries([&](void* library) {
    const FortranRuntime runtime{
        reinterpret_cast<decltype(&call_fortran_flush)>(::dlsym(library, "_gfortran_flush_i4")),
        reinterpret_cast<decltype(&run_fortran_flush)>(::dlvsym(library, "_gfortran_st_flush", kAbiVersion)),
        reinterpret_cast<decltype(&run_fortran_inquire)>(::dlvsym(library, "_gfortran_st_inquire", kAbiVersion))};
    if (runtime.call_flush == nullptr || std::ranges::count(runtimes, runtime) != 0) {
      return false;
    }
    runtimes.push_back(runtime);
    is_linked_statically = is_linked_statically && runtime.call_flush != call_fortran_flush;
    return true;
  });
  if (is_linked_statically) {
    runtimes.push_back({call_fortran_flush, run_fortran_flush, run_fortran_inquire});
  }
  return runtimes;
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
