#pragma once

#include <memory>
#include <utility>

namespace floe {

/// Public base of every class with member coroutines or with callbacks that capture `this`.
///
/// Once the object is destroyed its coroutines never resume and its guarded callbacks do nothing. A suspended
/// coroutine is destroyed later, so the destructors of its locals must not use the object.
class AsyncScope {
 public:
  AsyncScope() = default;
  AsyncScope(const AsyncScope&) = delete;
  AsyncScope& operator=(const AsyncScope&) = delete;

  /// Expires when this object is destroyed.
  std::weak_ptr<void> get_lifetime() const { return lifetime_; }

  /// Wraps a void `callback` so that it does nothing once this object is destroyed.
  template <typename Callable>
  auto guard(Callable callback) const {
    return [lifetime = get_lifetime(), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!lifetime.expired()) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

 protected:
  ~AsyncScope() = default;

 private:
  std::shared_ptr<void> lifetime_ = std::make_shared<char>();
};

}  // namespace floe
