#pragma once

#include "leader/cuts/stop_controller.h"

namespace floe {

/// The nodes that a cut of `groups` must stop. A dead node that is no home is left out if it has no pages, or has
/// changed only other groups. The ownership checksum then fails the cut if it owned any page of `groups`.
std::vector<NodeId> list_needed_nodes(const LeaderContext& context, const GroupScope& groups = {});

/// Brings all jobs of some groups to a step boundary at the same time, for a checkpoint.
///
/// The *horizon* is the expected time until the last job can stop. A job is held at its next boundary only if it could
/// not run another step within the horizon. So the wait is about the longest step, however many jobs there are, and
/// each job is idle for about one of its own steps at most. No job is held while a needed node is silent.
class CheckpointHold : public AsyncScope {
 public:
  CheckpointHold(const LeaderContext& context, StopController& stops, GroupScope groups)
      : context_(context), stops_(stops), groups_(std::move(groups)) {}

  /// Updates the directive's hold before it returns, and then waits for at most a few seconds. Completes with whether
  /// all jobs are held. The caller repeats it for at most `remaining_time`, and ends the hold.
  Future<bool> advance_hold(Duration remaining_time);
  /// What the last `advance_hold` has waited for in vain.
  const std::string& get_obstacle() const { return obstacle_; }
  /// Whether that is a node, and not a job.
  bool is_awaiting_node() const { return contact_ != Contact::kConfirmed; }
  /// If not empty, `advance_hold` has returned true because an MPI job did not save, and the checkpoint must fail.
  const std::string& get_save_failure() const { return save_failure_; }

  /// Whether a node that the cut needs has restarted, or has been silent for the node timeout.
  bool has_lost_node() const;

 private:
  enum class Contact : uint8_t { kUnknown, kConfirmed, kFailed };

  Future<> contact_nodes(std::vector<NodeId> nodes, Duration remaining_time);
  Future<bool> wait_for_jobs(std::vector<NodeId> nodes, Duration remaining_time);
  void record_replies(const std::vector<wire::HoldJobsReplyT>& replies);

  const LeaderContext& context_;
  StopController& stops_;
  GroupScope groups_;
  Contact contact_ = Contact::kUnknown;
  std::string obstacle_;
  std::string save_failure_;
  /// From the last replies.
  std::vector<wire::JobTimingT> timings_;
  /// The jobs in the hold's scope that have not stopped, and since when.
  std::map<std::string, TimePoint> unheld_since_;
  /// The longest time that each job has taken to stop.
  std::map<std::string, double> stop_seconds_;
};

}  // namespace floe
