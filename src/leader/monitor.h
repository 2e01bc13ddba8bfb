#pragma once

#include <map>
#include <optional>

#include "leader/record_writer.h"
#include "wire/fanout_tree.h"

namespace floe {

struct NodeHealth {
  /// The newest report, or none if the node has not answered this leader.
  std::optional<wire::NodeReportT> report;
  /// Since when the node has not answered, if it has missed a heartbeat.
  std::optional<TimePoint> silence_start_time;
  /// Until then the silence counts as 0, because another node may reach the node, or does.
  TimePoint grace_end_time;
  /// The last node that has reached it during the silence, and so can relay its links.
  NodeId proxy = NodeId::kNone;
  uint64_t last_round = 0;
  /// From the last report of the process that takes part in the generation.
  uint32_t last_task_count = 0;
};

/// The leader's heartbeats. They tell nodes that it lives, repeat what a node may have missed, and collect reports.
class Monitor : public AsyncScope {
 public:
  using Jobs = std::vector<std::unique_ptr<wire::JobSummaryT>>;

  /// `prepare_heartbeat` adds the directive and the credit.
  Monitor(wire::Router& router, wire::FanoutTree& tree, RecordWriter& writer,
          Function<void(wire::HeartbeatT&)> prepare_heartbeat);

  /// Never completes.
  Future<> run();
  /// Sends a heartbeat now, and completes when the nodes that were reachable have answered, or after `timeout`.
  Future<Jobs> poll(Duration timeout, bool include_jobs = false);
  /// Completes after the next heartbeat's reports.
  Future<> wait_for_reports() { return reported_.wait(); }

  /// The number of the last heartbeat.
  uint64_t get_round() const { return round_; }
  /// Spares every later heartbeat and broadcast the wait for `nodes`, until they answer.
  void mark_unreachable(const std::vector<NodeId>& nodes, Duration silence = 0s);

  /// Whether an alarm awaits the commit of its freeze.
  bool is_alarmed() const;
  /// Notes a detach whose deadline is less than the node timeout away. The caller repeats this while it waits.
  void note_urgent_detach() { urgent_detach_time_ = clock_.now(); }
  bool has_urgent_detach() const { return urgent_detach_time_ && clock_.now() - *urgent_detach_time_ < 1s; }
  /// The time since most controllers were last unreachable, or kForever.
  Duration get_quorum_contact_time() const { return quorum_loss_time_ ? clock_.now() - *quorum_loss_time_ : kForever; }

  const NodeHealth& get_health(NodeId node) const { return health_[node]; }
  /// The node's newest report, or an empty one.
  const wire::NodeReportT& get_report(NodeId node) const;
  /// True until a heartbeat has gone unanswered.
  bool is_reachable(NodeId node) const { return !get_health(node).silence_start_time; }
  /// Also false for a node that died before the election, and that this leader has not yet timed out.
  bool is_answering(NodeId node) const { return get_health(node).report && is_reachable(node); }
  /// 0 while only the leader's link to `node` is broken, for as long as a relay may need to replace that link.
  Duration get_silence(NodeId node) const;
  /// Whether the node's process has been replaced, so that the memory of this generation is gone.
  bool has_restarted(NodeId node) const;
  /// Whether the node has reported a disk other than the one that holds its fragments.
  bool has_new_disk(NodeId node) const;

  /// Returns those of `nodes` that are not reachable, or that have restarted.
  std::vector<NodeId> select_unreachable(std::vector<NodeId> nodes) const;
  std::vector<NodeId> select_restarted(std::vector<NodeId> nodes) const;

 private:
  Future<Jobs> send_heartbeat(Duration timeout, bool include_jobs, bool is_periodic);
  /// If `proxy` reaches the unreachable `node`, records that and extends any grace.
  Future<> probe_through_proxy(NodeId node, NodeId proxy);
  void probe_unreachable_nodes();
  void add_relay_hints(const std::vector<NodeId>& nodes, wire::HeartbeatT& heartbeat) const;
  void record_reply(NodeId node, uint64_t round, TimePoint send_time, Result<wire::NodeReportT> reply,
                    Duration timeout);

  wire::Messenger messenger_;
  Clock& clock_;
  Network& network_;
  wire::FanoutTree& tree_;
  RecordWriter& writer_;
  Function<void(wire::HeartbeatT&)> prepare_heartbeat_;
  mutable std::map<NodeId, NodeHealth> health_;
  uint64_t round_ = 0;
  TimePoint next_controller_probe_time_;
  std::optional<TimePoint> urgent_detach_time_;
  std::optional<TimePoint> quorum_loss_time_;
  Condition reported_;
};

}  // namespace floe
