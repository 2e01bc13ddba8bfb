#pragma once

#include <string>
#include <vector>

#include "base/duration.h"

namespace floe {

/// Waits until each `tee` or `cat` that reads this process's stdout or stderr has written all of its input. Returns the
/// files of those that have done so within `timeout`. Neither program has a buffer.
std::vector<std::string> drain_tee_filters(Duration timeout);

}  // namespace floe
