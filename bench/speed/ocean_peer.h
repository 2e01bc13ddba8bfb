#pragma once

#include "message_passing.h"

namespace floe::bench {

/// Runs floe-ocean's model, with the same kernel, layout and digest. Parses `RELIEF WINDS STEP_COUNT [REFINEMENT]`.
/// Throws std::exception on failure.
void run_ocean(MessagePassingCommunicator& communicator, std::span<char*> arguments);

}  // namespace floe::bench
