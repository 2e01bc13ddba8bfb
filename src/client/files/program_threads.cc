// glibc keeps the start function of each thread in its control block, and exports that field's offset for debuggers.
// The kernel knows the head of the thread's robust list, which is in the same block.
#include "client/files/program_threads.h"

#include <dlfcn.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string_view>

#include "client/interception/readable_memory.h"
#include "client/threads.h"

namespace floe {
namespace {

constexpr auto kWorkerLibraries = std::to_array<std::string_view>({"/libgomp", "/libomp", "/libiomp", "openblas"});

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

}  // namespace

bool has_other_program_threads() {
  const auto is_in_parallel_region = reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "omp_in_parallel"));
  const auto threads = list_own_threads();
  return !threads || (is_in_parallel_region != nullptr && is_in_parallel_region() != 0) ||
         std::ranges::any_of(*threads, [](const auto& thread) {
           return thread.first != ::gettid() && !is_worker_thread(thread.first, thread.second);
         });
}

}  // namespace floe
