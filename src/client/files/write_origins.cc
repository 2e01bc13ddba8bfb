#include "client/files/write_origins.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <fstream>
#include <utility>

#include "client/files/buffering_libraries.h"
#include "client/interception/import_table.h"
#include "client/interception/loaded_libraries.h"

namespace floe {

extern "C" int print_checked(FILE* stream, int flag, const char* format, va_list arguments) __asm__("__vfprintf_chk");

namespace {

constexpr uint32_t kRequiredStepCount = 2;
constexpr int kMaxFrameCount = 256;

/// What is known of the writes to one descriptor.
struct WriteOrigin {
  std::atomic<ino_t> inode = 0;
  /// The steps in which the program has written, up to kRequiredStepCount, and the last of them.
  std::atomic<uint32_t> step_count = 0;
  std::atomic<uint64_t> last_step = 0;
  std::atomic<bool> has_library_write = false;
};

std::array<WriteOrigin, 1024> origins;
std::atomic<uint64_t> current_step = 0;

WriteOrigin* find_origin(int descriptor) {
  return descriptor >= 0 && descriptor < std::ssize(origins) ? &origins[descriptor] : nullptr;
}

ino_t read_regular_inode(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) ? status.st_ino : 0;
}

/// Whether an unknown library has a frame between the caller of libfloe and the step's beginning.
bool is_called_by_library() {
  std::array<void*, kMaxFrameCount> frames{};
  bool has_left_libfloe = false;
  for (void* const frame : std::span(frames).first(::backtrace(frames.data(), kMaxFrameCount))) {
    Dl_info symbol{};
    link_map* object = nullptr;
    if (::dladdr1(frame, &symbol, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) == 0) {
      return true;
    }
    const std::string_view path = object->l_name;
    if (object->l_ld == &_DYNAMIC[0] && has_left_libfloe) {
      return false;
    }
    has_left_libfloe |= path.empty();
    if (!path.empty() && !is_known_library(path)) {
      return true;
    }
  }
  return false;
}

void record_write(int descriptor, bool is_from_program) {
  WriteOrigin* const origin = find_origin(descriptor);
  if (origin == nullptr || origin->has_library_write) {
    return;
  }
  if (!is_from_program) {
    origin->has_library_write = true;
  } else if (const uint64_t step = current_step;
             origin->step_count < kRequiredStepCount && origin->last_step.exchange(step) != step) {
    const int saved_errno = errno;
    origin->inode = read_regular_inode(descriptor);
    if (origin->inode != 0 && is_called_by_library()) {
      origin->has_library_write = true;
    }
    ++origin->step_count;
    errno = saved_errno;
  }
}

class FileBufferAccess : std::filebuf {
 public:
  static int get_descriptor(std::filebuf& buffer) {
    return buffer.is_open() ? (buffer.*&FileBufferAccess::_M_file).fd() : -1;
  }
};

enum class HandleKind : uint8_t { kDescriptor, kCStream, kCppStream };

int get_descriptor(HandleKind kind, long handle) {
  if (kind == HandleKind::kCppStream) {
    auto* const buffer = dynamic_cast<std::filebuf*>(reinterpret_cast<std::ostream*>(handle)->rdbuf());
    return buffer == nullptr ? -1 : FileBufferAccess::get_descriptor(*buffer);
  }
  return kind == HandleKind::kCStream ? reinterpret_cast<FILE*>(handle)->_fileno : static_cast<int>(handle);
}

/// A function with at most four parameters, each an integer or a pointer.
struct WriteFunction {
  const char* name;
  HandleKind kind;
  size_t handle_index = 0;
};

constexpr auto kWriteFunctions = std::to_array<WriteFunction>({
    {"write", HandleKind::kDescriptor},
    {"writev", HandleKind::kDescriptor},
    {"pwrite", HandleKind::kDescriptor},
    {"pwrite64", HandleKind::kDescriptor},
    {"fwrite", HandleKind::kCStream, 3},
    {"fwrite_unlocked", HandleKind::kCStream, 3},
    {"fputs", HandleKind::kCStream, 1},
    {"fputc", HandleKind::kCStream, 1},
    {"putc", HandleKind::kCStream, 1},
    {"vfprintf", HandleKind::kCStream},
    {"__vfprintf_chk", HandleKind::kCStream},
    // `write`, `put`, and the two functions behind `operator<<` for strings.
    {"_ZNSo5writeEPKcl", HandleKind::kCppStream},
    {"_ZNSo3putEc", HandleKind::kCppStream},
    {"_ZSt16__ostream_insertIcSt11char_traitsIcEERSt13basic_ostreamIT_T0_ES6_PKS3_l", HandleKind::kCppStream},
    {"_ZStlsISt11char_traitsIcEERSt13basic_ostreamIcT_ES5_PKc", HandleKind::kCppStream},
});

std::array<long (*)(long, long, long, long), kWriteFunctions.size()> original_functions{};

// The return address could not tell the caller, since a library may end with a jump to the function.
template <bool IsFromProgram, size_t Index>
long forward_write(long first, long second, long third, long fourth) {
  constexpr WriteFunction kFunction = kWriteFunctions[Index];
  record_write(get_descriptor(kFunction.kind, std::array{first, second, third, fourth}[kFunction.handle_index]),
               IsFromProgram);
  return original_functions[Index](first, second, third, fourth);
}

template <bool IsFromProgram>
int forward_checked_print(FILE* stream, int flag, const char* format, ...) {  // NOLINT(cert-dcl50-cpp)
  record_write(stream->_fileno, IsFromProgram);
  va_list arguments;
  va_start(arguments, format);
  const int result = print_checked(stream, flag, format, arguments);
  va_end(arguments);
  return result;
}

template <bool IsFromProgram>
int forward_print(FILE* stream, const char* format, ...) {  // NOLINT(cert-dcl50-cpp)
  record_write(stream->_fileno, IsFromProgram);
  va_list arguments;
  va_start(arguments, format);
  const int result = print_checked(stream, 0, format, arguments);
  va_end(arguments);
  return result;
}

template <bool IsFromProgram, size_t... Indexes>
auto list_redirections(std::index_sequence<Indexes...> /*indexes*/) {
  return std::array{Redirection("fprintf", &forward_print<IsFromProgram>),
                    Redirection("__fprintf_chk", &forward_checked_print<IsFromProgram>),
                    Redirection(kWriteFunctions[Indexes].name, &forward_write<IsFromProgram, Indexes>)...};
}

}  // namespace

