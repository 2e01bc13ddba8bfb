#pragma once

#include <memory>
#include <system_error>
#include <thread>

namespace floe {

/// Returns false, without sleeping, if only an excessive size explains the failure. Allocates nothing.
bool sleep_after_failed_allocation();

/// A handler for std::set_new_handler that sleeps while the kernel refuses memory, so that a node pauses and keeps its
/// dirty pages. It throws std::bad_alloc if only an excessive size explains the failure.
void wait_for_memory();

/// Repeats a C library's `T* allocate()` until it returns a block.
template <typename Allocate>
auto* retry_allocation(Allocate allocate) {
  while (true) {
    if (auto* const block = allocate()) {
      return block;
    }
    wait_for_memory();
  }
}

/// Like the constructor of std::thread, but waits while the kernel refuses the stack.
template <typename Body>
std::thread create_thread(Body body) {
  const auto shared_body = std::make_shared<Body>(std::move(body));
  while (true) {
    try {
      return std::thread([shared_body] { (*shared_body)(); });
    } catch (const std::system_error&) {
      wait_for_memory();
    }
  }
}

}  // namespace floe
