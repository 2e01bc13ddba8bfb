// Escapes text for a terminal, a shell or a systemd unit.
#pragma once

#include <string>
#include <string_view>

namespace floe::cli {

/// Replaces control characters, line breaks included, and invalid UTF-8 with escapes such as \x1b. Text from a user, a
/// file or a server passes through this on its way to a terminal.
std::string make_printable(std::string_view text);

/// Whether `text` has only ASCII letters, digits and characters of `punctuation`.
bool is_literal_word(std::string_view text, std::string_view punctuation);
/// Each returns `text` as one word, which is quoted only if necessary.
std::string quote_for_shell(const std::string& text);
std::string quote_for_systemd(const std::string& text);

}  // namespace floe::cli
