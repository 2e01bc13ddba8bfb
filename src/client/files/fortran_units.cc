// libgfortran's flush of all units omits those from NEWUNIT=, and breaks a unit that reads a pipe. But an inquiry about
// the size of a file flushes its unit.
#include "client/files/fortran_units.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <array>
#include <filesystem>
#include <set>

#include "client/interception/file_kinds.h"
#include "client/interception/loaded_libraries.h"

namespace floe {

/// The parameter block of an INQUIRE statement in the ABI of libgfortran.so.5.
struct FortranInquiry {
  static constexpr int32_t kHasIostat = 1 << 5;
  static constexpr int32_t kHasOpened = 1 << 8;
  static constexpr int32_t kHasFile = 1 << 14;
  static constexpr int32_t kHasMoreFlags = INT32_MIN;
  static constexpr int32_t kHasSize = 1 << 6;

  int32_t flags = kHasIostat | kHasOpened | kHasFile | kHasMoreFlags;
  int32_t unit = 0;
  const char* source_name = "libfloe";
  std::array<void*, 3> unused_message_fields{};
  int32_t* iostat = nullptr;
  int32_t* unused_exist_field = nullptr;
  int32_t* is_opened = nullptr;
  std::array<void*, 5> unused_state_fields{};
  const char* file = nullptr;
  size_t file_size = 0;
  std::array<void*, 32> unused_mode_fields{};
  int32_t more_flags = kHasSize;
  std::array<void*, 11> unused_editing_fields{};
  int64_t* size = nullptr;
  std::array<void*, 32> unused_trailing_fields{};
};

// A program that links libgfortran statically exports this, because libfloe names it.
extern "C" [[gnu::weak, gnu::visibility("default")]] void run_fortran_inquiry(FortranInquiry* inquiry) __asm__(
    "_gfortran_st_inquire");

std::set<int> flush_fortran_units() {
  std::set<decltype(&run_fortran_inquiry)> runtimes{run_fortran_inquiry};
  visit_loaded_libraries([&](void* library) {
    runtimes.insert(
        reinterpret_cast<decltype(&run_fortran_inquiry)>(::dlvsym(library, "_gfortran_st_inquire", "GFORTRAN_8")));
  });
  runtimes.erase(nullptr);
  std::set<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const std::string& path = entry.path().native();
    if (int descriptor = 0; absl::SimpleAtoi(entry.path().filename().native(), &descriptor) &&
                            (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY &&
                            classify_output(descriptor) != OutputKind::kOther) {
      for (const auto inquire : runtimes) {
        int32_t status = 0;
        int32_t is_opened = 0;
        int64_t size = 0;
        FortranInquiry inquiry{
            .iostat = &status, .is_opened = &is_opened, .file = path.data(), .file_size = path.size(), .size = &size};
        inquire(&inquiry);
        if (status == 0 && is_opened != 0) {
          descriptors.insert(descriptor);
        }
      }
    }
  }
  return descriptors;
}

}  // namespace floe
