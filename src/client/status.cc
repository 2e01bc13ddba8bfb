#include <string>

#include "client/client.h"

namespace floe {
namespace {

thread_local std::string last_error_message;

}  // namespace

floe_status report_error(const Error& error) {
  last_error_message = error.message;
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return FLOE_INVALID_ARGUMENT;
    case ErrorCode::kNotFound:
      return FLOE_NOT_FOUND;
    case ErrorCode::kNoSpace:
      return FLOE_NO_SPACE;
    case ErrorCode::kRolledBack:
      return FLOE_ROLLED_BACK;
    case ErrorCode::kDisconnected:
      return FLOE_DISCONNECTED;
    default:
      return FLOE_UNAVAILABLE;
  }
}

Result<> check_not_null(const void* pointer, const char* parameter_name) {
  if (pointer == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "{} is NULL", parameter_name);
  }
  return Ok{};
}

}  // namespace floe

floe_status floe_report_invalid_argument(const char* message) {
  return floe::run_api_call([&]() -> floe::Result<> {
    FLOE_RETURN_IF_ERROR(floe::check_not_null(message, "message"));
    return floe::Error{floe::ErrorCode::kInvalidArgument, message};
  });
}

const char* floe_get_last_error() { return floe::last_error_message.c_str(); }
