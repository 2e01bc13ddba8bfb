#pragma once

#include <fmt/format.h>

#include <concepts>
#include <cstdint>
#include <string>
#include <utility>
#include <variant>

#include "base/check.h"

namespace floe {

/// One code for each distinct reaction of a caller. The values are part of the wire protocol.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound,
  kNoSpace,
  kUnavailable,   ///< Refused with no effect. A retry may succeed.
  kRolledBack,    ///< The caller's generation has ended.
  kDisconnected,  ///< The connection or the operation was destroyed. The outcome is unknown.
  kTimeout,       ///< No answer in time. The outcome is unknown.
  kConflict,      ///< A newer version, term or operation supersedes the request.
  kDataLoss,      ///< Stored data is missing or corrupt.
  kSystem,        ///< The operating system or a library failed.
  kBusy,          ///< A holder's disk is reserved for a freeze. The caller repeats the request.
};

struct Error {
  ErrorCode code;
  std::string message;  ///< Names the cause and the values involved. Shown to users.
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

/// The value of an operation that succeeds with no data.
using Ok = std::monostate;

/// A value or an Error. Access to the absent alternative aborts.
template <typename T = Ok>
class [[nodiscard]] Result {
 public:
  template <typename Value = T>
  requires std::convertible_to<Value, T> Result(Value&& value)
      : state_(std::in_place_index<0>, std::forward<Value>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  bool has_error(ErrorCode code) const { return !*this && error().code == code; }

  const Error& error() const {
    FLOE_CHECK(!*this);
    return std::get<1>(state_);
  }
  const T& operator*() const& {
    FLOE_CHECK(*this, "{}", error().message);
    return std::get<0>(state_);
  }
  T& operator*() & { return const_cast<T&>(*std::as_const(*this)); }
  T&& operator*() && { return std::move(**this); }
  const T* operator->() const { return &**this; }
  T* operator->() { return &**this; }

 private:
  std::variant<T, Error> state_;
};

}  // namespace floe

/// Returns the error of `expression`, a Result, from the enclosing function. In a coroutine, use `co_await`.
#define FLOE_RETURN_IF_ERROR(expression)                        \
  do {                                                          \
    if (const auto& floe_result = (expression); !floe_result) { \
      return floe_result.error();                               \
    }                                                           \
  } while (false)
