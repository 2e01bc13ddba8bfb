// Whether the UPS software of this machine would halt it before a freeze has completed.
#pragma once

#include <optional>
#include <string>

#include "base/duration.h"
#include "cli/files.h"

namespace floe::cli {

struct HaltCheck {
  std::string detail;
  /// Empty if the halt waits for a freeze of the whole deadline.
  std::string fix;
};

/// Each returns nothing if `directory` does not configure its program to halt the machine.
std::optional<HaltCheck> check_upsmon(const Path& directory, Duration deadline);
std::optional<HaltCheck> check_apcupsd(const Path& directory, Duration deadline);

}  // namespace floe::cli
