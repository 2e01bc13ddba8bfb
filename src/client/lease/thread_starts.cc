#include "client/lease/thread_starts.h"

#include <sched.h>

#include <atomic>
#include <clocale>

#include "client/interception/import_table.h"
#include "client/interception/loaded_libraries.h"
#include "client/interception/machine_code.h"
#include "client/lease/lease_fence.h"

namespace floe {
namespace {

/// Replaces __ctype_init, which points the thread's character tables at those of its locale, as `uselocale` does.
void initialize_fenced_thread() {
  ::uselocale(::uselocale(nullptr));
  LeaseFence::fence_current_thread();
}

/// The last three parameters are variadic, and the kernel reads only those that `flags` names.
int clone_fenced_thread(int (*function)(void*), void* stack, int flags, void* argument, pid_t* parent_thread_id,
                        void* thread_pointer, pid_t* child_thread_id) {
  const auto start = [&] {
    return ::clone(function, stack, flags, argument, parent_thread_id, thread_pointer, child_thread_id);
  };
  return (flags & CLONE_THREAD) != 0 ? LeaseFence::run_with_spare_timer(start) : start();
}

}  // namespace

// glibc calls that function in every new thread, while its signals are blocked. Unlike a redirected import of
// pthread_create, it covers `thrd_create`, the library's own threads, and libraries that are loaded later.
Result<> hook_thread_start() {
  return redirect_function("__ctype_init", reinterpret_cast<uintptr_t>(&initialize_fenced_thread));
}

Result<> redirect_thread_creation() {
  static std::atomic<uint64_t> redirected_load_count = 0;
  const uint64_t load_count = count_library_loads();
  if (redirected_load_count != load_count) {
    const Redirection redirection("clone", &clone_fenced_thread);
    FLOE_RETURN_IF_ERROR(redirect_imports(
        {&redirection, 1}, [](std::string_view names) { return names.find("clone") != std::string_view::npos; }));
    redirected_load_count = load_count;
  }
  return Ok{};
}

}  // namespace floe
