#pragma once

#include <spdlog/spdlog.h>

#include "base/future.h"

namespace floe {

/// Lets `future` run with no caller waiting for it, and logs its failure as that of `activity`, a string literal.
/// kDisconnected, which means that its owner was destroyed or deposed, is no failure.
template <typename T>
void run_in_background(const char* activity, Future<T> future) {
  future.then([activity](const Result<T>& result) {
    if (!result && !result.has_error(ErrorCode::kDisconnected)) {
      spdlog::warn("{} failed: {}", activity, result.error().message);
    }
  });
}

}  // namespace floe
