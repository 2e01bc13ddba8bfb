#pragma once

#include <array>
#include <cstddef>
#include <initializer_list>
#include <span>
#include <string>

namespace floe::ocean {

using Sha256 = std::array<unsigned char, 32>;

/// Hashes the concatenation of `parts`.
Sha256 compute_sha256(std::initializer_list<std::span<const std::byte>> parts);

/// In hexadecimal.
std::string format_sha256(const Sha256& hash);

}  // namespace floe::ocean
