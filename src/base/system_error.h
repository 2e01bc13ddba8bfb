#pragma once

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace floe {

/// Returns "<operation>: <description of errno>". The code is kNotFound for ENOENT, kNoSpace for ENOSPC and EDQUOT,
/// and otherwise kSystem. Call it directly after the failed call, with arguments that do not change errno.
template <typename... Arguments>
Error make_system_error(fmt::format_string<Arguments...> operation, Arguments&&... arguments) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kSystem;
  if (error_number == ENOENT) {
    code = ErrorCode::kNotFound;
  } else if (error_number == ENOSPC || error_number == EDQUOT) {
    code = ErrorCode::kNoSpace;
  }
  return make_error(code, "{}: {}", fmt::format(operation, std::forward<Arguments>(arguments)...),
                    std::generic_category().message(error_number));
}

}  // namespace floe
