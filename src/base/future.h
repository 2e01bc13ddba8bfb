// Single-threaded futures and coroutines.
//
// A function that returns Future<T> may be a coroutine. It starts at once and continues whether or not the future is
// kept. Inside it:
//   T value = co_await future;                        // On an error, the coroutine ends with that error.
//   T value = co_await result;                        // The same for a Result<T>.
//   Result<T> result = co_await future.as_result();   // Handles the error here.
//   co_return value;  co_return error;  co_return Ok{};
// Coroutines take their parameters by value, and lambdas with captures are never coroutines.
//
// GCC 12 destroys braced and lambda temporaries twice in an expression with co_await (GCC bug 99576). Name them first:
// the linter refuses a brace between co_await and the next semicolon.
#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/async_scope.h"
#include "base/executor.h"
#include "base/result.h"

namespace floe {

template <typename T>
class Future;

namespace internal {

template <typename T>
struct FutureState {
  std::optional<Result<T>> result;
  Function<void(Result<T>)> continuation;

  void post_continuation_if_ready() {
    if (result && continuation) {
      post([run = std::exchange(continuation, nullptr), value = std::move(*result)]() mutable {
        run(std::move(value));
      });
    }
  }
};

template <typename T>
struct ResultOf {
  Future<T> future;
};

template <typename T>
class CoroutinePromise;

}  // namespace internal

/// The producer of a Future. Destroying it before `set` completes the future with kDisconnected.
template <typename T = Ok>
class Promise {
 public:
  Promise() = default;
  Promise(Promise&&) noexcept = default;
  Promise& operator=(Promise&& other) noexcept {
    Promise previous(std::move(*this));
    state_ = std::move(other.state_);
    return *this;
  }
  ~Promise() {
    if (is_pending()) {
      set(Error{ErrorCode::kDisconnected, "the operation was abandoned"});
    }
  }

  /// Call at most once.
  Future<T> get_future() { return Future<T>(state_); }
  bool is_pending() const { return state_ && !state_->result; }

  /// The first call wins; later calls do nothing.
  void set(Result<T> result) {
    if (is_pending()) {
      state_->result.emplace(std::move(result));
      state_->post_continuation_if_ready();
    }
  }

 private:
  std::shared_ptr<internal::FutureState<T>> state_ = std::make_shared<internal::FutureState<T>>();
};

/// A Result<T> that may not be ready. It has one consumer: co_await, `then`, `take_result` or `detach`.
template <typename T = Ok>
class [[nodiscard]] Future {
 public:
  using Value = T;
  using promise_type = internal::CoroutinePromise<T>;

  /// A ready future, from a T, an Error or a Result<T>.
  template <typename Ready = T>
  requires std::convertible_to<Ready, Result<T>> Future(Ready&& ready)
      : state_(std::make_shared<internal::FutureState<T>>()) {
    state_->result.emplace(std::forward<Ready>(ready));
  }
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;
  ~Future() = default;

  bool is_ready() const { return state_->result.has_value(); }

  Result<T> take_result() {
    FLOE_CHECK(is_ready());
    return std::move(*state_->result);
  }

  /// Posts `continuation` once the result is ready.
  void then(Function<void(Result<T>)> continuation) {
    state_->continuation = std::move(continuation);
    state_->post_continuation_if_ready();
  }

  /// States that the result is not needed.
  void detach() {}

  /// Makes co_await yield the Result<T> in place of propagating its error.
  internal::ResultOf<T> as_result() { return {std::move(*this)}; }

 private:
  friend class Promise<T>;
  explicit Future(std::shared_ptr<internal::FutureState<T>> state) : state_(std::move(state)) {}

  std::shared_ptr<internal::FutureState<T>> state_;
};

namespace internal {

struct FrameDeleter {
  void operator()(void* address) const { std::coroutine_handle<>::from_address(address).destroy(); }
};

template <typename T, bool kPropagatesError>
class Awaiter {
 public:
  explicit Awaiter(Future<T> future) : future_(std::move(future)) {}

  bool await_ready() {
    if (future_.is_ready()) {
      result_.emplace(future_.take_result());
    }
    return result_ && !must_propagate(*result_);
  }

  template <typename CallerPromise>
  void await_suspend(std::coroutine_handle<CallerPromise> caller) {
    std::unique_ptr<void, FrameDeleter> frame(caller.address());
    if (result_) {
      caller.promise().return_value(result_->error());
      return;
    }
    future_.then([this, caller, frame = std::move(frame)](Result<T> result) mutable {
      if (caller.promise().is_scope_destroyed()) {
        return;
      }
      if (must_propagate(result)) {
        caller.promise().return_value(result.error());
        return;
      }
      result_.emplace(std::move(result));
      std::coroutine_handle<>::from_address(frame.release()).resume();
    });
  }

  auto await_resume() {
    if constexpr (kPropagatesError) {
      return *std::move(*result_);
    } else {
      return std::move(*result_);
    }
  }

 private:
  static bool must_propagate(const Result<T>& result) { return kPropagatesError && !result; }

  Future<T> future_;
  std::optional<Result<T>> result_;
};

template <typename T>
class CoroutinePromise {
 public:
  CoroutinePromise() = default;
  /// Selected for a member of an AsyncScope, and for a function whose first parameter is one.
  /// GCC 12 matches the object parameter only against `Scope&`, and deduces `Scope` as a reference.
  template <typename Scope, typename... Parameters>
  requires std::derived_from<std::remove_cvref_t<Scope>, AsyncScope>
  explicit CoroutinePromise(Scope& scope, Parameters&... /*parameters*/) : lifetime_(scope.get_lifetime()) {}

  bool is_scope_destroyed() const { return lifetime_ && lifetime_->expired(); }

  Future<T> get_return_object() { return promise_.get_future(); }
  std::suspend_never initial_suspend() noexcept { return {}; }
  std::suspend_never final_suspend() noexcept { return {}; }
  void return_value(Result<T> result) { promise_.set(std::move(result)); }
  void unhandled_exception() { std::terminate(); }

  template <typename U>
  Awaiter<U, true> await_transform(Future<U>&& future) {
    return Awaiter<U, true>(std::move(future));
  }
  template <typename U>
  Awaiter<U, true> await_transform(Result<U> result) {
    return Awaiter<U, true>(std::move(result));
  }
  template <typename U>
  Awaiter<U, false> await_transform(ResultOf<U>&& wrapper) {
    return Awaiter<U, false>(std::move(wrapper.future));
  }

 private:
  Promise<T> promise_;
  std::optional<std::weak_ptr<void>> lifetime_;
};

}  // namespace internal

/// Completes with the values of `futures`, in order, or with the first error in that order.
template <typename T>
Future<std::vector<T>> wait_for_all(std::vector<Future<T>> futures) {
  std::vector<T> values;
  values.reserve(futures.size());
  for (Future<T>& future : futures) {
    T value = co_await std::move(future);
    values.push_back(std::move(value));
  }
  co_return std::move(values);
}

/// A condition variable for coroutines: `while (!predicate) { co_await condition.wait(); }`.
class Condition {
 public:
  Future<> wait() { return waiters_.emplace_back().get_future(); }
  bool has_waiters() const { return !waiters_.empty(); }

  void notify_all() {
    for (Promise<>& waiter : std::exchange(waiters_, {})) {
      waiter.set(Ok{});
    }
  }

 private:
  std::vector<Promise<>> waiters_;
};

}  // namespace floe
