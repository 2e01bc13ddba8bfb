// Backpressure from a job's attached reader, which is `floe run`, to the job's tasks.
#include "jobs/home/job.h"

namespace floe {
namespace {

/// The tasks wait while the reader is further behind. A cut saves more, so a rollback drops no unread output.
constexpr uint64_t kMaxUnreadSize = OutputLog::kMaxRetainedSize / 4;
/// Without a heartbeat or a request for this long, the reader counts as disconnected.
constexpr Duration kReaderTimeout = 10 * Job::kReaderHeartbeatInterval;
/// How long output is spooled for a disconnected reader, which may return through another node.
constexpr Duration kReconnectTimeout = 10min;

}  // namespace

void Job::advance_reader(uint64_t cursor) {
  output_.set_reader_cursor(cursor);
  set_reader_connected(true);
  resume_with_reader();
}

void Job::set_reader_connected(bool is_connected) {
  if (!output_.has_reader()) {
    return;
  }
  is_reader_connected_ = is_connected;
  if (is_connected) {
    reader_timer_.start(kReaderTimeout, [this] { set_reader_connected(false); });
  } else {
    reader_timer_.start(kReconnectTimeout, [this] {
      // A requeued command continues at the cursor, however long it has waited for its allocation.
      if (record_.request->allocation_id.empty() || record_.is_result_reported) {
        output_.set_reader_cursor(std::nullopt);
      }
    });
    pause_without_reader();
  }
  notify_if_output_unblocked();
}

bool Job::is_output_blocked() const {
  // A task that is blocked in `write` reaches no boundary, so output is spooled while anything waits for one.
  return is_reader_connected_ && output_.get_unread_size() > kMaxUnreadSize && !is_assigning_ && !is_ending() &&
         !runtime_.is_rebalance_requested && !runtime_.is_pause_requested && !home_.is_holding_job(*record_.request);
}

void Job::notify_if_output_unblocked() {
  if (!is_output_blocked()) {
    output_unblocked_.notify_all();
  }
}

Future<> Job::wait_for_reader() { return is_output_blocked() ? output_unblocked_.wait() : Future<>(Ok{}); }

}  // namespace floe
