// glibc keeps the start function of each thread in its control block, and exports that field's offset for debuggers.
// The kernel knows the head of the thread's robust list, which is in the same block.
#include "client/files/program_threads.h"

#include <dlfcn.h>
#include <link.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string_view>
#include <thread>
#include <vector>

#include "base/duration.h"
#include "base/pages.h"
#include "client/interception/readable_memory.h"
#include "client/threads.h"

namespace floe {
namespace {

constexpr auto kWorkerLibraries =
    std::to_array<std::string_view>({"/libgomp", "/libomp", "/libiomp", "openblas", "numexpr", "blosc", "/libcuda",
                                     "/libopen-pal", "/libpmix", "/libucs"});

constexpr auto kFlushedLibraries =
    std::to_array<std::string_view>({"/libnetcdf", "/libhdf5", "/libz.", "/libgfortran"});
/// How long a Python thread may take to return from a library and to wait for the interpreter's lock.
constexpr Duration kBlockingTimeout = 1s;

/// Returns 0 if the C library does not export it.
uintptr_t get_thread_function_offset() {
  static const auto* const field =
      static_cast<const uint32_t*>(::dlsym(RTLD_DEFAULT, "_thread_db_pthread_start_routine"));
  return field == nullptr ? 0 : field[2];  // After the field's size and its element count.
}

uintptr_t get_robust_list_address(pid_t thread_id) {
  uintptr_t address = 0;
  size_t size = 0;
  ::syscall(SYS_get_robust_list, thread_id, &address, &size);
  return address;
}

bool is_worker_thread(pid_t thread_id, const std::filesystem::path& directory) {
  const uintptr_t control_block = get_robust_list_address(thread_id) - (get_robust_list_address(0) - ::pthread_self());
  void* function = nullptr;
  Dl_info object{};
  if (get_thread_function_offset() != 0 &&
      copy_if_readable(control_block + get_thread_function_offset(), std::span(&function, 1)) &&
      ::dladdr(function, &object) != 0 && std::ranges::any_of(kWorkerLibraries, [&](std::string_view name) {
        return std::string_view(object.dli_fname).find(name) != std::string_view::npos;
      })) {
    return true;
  }
  std::string name;
  std::ifstream(directory / "comm") >> name;
  return name == "floe-watchdog";
}

/// Whether `is_accepted` accepts the id and the /proc directory of each thread that `has_other_program_threads` counts.
bool are_all_program_threads(absl::FunctionRef<bool(pid_t, const std::filesystem::path&)> is_accepted) {
  const auto is_in_parallel_region = reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "omp_in_parallel"));
  const auto threads = list_own_threads();
  return threads && (is_in_parallel_region == nullptr || is_in_parallel_region() == 0) &&
         std::ranges::all_of(*threads, [&](const auto& thread) {
           return thread.first == ::gettid() || is_worker_thread(thread.first, thread.second) ||
                  is_accepted(thread.first, thread.second);
         });
}

using AddressRanges = std::vector<std::pair<uintptr_t, uintptr_t>>;

AddressRanges list_flushed_library_code() {
  AddressRanges ranges;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* result) {
        const std::string_view path = object->dlpi_name;
        for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (header.p_type == PT_LOAD && (header.p_flags & PF_X) != 0 &&
              std::ranges::any_of(kFlushedLibraries, [&](auto name) { return path.find(name) != path.npos; })) {
            const uintptr_t address = object->dlpi_addr + header.p_vaddr;
            static_cast<AddressRanges*>(result)->emplace_back(address, address + header.p_memsz);
          }
        }
        return 0;
      },
      &ranges);
  return ranges;
}

/// Whether the stack may have a return address in one of kFlushedLibraries. It ends below the control block.
bool may_be_inside_library(pid_t thread_id, uintptr_t stack_pointer) {
  const uintptr_t control_block = get_robust_list_address(thread_id);
  const uintptr_t end_address = control_block > stack_pointer ? control_block : UINTPTR_MAX;
  const AddressRanges ranges = list_flushed_library_code();
  std::array<uintptr_t, kPageSize / sizeof(uintptr_t)> page{};
  for (uintptr_t address = stack_pointer; address < end_address; address = (address / kPageSize + 1) * kPageSize) {
    const std::span words =
        std::span(page).first(std::min(kPageSize - address % kPageSize, end_address - address) / sizeof(uintptr_t));
    if (!copy_if_readable(address, words)) {
      break;
    }
    for (const auto& [start, end] : ranges) {
      if (std::ranges::any_of(words,
                              [start = start, end = end](uintptr_t word) { return word >= start && word < end; })) {
        return true;
      }
    }
  }
  return false;
}

/// Whether the thread is blocked in a system call outside kFlushedLibraries.
bool is_blocked_outside_libraries(pid_t thread_id, const std::filesystem::path& directory, bool may_wake_by_itself) {
  // proc(5): the call's number, its six arguments, the stack pointer and the program counter.
  long number = -1;
  std::array<uintptr_t, 7> values{};
  std::ifstream fields(directory / "syscall");
  fields >> number >> std::hex;
  for (uintptr_t& value : values) {
    fields >> value;
  }
  const bool waits_for_thread = number == SYS_futex && (values[1] & FUTEX_PRIVATE_FLAG) != 0 && values[3] == 0;
  return fields && (may_wake_by_itself || waits_for_thread) && !may_be_inside_library(thread_id, values.back());
}

}  // namespace

bool has_other_program_threads() {
  return !are_all_program_threads(
      [](pid_t /*thread_id*/, const std::filesystem::path& /*directory*/) { return false; });
}

// A thread that was running during the first pass may have woken one that the pass had already accepted.
bool are_program_threads_idle() {
  const auto is_idle = [](pid_t thread_id, const std::filesystem::path& directory) {
    return is_blocked_outside_libraries(thread_id, directory, false);
  };
  return are_all_program_threads(is_idle) && are_all_program_threads(is_idle);
}

bool run_beside_program_threads(absl::FunctionRef<void()> flush) {
  const auto lock_interpreter = reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "PyGILState_Ensure"));
  const auto unlock_interpreter = reinterpret_cast<void (*)(int)>(::dlsym(RTLD_DEFAULT, "PyGILState_Release"));
  const auto has_interpreter = reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "Py_IsInitialized"));
  const bool is_free_threaded = ::dlsym(RTLD_DEFAULT, "_Py_DecRefShared") != nullptr;
  if (are_program_threads_idle()) {
    flush();
    return true;
  }
  if (has_interpreter == nullptr || has_interpreter() == 0 || is_free_threaded) {
    return false;
  }
  const int lock_state = lock_interpreter();
  const auto deadline = std::chrono::steady_clock::now() + kBlockingTimeout;
  const bool are_outside = are_all_program_threads([deadline](pid_t thread_id, const std::filesystem::path& directory) {
    while (!is_blocked_outside_libraries(thread_id, directory, true)) {
      if (std::chrono::steady_clock::now() > deadline) {
        return false;
      }
      std::this_thread::sleep_for(1ms);
    }
    return true;
  });
  if (are_outside) {
    flush();
  }
  unlock_interpreter(lock_state);
  return are_outside;
}

}  // namespace floe
