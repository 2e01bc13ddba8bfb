#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/memory_shortage.h"
#include "base/signal_blocker.h"

namespace floe {

/// Destroys `object`, which has about `byte_count` bytes, on a new thread if that would take over a millisecond.
/// Its destructor only frees memory. Returning a GiB to the kernel takes up to 250 ms.
template <typename T>
void destroy_in_background(T object, size_t byte_count) {
  constexpr size_t kMaxInlineByteCount = size_t{4} << 20;
  if (byte_count > kMaxInlineByteCount) {
    const SignalBlocker signal_blocker;  // The new thread inherits the mask.
    create_thread([object = std::move(object)]() mutable { const T destroyed = std::move(object); }).detach();
  }
}

template <typename Element>
void destroy_in_background(std::vector<Element> elements) {
  const size_t byte_count = elements.size() * sizeof(Element);
  destroy_in_background(std::move(elements), byte_count);
}

}  // namespace floe
