#include "cli/activity_reporter.h"

#include "base/units.h"
#include "cli/progress.h"
#include "cli/status/protection.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

/// Returns a suffix for the progress line, which is empty for a healthy cluster.
std::string describe_conditions(const wire::StatusReplyT& status) {
  std::string text;
  if (status.state == wire::ClusterState::kFrozen) {
    text = get_power_summary(status).is_power_freeze ? "; the cluster is frozen until the outage ends"
                                                     : "; the cluster is frozen until `floe thaw`";
  }
  if (const std::vector<NodeId> nodes = select_nodes(status, wire::NodeState::kUnreachable); !nodes.empty()) {
    text += fmt::format("; node {} is unreachable, see `floe status`", format_node_list(nodes));
  }
  return text;
}

}  // namespace

void ActivityReporter::report_progress() {
  if (!activity_.empty()) {
    update_conditions();
    show_progress(fmt::format("{} ({:.0f} s){}", activity_, to_seconds(get_time() - start_time_), conditions_));
  }
}

void ActivityReporter::update_conditions() {
  if (!pending_status_.valid()) {
    if (get_time() >= next_status_time_) {
      pending_status_ = request_status_();
    }
  } else if (pending_status_.wait_for(0s) == std::future_status::ready) {
    const Result<wire::StatusReplyT> status = pending_status_.get();
    conditions_ = status ? describe_conditions(*status) : "";
    next_status_time_ = get_time() + kStatusInterval;
  }
}

}  // namespace floe::cli
