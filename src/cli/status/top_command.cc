#include "cli/status/top_command.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/status/page_traffic.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

constexpr std::string_view kClearScreen = "\033[H\033[J";
constexpr size_t kDefaultLineCount = 40;

size_t get_line_count() {
  winsize size{};
  return ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 0 ? size.ws_row : kDefaultLineCount;
}

std::string format_freeze_progress(uint64_t dirty_bytes, uint64_t initial_bytes) {
  constexpr size_t kBarWidth = 40;
  return fmt::format("freeze {} {} of {} left to flush\n",
                     format_bar(initial_bytes - dirty_bytes, initial_bytes, kBarWidth), format_size(dirty_bytes),
                     format_size(initial_bytes));
}

/// `initial_dirty_bytes` carries the size of a running freeze from one frame to the next.
std::string format_frame(const wire::StatusReplyT& status, uint64_t& initial_dirty_bytes) {
  std::string text = format_overview(status);
  const bool is_freezing = status.state == wire::ClusterState::kFreezing;
  initial_dirty_bytes = std::max(is_freezing ? initial_dirty_bytes : 0, status.dirty_bytes);
  if (is_freezing) {
    text += format_freeze_progress(status.dirty_bytes, initial_dirty_bytes);
  }
  // A blank line, the table's heading and its last line, and the cursor's line.
  const size_t used_line_count = std::ranges::count(text, '\n') + 4;
  const size_t row_count = std::max(get_line_count(), used_line_count + 1) - used_line_count;
  return text + "\n" + format_node_table(status, row_count, true);
}

Result<Report> make_status_frame(ClusterClient& client, Duration timeout, uint64_t& initial_dirty_bytes) {
  const Result<wire::StatusReplyT> status = client.get_status(timeout);
  FLOE_RETURN_IF_ERROR(status);
  return Report{.text = format_frame(*status, initial_dirty_bytes)};
}

}  // namespace

Result<Report> show_top(const ClusterDirectory& cluster, TopOptions options) {
  const bool is_terminal = ::isatty(STDOUT_FILENO) != 0;
  if (options.frame_count == 0) {
    options.frame_count = is_terminal ? UINT64_MAX : 1;
  }
  catch_interrupts();
  ClusterClient client(cluster);
  uint64_t initial_dirty_bytes = 0;
  for (uint64_t index = 1;; ++index) {
    Result<Report> frame = options.shows_pages ? sample_page_traffic(client, options.interval, get_line_count())
                                               : make_status_frame(client, options.interval, initial_dirty_bytes);
    const std::string_view prefix = is_terminal ? kClearScreen : index > 1 ? "\n" : "";
    if (index == options.frame_count || frame.has_error(ErrorCode::kInvalidArgument)) {
      FLOE_RETURN_IF_ERROR(frame);
      frame->text.insert(0, prefix);
      return frame;
    }
    // The display outlasts a power cut of the cluster. A sample has itself taken the interval.
    std::cout << prefix << (frame ? frame->text : frame.error().message + "\n");
    if (!std::cout.flush() || !sleep_for(options.shows_pages && frame ? Duration(1ms) : options.interval)) {
      return Report();
    }
  }
}

}  // namespace floe::cli
