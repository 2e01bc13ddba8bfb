// Waiting for the first of several futures.
#pragma once

#include <memory>

#include "base/future.h"

namespace floe {

/// Completes as the first of its arguments to complete does, with a value or an error. Among those that are already
/// ready, the leftmost wins. The operations behind the others continue, and their results are discarded.
template <typename T, std::same_as<Future<T>>... Others>
Future<T> when_any(Future<T> first, Others... others) {
  auto promise = std::make_shared<Promise<T>>();
  const auto complete = [promise](Result<T> result) { promise->set(std::move(result)); };
  first.then(complete);
  (others.then(complete), ...);
  return promise->get_future();
}

/// Completes as `future` does, or with `error` as soon as `signal` completes or is abandoned.
template <typename T>
Future<T> fail_on_signal(Future<T> future, Future<> signal, Error error) {
  Promise<T> failure;
  Future<T> result = when_any(std::move(future), failure.get_future());
  signal.then([failure = std::move(failure), error = std::move(error)](const Result<>& /*outcome*/) mutable {
    failure.set(std::move(error));
  });
  return result;
}

namespace internal {

template <typename T>
Future<> repeat_while_pending(const AsyncScope& /*scope*/, std::shared_ptr<Promise<T>> promise,
                              Function<Future<>()> check) {
  while (promise->is_pending()) {
    const Result<> result = co_await check().as_result();
    if (!result) {
      promise->set(result.error());
    }
  }
  co_return Ok{};
}

}  // namespace internal

/// Completes as `future` does, or with the first error of `check`. `check` is called at once and again whenever its
/// previous future has completed, for as long as `future` is pending and `scope` exists.
template <typename T>
Future<T> supervise_future(const AsyncScope& scope, Future<T> future, Function<Future<>()> check) {
  auto promise = std::make_shared<Promise<T>>();
  future.then([promise](Result<T> result) { promise->set(std::move(result)); });
  internal::repeat_while_pending(scope, promise, std::move(check)).detach();
  return promise->get_future();
}

}  // namespace floe
