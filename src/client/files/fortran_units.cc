// libgfortran's flush of all units omits those from NEWUNIT=, and breaks a unit that reads a pipe. So libfloe asks for
// the unit of each file. That inquiry also writes the unit's complete records, even if the unit is asynchronous.
#include "client/files/fortran_units.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <map>
#include <optional>

#include "client/interception/file_kinds.h"
#include "client/interception/import_table.h"
#include "client/interception/loaded_libraries.h"

namespace floe {

/// The parameter block of an INQUIRE statement in the ABI of libgfortran.so.5. That of FLUSH ends with `iostat`.
struct FortranInquiry {
  static constexpr int32_t kHasIostat = 1 << 5;
  static constexpr int32_t kHasOpened = 1 << 8;
  static constexpr int32_t kHasNumber = 1 << 9;
  static constexpr int32_t kHasFile = 1 << 14;
  static constexpr int32_t kHasMoreFlags = INT32_MIN;
  static constexpr int32_t kHasAsynchronous = 1 << 0;
  static constexpr int32_t kHasSize = 1 << 6;

  int32_t flags = kHasIostat | kHasOpened | kHasNumber | kHasFile | kHasMoreFlags;
  int32_t unit = 0;
  const char* source_name = "libfloe";
  std::array<void*, 3> unused_message_fields{};
  int32_t* iostat = nullptr;
  int32_t* unused_exist_field = nullptr;
  int32_t* is_opened = nullptr;
  int32_t* number = nullptr;
  std::array<void*, 4> unused_state_fields{};
  const char* file = nullptr;
  size_t file_size = 0;
  std::array<void*, 32> unused_mode_fields{};
  int32_t more_flags = kHasAsynchronous | kHasSize;
  char* asynchronous = nullptr;
  size_t asynchronous_size = 0;
  std::array<void*, 9> unused_editing_fields{};
  int64_t* size = nullptr;
  std::array<void*, 32> unused_trailing_fields{};
};

// A program that links libgfortran statically exports those that it has, because libfloe names them.
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_inquiry(FortranInquiry* inquiry) __asm__(
    "_gfortran_st_inquire");
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_flush(FortranInquiry* statement) __asm__(
    "_gfortran_st_flush");
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_seek(
    int32_t* unit, int64_t* offset, int32_t* origin, int32_t* status) __asm__("_gfortran_fseek_sub");

namespace {

/// The entry points of one copy of libgfortran. Only `inquire` is never null.
struct FortranRuntime {
  decltype(&run_fortran_inquiry) inquire = run_fortran_inquiry;
  decltype(&run_fortran_flush) flush = run_fortran_flush;
  decltype(&run_fortran_seek) seek = run_fortran_seek;

  bool find_functions(void* handle) {
    inquire = reinterpret_cast<decltype(inquire)>(::dlvsym(handle, "_gfortran_st_inquire", "GFORTRAN_8"));
    return inquire != nullptr && find_function(handle, "_gfortran_st_flush", flush) &&
           find_function(handle, "_gfortran_fseek_sub", seek);
  }
  bool operator==(const FortranRuntime&) const = default;
};

std::vector<FortranRuntime> list_runtimes() {
  std::vector<FortranRuntime> runtimes = find_library_copies<FortranRuntime>();
  if (run_fortran_inquiry != nullptr &&
      std::ranges::count(runtimes, &run_fortran_inquiry, &FortranRuntime::inquire) == 0) {
    runtimes.emplace_back();
  }
  return runtimes;
}

struct FortranUnit {
  int32_t number = 0;
  bool is_asynchronous = false;
};

std::optional<FortranUnit> find_unit(const FortranRuntime& runtime, int descriptor) {
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  int32_t status = 0;
  int32_t is_opened = 0;
  int32_t number = 0;
  int64_t size = 0;
  char asynchronous = 0;
  FortranInquiry inquiry{.iostat = &status,
                         .is_opened = &is_opened,
                         .number = &number,
                         .file = path.data(),
                         .file_size = path.size(),
                         .asynchronous = &asynchronous,
                         .asynchronous_size = 1,
                         .size = &size};
  runtime.inquire(&inquiry);
  return status == 0 && is_opened != 0 ? std::optional(FortranUnit{number, asynchronous == 'Y'}) : std::nullopt;
}

// Only FLUSH writes the text of non-advancing output. On an asynchronous unit it would take the status of a pending
// transfer from the program's WAIT.
bool flush_unit(const FortranRuntime& runtime, const FortranUnit& unit) {
  if (unit.is_asynchronous || runtime.flush == nullptr) {
    return false;
  }
  int32_t status = 0;
  FortranInquiry statement{.flags = FortranInquiry::kHasIostat, .unit = unit.number, .iostat = &status};
  runtime.flush(&statement);
  return status == 0;
}

/// The beginning of the parameter block of a READ statement.
struct FortranRead {
  static constexpr int32_t kHasPosition = 1 << 17;

