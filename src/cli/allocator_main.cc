// Makes the allocations of a node's libraries, such as OpenSSL and glibc, wait for memory as `new` does. These
// functions replace those of the whole program, so only `floe` links this file. They forward to the next allocator,
// which may be that of LD_PRELOAD, and so need no `free` of their own.
#include <dlfcn.h>

#include <atomic>
#include <cstdlib>
#include <new>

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
