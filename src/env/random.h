#pragma once

#include <random>

namespace floe {

/// The only source of randomness for node code. The simulator seeds it, and a real node seeds it from the kernel.
using Random = std::mt19937_64;

}  // namespace floe
