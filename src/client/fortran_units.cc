#include "client/fortran_units.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "base/system_error.h"
#include "client/file_kinds.h"
#include "client/import_table.h"
#include "client/loaded_libraries.h"
#include "client/machine_code.h"

namespace floe {

/// The parameter block of an INQUIRE statement in the ABI of libgfortran.so.5. FLUSH reads the fields up to `iostat`.
struct FortranStatement {
  static constexpr int32_t kHasIostat = 1 << 5;
  static constexpr int32_t kHasNumber = 1 << 9;
  static constexpr int32_t kHasRecordLength = 1 << 12;
  static constexpr int32_t kHasFile = 1 << 14;
  static constexpr int32_t kHasAccess = 1 << 15;
  static constexpr int32_t kHasForm = 1 << 16;
  static constexpr int32_t kHasAction = 1 << 19;
  static constexpr int32_t kHasMoreFlags = INT32_MIN;
  // Of `more_flags`.
  static constexpr int32_t kHasAsynchronous = 1 << 0;
  static constexpr int32_t kHasPending = 1 << 5;
  static constexpr int32_t kHasSize = 1 << 6;

  int32_t flags = 0;
  int32_t unit = 0;
  const char* source_name = "libfloe";
  int32_t source_line = 0;
  std::array<void*, 2> unused_message_fields{};
  int32_t* iostat = nullptr;
  std::array<void*, 2> unused_state_fields{};
  int32_t* number = nullptr;
  std::array<void*, 2> unused_record_fields{};
  int64_t* record_length = nullptr;
  void* unused_position_field = nullptr;
  const char* file = nullptr;
  size_t file_size = 0;
  size_t access_size = 0;
  char* access = nullptr;
  char* form = nullptr;
  size_t form_size = 0;
  std::array<void*, 4> unused_mode_fields{};
  size_t action_size = 0;
  char* action = nullptr;
  std::array<void*, 22> unused_text_fields{};
  int32_t more_flags = 0;
  char* asynchronous = nullptr;
  size_t asynchronous_size = 0;
  std::array<void*, 8> unused_editing_fields{};
  int32_t* is_pending = nullptr;
  int64_t* size = nullptr;
  std::array<void*, 32> unused_trailing_fields{};
};

// A program that links libgfortran statically exports those of these that it contains, because libfloe names them.
extern "C" [[gnu::weak, gnu::visibility("default")]] void call_fortran_flush(const int32_t* unit) __asm__(
    "_gfortran_flush_i4");
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_flush(FortranStatement* statement) __asm__(
    "_gfortran_st_flush");
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_inquire(FortranStatement* statement) __asm__(
    "_gfortran_st_inquire");
extern "C" [[gnu::weak, gnu::visibility("default")]] int32_t get_fortran_descriptor(const int32_t* unit) __asm__(
    "_gfortran_fnum_i4");

namespace {

/// NEWUNIT= gives the first free number from this one down.
constexpr int32_t kFirstNewUnit = -10;
constexpr int32_t kMaxSearchedUnit = 1024;

using Descriptors = std::vector<OpenDescriptor>;

/// The entry points of one copy of libgfortran. Each may be null.
struct FortranRuntime {
  /// `call flush(unit)`. A null `unit` stands for all units but the negative ones, which NEWUNIT= gives.
  decltype(&call_fortran_flush) call_flush = nullptr;
  decltype(&run_fortran_flush) run_flush = nullptr;
  decltype(&run_fortran_inquire) run_inquire = nullptr;
  /// `fnum(unit)`, which is -1 unless the unit is open. It crashes on an internal unit.
  decltype(&get_fortran_descriptor) get_descriptor = nullptr;
  /// Of the shared library that contains them, or empty for a static copy.
  std::string path;
};

std::vector<FortranRuntime> find_fortran_runtimes() {
  constexpr const char* kAbiVersion = "GFORTRAN_8";
  std::vector<FortranRuntime> runtimes;
  bool is_linked_statically = run_fortran_flush != nullptr || call_fortran_flush != nullptr;
  visit_loaded_libraries([&](void* library) {
    FortranRuntime runtime{
        reinterpret_cast<decltype(&call_fortran_flush)>(::dlsym(library, "_gfortran_flush_i4")),
        reinterpret_cast<decltype(&run_fortran_flush)>(::dlvsym(library, "_gfortran_st_flush", kAbiVersion)),
        reinterpret_cast<decltype(&run_fortran_inquire)>(::dlvsym(library, "_gfortran_st_inquire", kAbiVersion)),
        reinterpret_cast<decltype(&get_fortran_descriptor)>(::dlsym(library, "_gfortran_fnum_i4"))};
    Dl_info object{};
    if (runtime.call_flush == nullptr ||
        std::ranges::count(runtimes, runtime.call_flush, &FortranRuntime::call_flush) != 0 ||
        ::dladdr(reinterpret_cast<void*>(runtime.call_flush), &object) == 0) {
      return;
    }
    runtime.path = object.dli_fname;
    runtimes.push_back(runtime);
    is_linked_statically = is_linked_statically && runtime.call_flush != call_fortran_flush;
  });
  if (is_linked_statically) {
    runtimes.push_back({call_fortran_flush, run_fortran_flush, run_fortran_inquire, get_fortran_descriptor});
  }
  return runtimes;
}

// libgfortran reports no failure of a flush, so only errno shows it.
Result<> check_fortran_flush(auto flush) {
  errno = 0;
  flush();
  return errno == 0 || errno == EINTR ? Result<>(Ok{}) : make_system_error("cannot flush a Fortran unit");
}

std::optional<int32_t> find_unit_of_file(const FortranRuntime& runtime, const std::string& path) {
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
  return status != 0 || unit == kNoUnit ? std::nullopt : std::optional(unit);
}

// FLUSH would take the status of an asynchronous READ from the program's WAIT, and at the end of the file it would
// leave the unit locked. An inquiry of the size also flushes, and does neither.
Result<> flush_asynchronous_unit(const FortranRuntime& runtime, int32_t unit) {
  constexpr auto kPollPeriod = std::chrono::microseconds(100);
  int32_t status = 0;
  int32_t is_pending = 0;
  int64_t size = 0;
  FortranStatement inquiry{.flags = FortranStatement::kHasIostat | FortranStatement::kHasMoreFlags,
                           .unit = unit,
                           .iostat = &status,
                           .more_flags = FortranStatement::kHasPending,
                           .is_pending = &is_pending,
                           .size = &size};
  for (runtime.run_inquire(&inquiry); status == 0 && is_pending != 0; runtime.run_inquire(&inquiry)) {
    std::this_thread::sleep_for(kPollPeriod);
  }
  inquiry.more_flags = FortranStatement::kHasSize;
  return check_fortran_flush([&] { runtime.run_inquire(&inquiry); });
}

Result<> flush_unit(const FortranRuntime& runtime, int32_t unit) {
  int32_t status = 0;
  char action = 0;
  char asynchronous = 0;
  FortranStatement statement{
      .flags = FortranStatement::kHasIostat | FortranStatement::kHasAction | FortranStatement::kHasMoreFlags,
      .unit = unit,
      .iostat = &status,
      .action_size = 1,
      .action = &action,
      .more_flags = FortranStatement::kHasAsynchronous,
      .asynchronous = &asynchronous,
      .asynchronous_size = 1};
  runtime.run_inquire(&statement);
  if (asynchronous == 'Y' && action == 'R') {
    return flush_asynchronous_unit(runtime, unit);
  }
  statement.flags = FortranStatement::kHasIostat;
  Result<> result = check_fortran_flush([&] { runtime.run_flush(&statement); });
  if (asynchronous == 'Y' && status != 0) {
    return make_error(ErrorCode::kSystem, "an asynchronous WRITE to Fortran unit {} failed with iostat {}", unit,
                      status);
  }
  return result;
}

/// A finished internal unit stays open without a stream, and its flush would crash. It is always sequential, formatted
/// and open for reading and writing, with the length of its variable as the record length.
bool is_external_output_unit(const FortranRuntime& runtime, int32_t unit) {
  int32_t status = 0;
  int64_t record_length = 0;
  char access = 0;
  char form = 0;
  std::array<char, 5> action{};
  FortranStatement inquiry{.flags = FortranStatement::kHasIostat | FortranStatement::kHasRecordLength |
                                    FortranStatement::kHasAccess | FortranStatement::kHasForm |
                                    FortranStatement::kHasAction,
                           .unit = unit,
                           .iostat = &status,
                           .record_length = &record_length,
                           .access_size = 1,
                           .access = &access,
                           .form = &form,
                           .form_size = 1,
                           .action_size = action.size(),
                           .action = action.data()};
  runtime.run_inquire(&inquiry);
  const std::string_view action_prefix(action.data(), action.size());
  const bool may_be_internal = access == 'S' && form == 'F' && record_length < INT32_MAX;
  return status == 0 && (action_prefix == "WRITE" || (action_prefix == "READW" && !may_be_internal));
}

/// INQUIRE names only one of the units of a file, so the others must be searched by their numbers. Omits the units of
/// the descriptors for which `is_omitted` holds.
std::vector<int32_t> find_output_units(const FortranRuntime& runtime, int32_t first_unit, int32_t last_unit,
                                       const Descriptors& descriptors, auto is_omitted) {
  std::vector<int32_t> units;
  for (int32_t unit = first_unit; unit <= last_unit; ++unit) {
    const bool is_reserved = unit < 0 && unit > kFirstNewUnit;
    if (!is_reserved && is_external_output_unit(runtime, unit)) {
      units.push_back(unit);
    }
  }
  for (const OpenDescriptor& descriptor : descriptors) {
    if (descriptor.is_writable && std::invoke(is_omitted, descriptor)) {
      std::erase_if(units, [&](int32_t unit) {
        return runtime.get_descriptor != nullptr ? runtime.get_descriptor(&unit) == descriptor.number
                                                 : find_unit_of_file(runtime, descriptor.path) == unit;
      });
    }
  }
  return units;
}

/// Returns the units of all writable descriptors but input pipes, or nothing if one of them may have been missed.
/// `units` are known already.
std::optional<std::vector<int32_t>> find_all_output_units(const FortranRuntime& runtime, std::vector<int32_t> units,
                                                          const Descriptors& descriptors) {
  std::set<int> unmatched_descriptors;
  for (const OpenDescriptor& descriptor : descriptors) {
    // The node gives a task /dev/null as a writable stdin.
    if (descriptor.is_writable && !descriptor.is_input_pipe && descriptor.number != STDIN_FILENO) {
      if (const std::optional<int32_t> unit = find_unit_of_file(runtime, descriptor.path)) {
        units.push_back(*unit);
        // libgfortran opens no file without O_CLOEXEC.
        if (descriptor.number <= STDERR_FILENO || ::fcntl(descriptor.number, F_GETFD) == FD_CLOEXEC) {
          unmatched_descriptors.insert(descriptor.number);
        }
      }
    }
  }
  const auto match_descriptors = [&] {
    for (const int32_t unit : units) {
      unmatched_descriptors.erase(runtime.get_descriptor(&unit));
    }
    return unmatched_descriptors.empty();
  };
  if (!match_descriptors()) {
    std::ranges::copy(find_output_units(runtime, 0, kMaxSearchedUnit, descriptors, &OpenDescriptor::is_input_pipe),
                      std::back_inserter(units));
  }
  return match_descriptors() ? std::optional(std::move(units)) : std::nullopt;
}

Result<> flush_units(const FortranRuntime& runtime, const Descriptors& descriptors) {
  const bool can_inquire = runtime.run_inquire != nullptr && runtime.run_flush != nullptr;
  std::vector<int32_t> units;
  bool has_shared_file = false;
  for (const OpenDescriptor& descriptor : descriptors) {
    if (descriptor.kind == OutputKind::kStandardStream) {
      has_shared_file |= descriptor.number > STDERR_FILENO;
    } else if (descriptor.kind == OutputKind::kRegularFile && descriptor.is_writable && can_inquire) {
      if (const std::optional<int32_t> unit = find_unit_of_file(runtime, descriptor.path)) {
        units.push_back(*unit);
        has_shared_file |= descriptor.has_other_descriptors;
      }
    }
  }
  if (has_shared_file && can_inquire) {
    const int32_t last_unit = runtime.call_flush != nullptr ? kFirstNewUnit : kMaxSearchedUnit;
    // A named pipe is open for both directions by default, and may be input.
    const auto is_other_file = [](const OpenDescriptor& descriptor) { return descriptor.kind == OutputKind::kOther; };
    std::ranges::copy(find_output_units(runtime, -kMaxSearchedUnit, last_unit, descriptors, is_other_file),
                      std::back_inserter(units));
  }
  for (const int32_t unit : units) {
    FLOE_RETURN_IF_ERROR(flush_unit(runtime, unit));
  }
  if (runtime.call_flush == nullptr) {
    return Ok{};
  }
  // The flush of all units discards the read-ahead of an unformatted pipe, whose next READ then fails.
  const bool must_select_units = can_inquire && runtime.get_descriptor != nullptr &&
                                 std::ranges::any_of(descriptors, &OpenDescriptor::is_input_pipe);
  const auto output_units = must_select_units ? find_all_output_units(runtime, units, descriptors) : std::nullopt;
  if (!output_units) {
    return check_fortran_flush([&] { runtime.call_flush(nullptr); });
  }
  for (const int32_t unit : *output_units) {
    if (unit >= 0) {  // As in the flush of all units.
      FLOE_RETURN_IF_ERROR(check_fortran_flush([&] { runtime.call_flush(&unit); }));
    }
  }
  return Ok{};
}

/// Whether the libgfortran that contains `address` exports what `flush_fortran_units` calls.
bool is_reachable_runtime(const void* address) {
  Dl_info caller{};
  link_map* map = nullptr;
  if (::dladdr1(address, &caller, reinterpret_cast<void**>(&map), RTLD_DL_LINKMAP) == 0) {
    return false;
  }
  // `dlopen` could run other libraries' constructors before that of libgfortran has returned.
  const auto has_entry_points = [](dl_phdr_info* object, size_t /*size*/, void* base) {
    const std::string_view names = get_symbol_names(*object);
    return static_cast<int>(object->dlpi_addr == reinterpret_cast<uintptr_t>(base) &&
                            names.find("_gfortran_st_inquire") != std::string_view::npos &&
                            names.find("_gfortran_st_flush") != std::string_view::npos &&
                            (*object->dlpi_name == 0 || names.find("GFORTRAN_8") != std::string_view::npos));
  };
  return ::dl_iterate_phdr(has_entry_points, reinterpret_cast<void*>(map->l_addr)) != 0;
}

/// Replaces getenv.
const char* get_environment_variable(const char* name) {
  const std::string_view key = name;
  if (key == "GFORTRAN_UNBUFFERED_ALL" && !is_reachable_runtime(__builtin_return_address(0))) {
    return "y";
  }
  for (char** entry = environ; !key.empty() && entry != nullptr && *entry != nullptr; ++entry) {
    if (std::strncmp(*entry, name, key.size()) == 0 && (*entry)[key.size()] == '=') {
      return *entry + key.size() + 1;
    }
  }
  return nullptr;
}

}  // namespace

void unbuffer_hidden_fortran_runtimes() {
  static_cast<void>(redirect_function("getenv", reinterpret_cast<uintptr_t>(&get_environment_variable)));
}

Result<> flush_fortran_units() {
  thread_local uint64_t load_count = 0;
  thread_local std::vector<FortranRuntime> runtimes;
  if (const uint64_t count = count_library_loads(); std::exchange(load_count, count) != count) {
    runtimes = find_fortran_runtimes();
  }
  if (runtimes.empty()) {
    return Ok{};
  }
  const Result<Descriptors> descriptors = list_open_descriptors();
  FLOE_RETURN_IF_ERROR(descriptors);
  for (const FortranRuntime& runtime : runtimes) {
    // Another thread may unload the library, which closes its units.
    const LibraryHandle library = open_loaded_library(runtime.path);
    if (runtime.path.empty() ||
        (library && ::dlsym(library.get(), "_gfortran_flush_i4") == reinterpret_cast<void*>(runtime.call_flush))) {
      FLOE_RETURN_IF_ERROR(flush_units(runtime, *descriptors));
    }
  }
  return Ok{};
}

}  // namespace floe
