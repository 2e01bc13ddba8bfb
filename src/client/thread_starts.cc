#include "client/thread_starts.h"

#include <pthread.h>

#include <atomic>
#include <cerrno>
#include <new>

#include "client/import_table.h"
#include "client/lease_fence.h"
#include "client/loaded_libraries.h"

namespace floe {
namespace {

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
};

void* run_fenced_thread(void* start_pointer) {
  const ThreadStart start = *static_cast<ThreadStart*>(start_pointer);
  delete static_cast<ThreadStart*>(start_pointer);
  LeaseFence::fence_current_thread();
  return start.function(start.argument);
}

int create_fenced_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                         void* argument) {
  auto* const start = new (std::nothrow) ThreadStart{function, argument};
  const int error = start == nullptr ? EAGAIN : ::pthread_create(thread, attributes, run_fenced_thread, start);
  if (error != 0) {
    delete start;
  }
  return error;
}

}  // namespace

Result<> redirect_thread_creation() {
  static std::atomic<uint64_t> redirected_load_count = 0;
  const uint64_t load_count = count_library_loads();
  if (redirected_load_count != load_count) {
    const Redirection redirection("pthread_create", &create_fenced_thread);
    FLOE_RETURN_IF_ERROR(redirect_imports({&redirection, 1}, [](std::string_view names) {
      return names.find("pthread_create") != std::string_view::npos;
    }));
    redirected_load_count = load_count;
  }
  return Ok{};
}

}  // namespace floe
