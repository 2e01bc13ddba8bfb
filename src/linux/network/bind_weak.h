#pragma once

#include <functional>
#include <utility>

namespace floe {

/// Wraps `handler` so that it does nothing once `object`, an enable_shared_from_this, is destroyed, and so that
/// `object` stays alive while it runs. Asio runs the handlers of operations whose socket or timer no longer exists.
template <typename Object, typename Handler>
auto bind_weak(Object* object, Handler handler) {
  return [weak = object->weak_from_this(), handler = std::move(handler)](auto&&... arguments) mutable {
    if (const auto owner = weak.lock()) {
      handler(std::forward<decltype(arguments)>(arguments)...);
    }
  };
}

}  // namespace floe
