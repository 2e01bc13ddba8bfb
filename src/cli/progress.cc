#include "cli/progress.h"

#include <absl/strings/str_split.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <iostream>
#include <string>

#include "cli/quoting.h"
#include "cli/waiting.h"

namespace floe::cli {
namespace {

constexpr Duration kRepeatInterval = 30s;

TimePoint last_output_time = get_time();
std::string last_progress;
bool is_line_shown = false;

}  // namespace

void show_progress(std::string_view text) {
  winsize terminal{};
  const bool is_terminal = ::ioctl(STDERR_FILENO, TIOCGWINSZ, &terminal) == 0 && terminal.ws_col > 0;
  const Duration change_interval = is_line_shown ? 100ms : 1000ms;
  const bool is_repeated = text == last_progress && !is_terminal;
  if (get_time() - last_output_time < (is_repeated ? kRepeatInterval : change_interval)) {
    return;
  }
  last_progress = text;
  if (!is_terminal) {
    print_message(text);
    return;
  }
  std::cerr << fmt::format("\r{}\x1b[K", make_printable(text).substr(0, terminal.ws_col - 1));
  is_line_shown = true;
  last_output_time = get_time();
}

std::string format_bar(uint64_t done_count, uint64_t total_count, size_t width) {
  return fmt::format("[{:.<{}}]", std::string(total_count == 0 ? width : width * done_count / total_count, '#'), width);
}

void clear_progress() {
  if (std::exchange(is_line_shown, false)) {
    std::cerr << "\r\x1b[K";
  }
}

void print_message(std::string_view text) {
  clear_progress();
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(std::string(text), '\n'))) {
    std::cerr << make_printable(line) + "\n";
  }
  last_output_time = get_time();
}

}  // namespace floe::cli
