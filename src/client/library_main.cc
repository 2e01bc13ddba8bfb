// The initialization of libfloe.so. Programs that link floe_client statically, such as `floe`, do not have it.
#include <cstdlib>

#include "client/interception/inline_call_trap.h"
#include "client/interception/system_calls.h"
#include "client/tasks/termination_filter.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

/// Most programs have one thread at this point, so none is midway through the instructions that are overwritten.
/// floe_connect reports a failure.
[[gnu::constructor]] void initialize_library() {
  static_cast<void>(prepare_interception());
  prepare_futex_trap();
  handle_inherited_traps();
  if (std::getenv(kTaskTokenVariable) != nullptr) {
    install_initial_termination_filter();
  }
}

}  // namespace
}  // namespace floe
