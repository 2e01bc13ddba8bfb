#include "leader/cuts/partial_freeze.h"

#include <algorithm>

#include "base/probe.h"
#include "control/job_locations.h"
#include "control/timing.h"
#include "leader/cuts/checkpoint_hold.h"
#include "leader/cuts/cut_commit.h"
#include "leader/membership/drop_policy.h"

namespace floe {

void PartialFreeze::begin_freeze() {
  start_version_ = context_.get_record().version;
  omission_time_ = TimePoint::max();
  saved_groups_.clear();
}

// Half of the time remains for the other groups. An alarm keeps trying afterwards, so it need not wait that long.
void PartialFreeze::add_request(TimePoint deadline, bool is_alarm) {
  const TimePoint now = context_.clock.now();
  omission_time_ = std::min(omission_time_, now + (deadline - now) / (is_alarm ? 4 : 2));
  if (is_alarm) {
    const Duration lease_time = get_lease_time(context_.options.node_timeout, context_.get_record().members.size());
    omission_time_ = std::min(omission_time_, now + lease_time);
  }
}

GroupScope PartialFreeze::select_groups(bool is_alarm) const {
  const ClusterRecord& record = context_.get_record();
  if (record.groups.empty()) {
    return {};
  }
  std::vector<std::string> omitted_groups;
  if (!is_alarm) {
    omitted_groups = list_groups_rolled_back_after(record, {}, start_version_);
  }
  if (const std::vector<NodeId> nodes = list_unavailable_nodes(context_); context_.clock.now() >= omission_time_) {
    std::vector<std::string> changed_groups = list_changed_groups(record, nodes);
    std::ranges::copy(omitted_groups, std::back_inserter(changed_groups));
    GroupScope other_groups = list_other_groups(record, changed_groups);
    if (!changed_groups.empty() && !other_groups.empty() &&
        subtract_nodes(nodes, list_needed_nodes(context_, other_groups)) == nodes) {
      return other_groups;
    }
  }
  GroupScope groups = omitted_groups.empty() ? GroupScope() : list_groups(record);
  std::erase_if(groups, [&](const std::string& group) { return std::ranges::count(omitted_groups, group) > 0; });
  return groups;
}

bool PartialFreeze::handle_failure(const GroupScope& groups, bool is_alarm) {
  const TimePoint previous_time = std::exchange(omission_time_, context_.clock.now());
  const GroupScope next_groups = select_groups(is_alarm);
  const bool is_smaller = is_narrower_scope(next_groups, groups);
  omission_time_ = is_smaller ? omission_time_ : previous_time;
  return is_smaller;
}

void PartialFreeze::handle_success(const GroupScope& groups, wire::CutReplyT& reply) {
  const ClusterRecord& record = context_.get_record();
  if (record.mode == wire::Mode::kFrozen) {
    return;
  }
  count_probe<"control.partial_freeze">();
  const std::vector<NodeId> nodes = list_unavailable_nodes(context_);
  report_unsaved_groups(
      reply, record.omitted_groups,
      nodes.empty() ? "a node was lost" : fmt::format("{} did not answer, or restarted", describe_nodes(nodes)));
  if (record.is_alarmed) {
    saved_groups_ = groups;
    reply_ = reply;
  }
}

std::optional<wire::CutReplyT> PartialFreeze::find_earlier_reply(const GroupScope& groups) const {
  return !groups.empty() && std::ranges::includes(saved_groups_, groups) ? std::optional(reply_) : std::nullopt;
}

}  // namespace floe
