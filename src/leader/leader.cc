#include "leader/leader.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/revocation.h"
#include "control/term.h"
#include "control/timing.h"
#include "leader/cuts/alarm_record.h"
#include "leader/membership/instance_ids.h"
#include "leader/status.h"

namespace floe {
namespace {

std::optional<TimePoint> find_inherited_cut_deadline(wire::Router& router, const ClusterRecord& record) {
  const wire::LeaderTime now = router.get_requests().estimate_leader_time();
  if (!record.is_alarmed || record.mode != wire::Mode::kRunning || now.term() == 0 ||
      now.term() != record.cut_deadline.term()) {
    return std::nullopt;
  }
  const double seconds =
      to_seconds(Duration(record.cut_deadline.nanoseconds())) - to_seconds(Duration(now.nanoseconds()));
  return router.get_clock().now() + from_seconds(std::max(seconds, 0.0));
}

}  // namespace

Leader::Leader(const NodeOptions& options, wire::Router& router, wire::FanoutTree& tree, Replica& replica,
               EnsembleHost& ensembles, uint64_t revision, Hooks hooks)
    : hooks_(std::move(hooks)),
      replica_(replica),
      ensembles_(ensembles),
      writer_(replica, ensembles, revision, [this] { hooks_.on_deposed(); }),
      monitor_(router, tree, writer_, [this](wire::HeartbeatT& heartbeat) { prepare_heartbeat(heartbeat); }),
      broadcaster_(router, tree, replica, writer_, monitor_),
      halt_gate_(writer_, monitor_),
      request_gate_(router, writer_),
      context_{options,    router.get_clock(), router,
               writer_,    monitor_,           broadcaster_,
               halt_gate_, request_gate_,      find_inherited_cut_deadline(router, replica.get_record())},
      leases_(context_, ensembles),
      power_(context_, make_power_operations()),
      messenger_(router, kAnyGeneration) {
  messenger_.serve<wire::StatusRequestT>([this](NodeId /*sender*/, auto /*request*/) { return get_status(); });
  messenger_.serve<wire::ListCutsRequestT>([this](NodeId /*sender*/, auto request) -> Future<wire::ListCutsReplyT> {
    return LeaseGranter::answer_as_leader<wire::ListCutsReplyT>(
        *this, leases_, [this, request]() -> Future<wire::ListCutsReplyT> {
          return list_cuts(context_.get_record(), request, generation_ ? generation_->get_pending_cut() : kNoCut);
        });
  });
  messenger_.serve<wire::RevokeRequestT>([this](NodeId /*sender*/, wire::RevokeRequestT request) -> Future<> {
    return broadcaster_.commit_and_publish(
        [&network = context_.router.get_network(), request = std::move(request)](ClusterRecord& record) {
          return apply_revocation(request, network, record);
        });
  });
  messenger_.serve<wire::RestoreRequestT>([this](NodeId /*sender*/, auto request) {
    if (!request.groups.empty()) {
      return restore_groups(std::move(request));
    }
    const uint64_t request_id = request.ticket.id();
    return supervise_future(*this, restore_unless_halting(std::move(request)),
                            [this, request_id] { return check_restore_progress(request_id); });
  });
  messenger_.serve<wire::RestoreBackupRequestT>([this](NodeId /*sender*/, auto request) {
    return supervise_future(*this, restore_backup(request),
                            [this, request_id = request.ticket.id()] { return check_restore_progress(request_id); });
  });
  messenger_.serve<wire::ThawRequestT>([this](NodeId /*sender*/, auto request) {
    return supervise_future(*this, handle_thaw(request.ticket),
                            [this, request_id = request.ticket.id()] { return check_restore_progress(request_id); });
  });
}

Future<> Leader::run(StartOptions start) {
  spdlog::info("leading in term {:#x}", context_.get_record().term);
  monitor_.mark_unreachable(start.absent_nodes);
  if (start.last_grant_time) {
    leases_.set_last_inherited_grant_time(*start.last_grant_time);
  }
  absent_nodes_ = start.absent_nodes;
  run_in_background("sending heartbeats", monitor_.run());
  run_in_background("watching the leadership", resign_when_obsolete());
  run_in_background("supervising the power", power_.run());
  run_in_background("recording instance ids", record_instance_ids(*this, context_));
  run_in_background("recording the deadline of the alarm", record_inherited_deadline(context_));
  co_await monitor_.poll(kAnswerTimeout);
  has_polled_ = true;
  if (start.restore && !restore_ && !generation_ && !restore_error_ &&
      !is_request_recorded(context_.get_record(), start.restore->ticket.id())) {
    handle_restore(*std::move(start.restore)).detach();
  }
  run_in_background("looking for a node with memory", yield_to_generation_member());
  // A leader without memory can only restore, which it does by itself once no other node has memory either.
  while (replica_.find_own_member() == nullptr && !is_powering_on() &&
         context_.get_record().mode != wire::Mode::kRestoring) {
    co_await monitor_.wait_for_reports();
  }
  if (restore_ || generation_ || restore_error_) {
    co_return Ok{};  // An operator's restore came first.
  }

  // Formation has already waited for every node that it left out.
  const Duration known_silence = start.has_formed ? context_.options.node_timeout : 0s;
  wire::RestoreRequestT request{.absent_nodes = start.absent_nodes};
  if (is_powering_on()) {
    co_await restore(std::move(request), known_silence, Restore::Precondition::kNoMemory);
  } else if (context_.get_record().mode == wire::Mode::kRestoring) {
    request = get_recorded_restore(context_.get_record());
    std::ranges::copy(subtract_nodes(start.absent_nodes, request.absent_nodes),
                      std::back_inserter(request.absent_nodes));
    co_await restore(std::move(request), known_silence);
  } else {
    co_await lead_generation();
  }
  co_return Ok{};
}

PowerSupervisor::Operations Leader::make_power_operations() {
  return {.save_cut = [this](wire::CutRequestT request) -> Future<wire::CutReplyT> {
            if (!generation_) {
              return make_error(ErrorCode::kUnavailable, "the cluster is starting");
            }
            return generation_->save_cut(request);
          },
          .is_freezing = [this] { return generation_ && generation_->is_freezing(); },
          .is_restoring =
              [this] { return restore_ || (restore_error_ && context_.get_record().mode == wire::Mode::kFrozen); },
          .thaw = [this](ThawCause cause) { return thaw(cause, {}); }};
}

void Leader::prepare_heartbeat(wire::HeartbeatT& heartbeat) {
  heartbeat.deadline_seconds = to_seconds(get_cluster_deadline(context_));
  heartbeat.send_time = {context_.get_record().term, context_.clock.now().time_since_epoch().count()};
  heartbeat.lineage = replica_.get_sealed_lineage();
  heartbeat.min_halt_cut = halt_gate_.get_min_halt_cut();
  heartbeat.record_version = broadcaster_.get_published_version();
  if (generation_) {
    generation_->prepare_heartbeat(heartbeat);
  }
}

// Heartbeats keep the nodes from forming a new ensemble, so a leader whose ensemble has no majority must stop them.
Future<> Leader::resign_when_obsolete() {
  const uint64_t term = context_.get_record().term;
  while (ensembles_.has_access(context_.get_record().ensemble_id) &&
         ensembles_.get_outage_time() < kLeaderlessTimeout && has_quorum_contact() &&
         get_highest_promised_term() <= term) {
    co_await monitor_.wait_for_reports();
  }
  // Only a still later formation can tell whether that one finished, and none starts while this ensemble elects
  // leaders.
  if (is_of_later_formation(get_highest_promised_term(), term)) {
    count_probe<"control.formation_superseded">();
    ensembles_.stop_members();
  }
  count_probe<"control.leader_resigned">();
  spdlog::warn(
      "no longer the leader: the local etcd member has stopped, most controllers are silent, or a node has promised a "
      "later term");
  hooks_.on_deposed();
  co_return Ok{};
}

// Only a node with memory can save the writes since the last cut. One that has no etcd member needs a new formation, in
// which it has precedence. Each successor without memory stops its member too, until the ensemble has no majority.
Future<> Leader::yield_to_generation_member() {
  const auto must_yield = [this] {
    return replica_.find_own_member() == nullptr && context_.get_record().mode == wire::Mode::kRunning && !restore_ &&
           !restore_error_;
  };
  while (must_yield()) {
    const std::vector<NodeId> nodes = subtract_nodes(list_participants(context_.get_record()), absent_nodes_);
    for (const NodeId node : nodes) {
      if (!contains_node(list_participants(context_.get_record()), node) || !monitor_.is_answering(node) ||
          monitor_.has_restarted(node)) {
        continue;
      }
      const wire::ProbeRequestT probe;
      const auto reply = co_await messenger_.call<wire::ProbeReplyT>(node, probe, kAnswerTimeout).as_result();
      if (!reply || !reply->is_generation_member || !must_yield()) {
        continue;
      }
      if (reply->is_candidate) {
        ensembles_.stop_members();
        co_return Ok{};
      }
      if (contains_node(context_.get_record().controllers, node)) {
        const wire::CampaignRequestT request;
        co_await messenger_.call(node, request, 2 * kMetadataTimeout).as_result();
      }
    }
    co_await sleep_for(context_.clock, 1s);
  }
  co_return Ok{};
}

uint64_t Leader::get_highest_promised_term() const {
  uint64_t promised_term = 0;
  for (const NodeId node : list_attached_nodes(context_.get_record())) {
    promised_term = std::max(promised_term, monitor_.get_report(node).promised_term);
  }
  return promised_term;
}

// The others do not elect a leader while they hear this one, even if it cannot hear them.
bool Leader::has_quorum_contact() const {
  const std::vector<NodeId>& controllers = context_.get_record().controllers;
  const size_t silent_count = std::ranges::count_if(
      controllers, [this](NodeId node) { return monitor_.get_silence(node) > kLeaderlessTimeout + kAnswerTimeout; });
  return 2 * silent_count <= controllers.size();
}

// Only a node's restart or the operator shows that its memory is gone.
std::vector<NodeId> Leader::list_possible_writers() const {
  const ClusterRecord& record = context_.get_record();
  if (record.mode != wire::Mode::kRunning || !has_irreplaceable_write(record)) {
    return {};
  }
  const std::vector<NodeId> nodes =
      monitor_.select_unreachable(subtract_nodes(list_participants(record), absent_nodes_));
  return subtract_nodes(nodes, monitor_.select_restarted(nodes));
}

// No node that answers has any of the generation's memory, and the jobs can recompute what the silent ones may have.
bool Leader::is_powering_on() const {
  return std::ranges::all_of(
             list_attached_nodes(context_.get_record()),
             [this](NodeId node) { return !monitor_.get_health(node).report || monitor_.has_restarted(node); }) &&
         replica_.find_own_member() == nullptr && list_possible_writers().empty();
}

Future<> Leader::lead_generation() {
  return generation_.emplace(context_, hooks_.get_store(), leases_, [this] { roll_back(); }).start();
}

}  // namespace floe