  int32_t flags;
  int32_t unit;
  std::array<void*, 18> unused_fields;
  int64_t position;
};

struct MovedUnit {
  int64_t previous_offset = 0;
  int64_t offset = 0;
  /// The Fortran module has moved it with POS=, whose value a stream unit counts apart from the offset.
  bool has_position = false;
  std::atomic<bool> has_read = false;
};

/// The units of the shared libgfortran that `seek_fortran_unit` has moved.
struct MovedUnits {
  static constexpr const char* kLibraryName = "libgfortran.so.5";

  std::map<int32_t, MovedUnit> unit_by_number;
  decltype(&run_fortran_seek) seek = nullptr;
  void (*tell)(int32_t* unit, int64_t* offset) = nullptr;
  void (*begin_read)(FortranRead* statement) = nullptr;

  MovedUnits() {
    if (void* const library = ::dlopen(kLibraryName, RTLD_LAZY | RTLD_NOLOAD);
        library != nullptr && find_function(library, "_gfortran_ftell_i8_sub", tell) &&
        find_function(library, "_gfortran_st_read", begin_read)) {
      find_function(library, "_gfortran_fseek_sub", seek);
    }
  }
};

MovedUnits& get_moved_units() {
  static auto* const units = new MovedUnits();  // Never destroyed: an exit handler may read.
  return *units;
}

/// Replaces the first call of a READ statement.
void begin_fortran_read(FortranRead* statement) {
  MovedUnits& units = get_moved_units();
  if (const auto found = units.unit_by_number.find(statement->unit);
      found != units.unit_by_number.end() && !found->second.has_read.exchange(true)) {
    MovedUnit& moved = found->second;
    int64_t offset = 0;
    units.tell(&statement->unit, &offset);
    const bool must_return = offset == moved.offset && (statement->flags & FortranRead::kHasPosition) == 0;
    if (must_return && moved.has_position) {
      statement->flags |= FortranRead::kHasPosition;
      statement->position = moved.previous_offset + 1;
    } else if (int32_t origin = SEEK_SET; must_return) {
      units.seek(&statement->unit, &moved.previous_offset, &origin, nullptr);
    }
  }
  units.begin_read(statement);
}

}  // namespace

bool has_fortran_runtime() { return !list_runtimes().empty(); }

bool flush_fortran_unit(int descriptor) {
  return std::ranges::any_of(list_runtimes(), [descriptor](const FortranRuntime& runtime) {
    const std::optional<FortranUnit> unit = find_unit(runtime, descriptor);
    return unit && flush_unit(runtime, *unit);
  });
}

void flush_fortran_output() {
  const std::vector<FortranRuntime> runtimes = list_runtimes();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (int descriptor = 0; absl::SimpleAtoi(entry.path().filename().native(), &descriptor) &&
                            (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY &&
                            classify_output(descriptor) != OutputKind::kOther) {
      for (const FortranRuntime& runtime : runtimes) {
        find_unit(runtime, descriptor);
      }
    }
  }
}

bool seek_fortran_unit(int descriptor, int64_t offset) {
  for (const FortranRuntime& runtime : list_runtimes()) {
    if (std::optional<FortranUnit> unit = find_unit(runtime, descriptor)) {
      if (int32_t origin = SEEK_SET; runtime.seek != nullptr && flush_unit(runtime, *unit)) {
        if (MovedUnits& units = get_moved_units(); units.seek == runtime.seek) {
          MovedUnit& moved = units.unit_by_number[unit->number];
          units.tell(&unit->number, &moved.offset);
          moved.has_position = std::exchange(moved.offset, offset) == offset;
          moved.previous_offset = ::lseek(descriptor, 0, SEEK_CUR);
        }
        runtime.seek(&unit->number, &offset, &origin, nullptr);
      }
      return true;
    }
  }
  return false;
}

void redirect_fortran_reads() {
  if (!get_moved_units().unit_by_number.empty()) {
    // After a failure, a READ finds the end of the file, and reports that to the program.
    std::ignore =
        redirect_imports(std::array{Redirection("_gfortran_st_read", &begin_fortran_read)},
                         [](std::string_view names) { return names.find(MovedUnits::kLibraryName) != names.npos; });
  }
}

}  // namespace floe
