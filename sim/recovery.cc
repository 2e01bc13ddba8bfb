#include "sim/recovery.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/seed_list.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

constexpr Duration kRecoveryTimeout = 6min;
constexpr Duration kJoinTimeout = 1min;
constexpr Duration kRecoveryPollInterval = 250ms;

class Recovery {
 public:
  Recovery(CheckedCluster& cluster, Operator& cluster_operator)
      : cluster_(cluster), operator_(cluster_operator), scheduler_(cluster.get_scheduler()) {}

  /// Acts on the status, and returns why the cluster has not recovered, or an empty string.
  std::string advance() {
    start_stopped_nodes();
    const Result<wire::StatusReplyT> status = cluster_.run(operator_.call<wire::StatusReplyT>(wire::StatusRequestT{}));
    if (!status) {
      return status.error().message;
    }
    handle_status(*status);
    if (status->state != wire::ClusterState::kRunning) {
      return fmt::format("the cluster is {}: {}", EnumNameClusterState(status->state), status->reason);
    }
    for (const NodeId node : operator_.list_installed_nodes()) {
      const wire::MemberT* member = find_member(cluster_.get_record(), node);
      if (member == nullptr || member->state == wire::MemberState::kDetached || !cluster_.is_serving(node)) {
        return fmt::format("node {} is not serving", node);
      }
    }
    const ClusterRecord& record = cluster_.get_record();
    if (!record.dropping_nodes.empty()) {
      return "a drop has not ended";
    }
    const size_t holder_count = list_writable_sets(*record.placement).front().size();
    // The fault injector destroys fewer disks while the holders are fewer than three.
    if (holder_count < std::min<size_t>(list_active_nodes(record).size(), 3)) {
      return fmt::format("only {} nodes are holders", holder_count);
    }
    FLOE_CHECK(has_pending_migration(*record.placement) ||
                   get_redundancy(*record.placement) == std::min<size_t>(holder_count - 1, 2),
               "{} holders have a redundancy of {}", holder_count, get_redundancy(*record.placement));
    return operator_.get_open_command_count() == 0 ? "" : "a command has no reply";
  }

 private:
  void start_stopped_nodes() {
    for (const NodeId node : operator_.list_installed_nodes()) {
      // A node that detached, although the operator was not told so, stays idle until it is restarted.
      if (operator_.get_open_command_count() == 0 && cluster_.has_detached(node)) {
        spdlog::info("sim: restarting the detached node {}", node);
        cluster_.crash(node);
      }
      if (cluster_.is_running(node) && scheduler_.now() - start_time_ > kJoinTimeout && has_lost_its_seeds(node)) {
        spdlog::info("sim: giving node {} new seeds", node);
        cluster_.crash(node);
        operator_.invite_node(node);
      }
      if (!cluster_.is_running(node)) {
        cluster_.start(node);
      }
    }
  }

  /// Whether `node` is no member, and every node in its configuration and its member file has left since it was one.
  bool has_lost_its_seeds(NodeId node) {
    const std::vector<NodeId> members = list_attached_nodes(cluster_.get_record());
    const NodeOptions options =
        SeedList(cluster_.get_machine(node).member_file).add_stored_seeds(cluster_.get_node_options(node));
    return !contains_node(members, node) && cluster_.find_participant(node) == nullptr &&
           std::ranges::none_of(options.seeds,
                                [&](const NodeAddress& seed) { return contains_node(members, seed.id); });
  }

  void handle_status(const wire::StatusReplyT& status) {
    const bool needs_restore = status.state == wire::ClusterState::kDegraded || status.has_restore_failed;
    if (!needs_restore) {
      healthy_time_ = scheduler_.now();
    }
    if (!command_.is_ready()) {
      return;
    }
    if (status.state == wire::ClusterState::kFrozen || status.state == wire::ClusterState::kFreezing) {
      // The freeze of an outage must end by itself.
      command_ = cluster_.get_record().is_power_freeze ? Ok{} : operator_.thaw();
    } else if (scheduler_.now() - healthy_time_ > cluster_.get_node_options(NodeId{0}).node_timeout) {
      // A node that has no leader reports kDegraded too, and a restore would not help it.
      if (status.leader != NodeId::kNone) {
        FLOE_CHECK(cluster_.get_cut_oracle().has_lost_node(), "no node was lost, but: {}", status.reason);
        count_probe<"sim.degraded_cluster_restored">();
        command_ = restore(operator_, status.reason);
        healthy_time_ = scheduler_.now();
      }
    }
  }

  /// Restores the groups that `reason` advises, or else all.
  static Future<> restore(Operator& cluster_operator, const std::string& reason) {
    wire::RestoreRequestT request;
    const std::vector<std::string> words = absl::StrSplit(reason, absl::ByAnyChar(" `"));
    for (size_t index = 1; index < words.size(); ++index) {
      if (words[index - 1] == "--group") {
        request.groups.push_back(*parse_group(words[index]));
      }
    }
    co_await cluster_operator.restore(request);
    co_return Ok{};
  }

  CheckedCluster& cluster_;
  Operator& operator_;
  Scheduler& scheduler_;
  TimePoint start_time_ = scheduler_.now();
  TimePoint healthy_time_ = start_time_;
  Future<> command_ = Ok{};
};

}  // namespace

void recover_cluster(CheckedCluster& cluster, Operator& cluster_operator, Function<std::string()> describe_stall) {
  spdlog::info("sim: waiting for recovery");
  Scheduler& scheduler = cluster.get_scheduler();
  const TimePoint deadline = scheduler.now() + kRecoveryTimeout;
  Recovery recovery(cluster, cluster_operator);
  while (true) {
    std::string obstacle = recovery.advance();
    obstacle = obstacle.empty() ? describe_stall() : obstacle;
    if (obstacle.empty()) {
      break;
    }
    FLOE_CHECK(scheduler.now() < deadline, "no recovery: {}", obstacle);
    scheduler.run_for(kRecoveryPollInterval);
  }
  spdlog::info("sim: recovered");
  cluster.get_cut_oracle().record_recovery();
  cluster.get_group_oracle().record_recovery();
}

}  // namespace floe::sim
