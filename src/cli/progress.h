// Messages on stderr. For the main thread only.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace floe::cli {

/// Shows what a wait is for; call it at every poll. A terminal has one line that is overwritten. Anything else gets a
/// line at most once a second, and a repeated `text` only every 30 seconds. The first second of a command is silent.
void show_progress(std::string_view text);

/// Returns a bar such as "[####....]".
std::string format_bar(uint64_t done_count, uint64_t total_count, size_t width = 20);

/// Erases the progress line of a terminal, before other output.
void clear_progress();

/// Prints a line that stays.
void print_message(std::string_view text);

}  // namespace floe::cli
