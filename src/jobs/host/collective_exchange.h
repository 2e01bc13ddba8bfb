#pragma once

#include <map>
#include <set>

#include "jobs/steps/arrival_set.h"
#include "sync/task_segment.h"
#include "wire/router.h"

namespace floe {

/// Completes the collectives of a job with few hosts in one network hop, without the job's home: each host sends its
/// arrival to all others, and computes the same result from theirs. It lasts for one assignment.
class CollectiveExchange : public AsyncScope {
 public:
  /// With more, sending to all takes longer than the second hop through the home.
  static constexpr size_t kMaxHostCount = 6;

  /// What the exchange needs from its TaskGroup.
  class Host {
   public:
    virtual ~Host() = default;

    /// Starts to send the predicted moves of the phase that the local tasks have ended. Returns their receivers.
    virtual std::vector<NodeId> start_moves() = 0;
    /// Completes once the moves have arrived that `move_targets` announces for this node, or after a timeout.
    virtual Future<> wait_for_moves(std::span<const NodeId> move_targets) = 0;
    /// Completes once the home has the output of the local tasks.
    virtual Future<> flush_output() = 0;
    /// Releases the local tasks, or fails the job if `arrivals` do not match.
    virtual void complete_collective(ArrivalSet arrivals) = 0;
  };

  /// `host` and `segment` outlive this object. `assignment` lists the job's hosts.
  CollectiveExchange(wire::Messenger& messenger, Host& host, const TaskSegment& segment,
                     const wire::AssignTasksRequestT& assignment)
      : messenger_(messenger),
        host_(host),
        segment_(segment),
        job_id_(assignment.job_id),
        assignment_round_(assignment.round),
        hosts_(assignment.exchange_hosts) {}

  /// Whether this host has arrived in a collective that has not completed, with a task that waits in it.
  bool has_waiting_tasks() const { return has_arrived() && has_contributed_; }
  /// Acts on the present state of the segment.
  void arrive_if_ready();
  void handle_arrival(NodeId host, wire::PeerArrivalT message);
  /// Waits for `hosts` no longer. Their arrivals in all collectives to which they have contributed are here.
  void set_finished_hosts(std::vector<wire::FinishedHost> hosts);
  const std::vector<NodeId>& list_peers() const { return hosts_; }

 private:
  struct Collective {
    ArrivalSet arrivals;
    std::set<NodeId> hosts;
  };

  bool has_arrived() const { return arrived_number_ > segment_.get_header().completed_count; }
  /// Returns the step of collective `number`, if any task is known to wait in it.
  std::optional<uint64_t> find_step_index(uint64_t number) const;
  Future<> send_arrival(uint64_t number, ArrivalSet arrivals);
  void complete_if_all_arrived(uint64_t number);
  Future<> complete_collective(ArrivalSet arrivals);

  wire::Messenger& messenger_;
  Host& host_;
  const TaskSegment& segment_;
  uint64_t job_id_;
  uint64_t assignment_round_;
  /// Without `finished_hosts_`.
  std::vector<NodeId> hosts_;
  std::vector<wire::FinishedHost> finished_hosts_;
  /// By number. Another host is at most one collective ahead.
  std::map<uint64_t, Collective> collectives_;
  uint64_t arrived_number_ = 0;
  bool has_contributed_ = false;
};

}  // namespace floe
