#pragma once

#include <fmt/format.h>

#include <string_view>

namespace floe {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message = {});

}  // namespace floe

/// Aborts, in every build type, if `condition` is false. For bugs only: an operating error is a Result.
/// Optional arguments are a fmt format string and its values.
#define FLOE_CHECK(condition, ...) \
  ((condition)                     \
       ? static_cast<void>(0)      \
       : ::floe::abort_on_failed_check(__FILE__, __LINE__, #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