// The executable of Python writes for the libraries of the program.
void observe_write_origins() {
  static uint64_t observed_load_count = 0;
  if (const uint64_t load_count = count_library_loads(); std::exchange(observed_load_count, load_count) == load_count) {
    return;
  }
  if (::dlsym(RTLD_DEFAULT, "Py_IsInitialized") != nullptr || !has_unknown_library()) {
    return;
  }
  for (size_t index = 0; index < kWriteFunctions.size(); ++index) {
    if (original_functions[index] == nullptr &&
        !find_function(RTLD_DEFAULT, kWriteFunctions[index].name, original_functions[index])) {
      return;
    }
  }
  constexpr auto kIndexes = std::make_index_sequence<kWriteFunctions.size()>();
  if (redirect_imports(list_redirections<false>(kIndexes), is_unknown_object)) {
    std::ignore = redirect_imports(list_redirections<true>(kIndexes), is_program_object);
  }
}

void advance_write_step() {
  current_step.store(current_step.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

void reset_write_origin(int descriptor) {
  if (WriteOrigin* const origin = find_origin(descriptor)) {
    origin->step_count = 0;
    origin->last_step = 0;
    origin->has_library_write = false;
  }
}

bool is_written_by_program(int descriptor) {
  const WriteOrigin* const origin = find_origin(descriptor);
  return origin != nullptr && origin->step_count >= kRequiredStepCount && !origin->has_library_write &&
         origin->inode == read_regular_inode(descriptor) && !may_use_streaming_encoder();
}

}  // namespace floe
