#pragma once

#include <string>
#include <string_view>

namespace floe::cli {

/// Replaces control characters, line breaks included, and invalid UTF-8 with escapes such as \x1b. Text from a user, a
/// file or a server passes through this on its way to a terminal.
std::string make_printable(std::string_view text);

}  // namespace floe::cli
