// The internals that the functions of <floe/floe.h> share.
#pragma once

#include <exception>
#include <memory>

#include "client/node_connection.h"
#include "client/space/region_protection.h"
#include "client/space/transfer_window.h"
#include "floe/floe.h"

namespace floe {

class SpaceMapping;

/// Makes the message of `error` this thread's floe_get_last_error, and returns the status for its code.
floe_status report_error(const Error& error);

/// Runs the body of a C function, `Result<T> body()`, and converts its error or exception to a status.
template <typename Body>
floe_status run_api_call(Body body) {
  try {
    const auto result = body();
    return result ? FLOE_OK : report_error(result.error());
  } catch (const std::exception& exception) {
    return report_error({ErrorCode::kSystem, exception.what()});
  }
}

/// Fails with kInvalidArgument if `pointer` is null.
Result<> check_not_null(const void* pointer, const char* parameter_name);

/// For a parameter that receives `size` bytes. Also fails if they overlap a region that the process has opened
/// read-only.
Result<> check_output(const void* pointer, size_t size, const char* parameter_name);

/// Copies `layout` to the fields of the same names in `request`.
Result<> set_layout(auto& request, const floe_array_layout* layout) {
  FLOE_RETURN_IF_ERROR(check_not_null(layout, "layout"));
  FLOE_RETURN_IF_ERROR(check_not_null(layout->element_type, "layout->element_type"));
  if (layout->rank > 0) {
    FLOE_RETURN_IF_ERROR(check_not_null(layout->shape, "layout->shape"));
  }
  request.element_type = layout->element_type;
  request.shape.assign(layout->shape, layout->shape + layout->rank);
  request.is_column_major = layout->is_column_major != 0;
  return Ok{};
}

/// Whether this process has called floe_run_task. Its job then cannot stop while it is in a step or is exiting.
bool has_run_task();

}  // namespace floe

struct floe_client {  // NOLINT(readability-identifier-naming): the C API fixes the name.
  floe::TransferWindow read_window{floe::TransferWindow::kReadCapacity};
  floe::TransferWindow write_window{floe::TransferWindow::kWriteCapacity};
  floe::RegionProtection protection;
  /// Attached: its requests carry the client's generation. Its abandoned reads hold room in `read_window`.
  std::unique_ptr<floe::NodeConnection> connection;
  /// Declared last, because it polls the socket of `connection`.
  std::shared_ptr<floe::SpaceMapping> mapping;
};
