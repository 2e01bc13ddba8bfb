// Makes the allocations of a node's libraries, such as OpenSSL, glibc and Asio, wait for memory as `new` does. These
// functions replace those of the whole program, so only `floe` links this file. They forward to the next allocator,
// which may be that of LD_PRELOAD, and so need no `free` of their own.
#include <dlfcn.h>
#include <sys/epoll.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <new>
#include <thread>

#include "base/memory_shortage.h"

namespace {

/// Calls the next definition of `Function`, which is named `name`. In a node, it repeats a call that fails.
template <auto* Function, typename... Arguments>
void* allocate_block(const char* name, bool is_empty, Arguments... arguments) {
  using Allocator = void*(Arguments...);
  static constinit std::atomic<Allocator*> next_function = nullptr;
  auto allocate = next_function.load(std::memory_order_relaxed);
  if (allocate == nullptr) {
    next_function = allocate = reinterpret_cast<Allocator*>(::dlsym(RTLD_NEXT, name));
  }
  void* block = allocate(arguments...);
  for (bool may_retry = true; block == nullptr && !is_empty && may_retry && std::get_new_handler() != nullptr;) {
    may_retry = floe::sleep_after_failed_allocation();
    block = allocate(arguments...);
  }
  return block;
}

}  // namespace

extern "C" void* malloc(size_t size) noexcept { return allocate_block<malloc>("malloc", size == 0, size); }

extern "C" void* calloc(size_t nmemb, size_t size) noexcept {
  return allocate_block<calloc>("calloc", nmemb == 0 || size == 0, nmemb, size);
}

extern "C" void* realloc(void* ptr, size_t size) noexcept {
  return allocate_block<realloc>("realloc", size == 0, ptr, size);
}

// Asio throws if it cannot register a descriptor. ENOSPC is the account's limit on that memory, `max_user_watches`.
extern "C" int epoll_ctl(int epfd, int op, int fd, epoll_event* event) noexcept {
  static const auto next_function = reinterpret_cast<decltype(&epoll_ctl)>(::dlsym(RTLD_NEXT, "epoll_ctl"));
  while (next_function(epfd, op, fd, event) != 0) {
    if ((errno != ENOMEM && errno != ENOSPC) || std::get_new_handler() == nullptr) {
      return -1;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return 0;
}
