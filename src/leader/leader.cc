#include "leader/leader.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "base/units.h"
#include "control/revocation.h"
#include "control/term.h"
#include "control/timing.h"
#include "leader/disks/disk_health.h"
#include "leader/job_waits.h"
#include "leader/membership/drop_policy.h"
#include "leader/membership/instance_ids.h"
#include "leader/restore/group_rollback.h"
#include "leader/restore/restore_check.h"
#include "leader/status.h"
#include "power/power_summary.h"
#include "store/placement.h"

namespace floe {
namespace {

// Such a leader formed the ensemble while every node with memory was silent.
std::string describe_memoryless_leader(const LeaderContext& context, const Replica& replica,
                                       const std::vector<NodeId>& possible_writers) {
  if (replica.find_own_member() != nullptr || context.get_record().mode == wire::Mode::kRestoring) {
    return "";
  }
  const std::vector<NodeId> nodes_with_memory = list_members(context.get_record(), [&](const wire::MemberT& member) {
    return is_participant(member) && context.monitor.is_answering(member.id) &&
           !context.monitor.has_restarted(member.id);
  });
  if (!nodes_with_memory.empty()) {
    return fmt::format(
        "the leader, node {}, has restarted; waiting for {}, with the live space in memory, to take over",
        context.options.id, describe_nodes(nodes_with_memory));
  }
  if (!possible_writers.empty()) {
    return fmt::format(
        "waiting for {}, which may be only paused or cut off, with writes that no cut has; bring the nodes back, or "
        "discard those writes with {} --without {}`",
        describe_nodes(possible_writers),
        context.get_record().cuts.empty() ? "a restart of the others as `floe node" : "`floe restore",
        format_node_list(possible_writers));
  }
  return fmt::format(
      "the leader, node {}, lost its memory in a restart, so run `floe restore`, which discards every write since cut "
      "{}",
      context.options.id, get_last_cut(context.get_record()));
}

/// Whether the cluster is frozen, and a node has restarted or a needed one has been silent for the node timeout.
bool has_freeze_lost_memory(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return record.mode == wire::Mode::kFrozen &&
         (!context.monitor.select_restarted(list_participants(record)).empty() || !record.dropping_nodes.empty() ||
          (!context.halt_gate.list_unconfirmed_nodes().empty() &&
           context.halt_gate.can_omit_unconfirmed_nodes(context.options.node_timeout)));
}

/// Whether the nodes that have kept their memory are likely to have steps or clients that a restore would end.
bool should_thaw_keep_generation(const ClusterRecord& record) {
  return record.exiting_process_id != 0 || !describe_last_cut(record).interrupted_jobs.empty();
}

/// A restore that has discarded the live space has not simply failed.
Error make_takeover_error(const ClusterRecord& record, const wire::RequestTicket& ticket) {
  const bool has_effect = is_request_recorded(record, ticket.id());
  return make_error(has_effect ? ErrorCode::kTimeout : ErrorCode::kConflict, "a later restore has taken over");
}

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

Future<wire::RestoreReplyT> Leader::restore_groups(wire::RestoreRequestT request) {
  if (generation_) {
    return generation_->restore_groups(std::move(request));
  }
  const bool is_starting = replica_.find_own_member() != nullptr && !restore_error_;
  return make_error(is_starting ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                    "the cluster runs no generation, so only `floe restore` without --group can restore it");
}

Future<wire::RestoreReplyT> Leader::restore_backup(wire::RestoreBackupRequestT request) {
  const bool has_begun = co_await has_request_begun(request.ticket);
  if (has_begun) {
    co_return co_await wait_for_restore(request.ticket);
  }
  if (!generation_ || !generation_->is_serving() || hooks_.shared_files == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the cluster runs no generation; see `floe status`");
  }
  const std::weak_ptr<void> generation = generation_->get_lifetime();
  std::shared_ptr<const LoadedCut> cut = co_await generation_->load_backup(*hooks_.shared_files, request);
  co_await request_gate_.check_restore(request.ticket);
  if (generation.expired() || generation_->is_freezing()) {  // Another Reclaimer may have swept the cut.
    co_return make_overtaken_error("a restore or a freeze began");
  }
  rollback_notice_.clear();
  const wire::RestoreRequestT restoration{.is_paused = request.is_paused, .ticket = request.ticket};
  co_return co_await restore(restoration, 0s, Restore::Precondition::kNone, std::move(cut));
}

Future<> Leader::check_restore_progress(uint64_t request_id) {
  if (request_id != 0 && restore_ && restore_->get_request().ticket.id() == request_id &&
      !restore_->get_silence_error().empty()) {
    return make_error(ErrorCode::kTimeout, "the restore is still waiting: {}", restore_->get_silence_error());
  }
  return monitor_.wait_for_reports();
}

Future<> Leader::run(StartOptions start) {
  spdlog::info("leading in term {:#x}", context_.get_record().term);
  monitor_.mark_unreachable(start.absent_nodes);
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

// A node that starts or restarts may bring a disk that the failed restore lacked, even if it has been dropped.
Future<> Leader::retry_restore_after_restart(wire::RestoreRequestT request) {
  const auto is_still_failed = [this, generation = context_.get_record().generation] {
    return restore_error_ && context_.get_record().mode == wire::Mode::kRestoring &&
           context_.get_record().generation == generation;
  };
  co_await monitor_.wait_for_reports();
  while (is_still_failed()) {
    const std::vector<NodeId> holders = co_await find_former_holders(*this, context_, std::vector<NodeId>());
    if (!is_still_failed()) {
      break;
    }
    std::erase_if(request.absent_nodes,
                  [&](NodeId node) { return contains_node(holders, node) || monitor_.is_answering(node); });
    const bool has_new_holder = !subtract_nodes(holders, std::exchange(known_former_holders_, holders)).empty();
    const std::vector<NodeId> nodes = list_members(context_.get_record(), [&](const wire::MemberT& member) {
      // The restore has left out a member without a process id, whose last report may be older than that.
      return member.state != wire::MemberState::kDetached &&
             (member.process_id != 0 ||
              (monitor_.is_answering(member.id) && !contains_node(request.absent_nodes, member.id)));
    });
    if (has_new_holder || !monitor_.select_restarted(nodes).empty()) {
      request.cut = get_common_base_cut(context_.get_record());
      co_await restore(std::move(request), 0s);
      break;
    }
    co_await monitor_.wait_for_reports();
  }
  co_return Ok{};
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

Future<wire::RestoreReplyT> Leader::handle_restore(wire::RestoreRequestT request) {
  const ClusterRecord& record = context_.get_record();
  FLOE_RETURN_IF_ERROR(check_restore_arguments(record, request, context_.options));
  std::erase_if(request.absent_nodes, [&](NodeId node) { return find_member(record, node) == nullptr; });
  // Otherwise no live space could continue after a refusal, and this node has no store to check the cut with.
  const bool has_live_space = record.mode != wire::Mode::kRestoring && replica_.find_own_member() != nullptr;
  if (!request.is_dry_run) {
    rollback_notice_.clear();
    return restore(std::move(request), 0s,
                   has_live_space ? Restore::Precondition::kReadableCut : Restore::Precondition::kNone);
  }
  if (generation_) {
    return validate_restore(*generation_, context_, hooks_.get_store(), std::move(request));
  }
  if (has_live_space && !restore_) {
    return make_error(ErrorCode::kUnavailable, "the cluster is starting");
  }
  return delegate_restore_check(*this, context_, std::move(request));
}

Future<wire::RestoreReplyT> Leader::restore(wire::RestoreRequestT request, Duration known_silence,
                                            Restore::Precondition precondition,
                                            std::shared_ptr<const LoadedCut> loaded_cut) {
  const bool is_power_on = is_powering_on();
  const bool was_paused = restore_ && restore_->get_request().is_paused;
  generation_.reset();
  context_.broadcaster.set_bypassed_nodes({});
  leases_.set_suspended(true);
  leases_.set_refused_nodes({});
  leases_.set_joining_node(NodeId::kNone);
  restore_error_.reset();
  while (true) {
    restore_ = std::make_shared<Restore>(
        context_, leases_, [this]() -> Store& { return hooks_.get_store(); }, request, loaded_cut);
    const std::weak_ptr<Restore> attempt = restore_;
    const Result<wire::RestoreReplyT> reply =
        co_await restore_->run(known_silence, is_power_on, precondition).as_result();
    if (attempt.expired()) {
      co_await writer_.wait_for_queued_updates();
      co_return make_takeover_error(context_.get_record(), request.ticket);
    }
    if (reply) {
      restore_.reset();
      has_restored_ = true;
      leases_.set_suspended(false);
      co_await lead_generation();
      co_return reply;
    }
    spdlog::error("{}", reply.error().message);
    if (!reply.has_error(ErrorCode::kUnavailable) && !reply.has_error(ErrorCode::kTimeout)) {
      restore_.reset();
      // A commit that was in flight may have expired the requested cut. The running generation is then untouched.
      if (context_.get_record().mode != wire::Mode::kRestoring && replica_.find_own_member() != nullptr) {
        leases_.set_suspended(false);
        co_await lead_generation();
        co_return reply;
      }
      // If it is not, the restore that this one has superseded must still end.
      const bool is_restoring = context_.get_record().mode == wire::Mode::kRestoring;
      if (const CutId cut = is_restoring ? get_common_base_cut(context_.get_record()) : kNoCut;
          reply.has_error(ErrorCode::kNotFound) && request.cut != cut) {
        count_probe<"control.superseded_restore_resumed">();
        request.cut = cut;
        request.is_paused = was_paused;
        request.ticket = is_restoring ? get_recorded_restore(context_.get_record()).ticket : wire::RequestTicket();
        restore(std::move(request), known_silence).detach();
        co_return reply;
      }
      restore_error_ = reply.error();
      run_in_background("retrying the restore", retry_restore_after_restart(std::move(request)));
      co_return reply;
    }
    co_await sleep_for(context_.clock, kRetryDelay);
    if (attempt.expired()) {
      co_await writer_.wait_for_queued_updates();
      co_return make_takeover_error(context_.get_record(), request.ticket);
    }
  }
}

// Any restore waits for a halting node. That of an operator is refused instead, so that the freeze stays in force.
Future<wire::RestoreReplyT> Leader::restore_unless_halting(wire::RestoreRequestT request) {
  if (request.is_dry_run) {
    co_return co_await handle_restore(std::move(request));
  }
  Result<HaltGate::Closure> admission = HaltGate::Closure();
  bool has_begun = co_await has_request_begun(request.ticket);
  if (!has_begun) {
    admission = co_await admit_restore(request.ticket).as_result();
    has_begun = co_await has_request_begun(request.ticket);  // `run` starts the request of a formation by itself.
  }
  if (has_begun) {
    admission = HaltGate::Closure();
    co_return co_await wait_for_restore(request.ticket);
  }
  HaltGate::Closure closure = co_await std::exchange(admission, HaltGate::Closure());
  Future<wire::RestoreReplyT> reply = handle_restore(std::move(request));
  closure.reset();  // The Restore has its own.
  co_return co_await std::move(reply);
}

Future<HaltGate::Closure> Leader::admit_restore(wire::RequestTicket ticket) {
  HaltGate::Closure closure;
  do {
    if (context_.get_record().mode == wire::Mode::kFrozen) {
      closure = co_await halt_gate_.close_and_confirm();
    }
    co_await request_gate_.check_restore(ticket);
  } while (!closure && context_.get_record().mode == wire::Mode::kFrozen);
  co_return std::move(closure);
}

Result<bool> Leader::has_request_begun(const wire::RequestTicket& ticket) const {
  if (ticket.id() != 0 && restore_ && restore_->get_request().ticket.id() == ticket.id()) {
    return true;
  }
  return is_request_applied(context_.get_record(), ticket);
}

Future<wire::RestoreReplyT> Leader::wait_for_restore(wire::RequestTicket ticket) {
  while (!restore_error_ && !(generation_ && generation_->is_serving())) {
    co_await monitor_.wait_for_reports();
  }
  const bool has_begun = co_await has_request_begun(ticket);
  const ClusterRecord& record = context_.get_record();
  if (!has_begun) {
    co_return make_error(ErrorCode::kUnavailable, "the restore was refused");  // The next attempt learns why.
  }
  if (record.restore_request_id != ticket.id()) {
    co_return make_takeover_error(record, ticket);
  }
  if (restore_error_) {
    co_return *restore_error_;
  }
  co_return wire::RestoreReplyT{.cut = record.restored_cut, .generation = record.generation};
}

Future<> Leader::lead_generation() {
  return generation_.emplace(context_, hooks_.get_store(), leases_, [this] { roll_back(); }).start();
}

void Leader::roll_back() {
  const CutId cut = get_newest_base_cut(context_.get_record());
  rollback_notice_ = fmt::format("rolled back automatically to {} after the failure of {}",
                                 cut == kNoCut ? "an empty space" : fmt::format("cut {}", cut),
                                 describe_nodes(list_lost_nodes(context_)));
  restore({.cut = get_common_base_cut(context_.get_record())}, 0s).detach();
}

Future<> Leader::handle_thaw(wire::RequestTicket ticket) {
  const bool has_begun = co_await has_request_begun(ticket);
  if (has_begun) {
    if (restore_error_) {
      co_return *restore_error_;
    }
    if (!generation_ || !generation_->can_thaw()) {
      co_return make_error(ErrorCode::kDisconnected, "the cluster is starting");
    }
    co_return Ok{};
  }
  const std::shared_ptr<void> permit = co_await power_.permit_operator_thaw();
  co_return co_await thaw(ThawCause::kOperator, ticket);
}

// The space stays frozen during the drop, so a restore still loses no write if the drop fails.
Future<> Leader::drop_lost_nodes_before_thaw(ThawCause cause, wire::RequestTicket ticket) {
  co_await halt_gate_.close_and_confirm();
  co_await request_gate_.check_thaw(ticket);
  co_await check_thaw_cause(context_.get_record(), cause);
  if (!generation_) {
    co_return make_error(ErrorCode::kUnavailable, "the cluster is starting");
  }
  const Result<> result = co_await generation_->drop_lost_nodes_while_frozen().as_result();
  if (!result || find_outage(summarize_power(context_), false) != nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "a restore or an outage has begun during the thaw");
  }
  co_return Ok{};
}

// The memory of the other nodes may have the only readable copies of the freeze's pages.
Future<> Leader::check_freeze_restorable() {
  if (!has_freeze_lost_memory(context_) || restore_ || restore_error_) {
    co_return Ok{};
  }
  const wire::RestoreRequestT request{.cut = context_.get_record().base_cut, .is_dry_run = true};
  const Result<wire::RestoreReplyT> reply = co_await handle_restore(request).as_result();
  if (!reply) {
    co_return make_error(reply.has_error(ErrorCode::kDataLoss) ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                         "the cluster stays frozen, since a node has lost its memory and {}", reply.error().message);
  }
  if (find_outage(summarize_power(context_), false) != nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "an outage has begun during the thaw");
  }
  co_return Ok{};
}

Future<> Leader::thaw(ThawCause cause, wire::RequestTicket ticket) {
  // A thaw that keeps the generation, with no faulty disk, reads the cut only if it has to restore after all.
  const bool is_check_deferred = has_freeze_lost_memory(context_) &&
                                 should_thaw_keep_generation(context_.get_record()) &&
                                 list_faulty_disks(context_).empty() && list_displaced_disks(context_).empty();
  Result<> restorability = Ok{};
  if (!is_check_deferred) {
    restorability = co_await check_freeze_restorable().as_result();
  }
  if (has_freeze_lost_memory(context_) &&
      (restorability.has_error(ErrorCode::kDataLoss) || should_thaw_keep_generation(context_.get_record())) &&
      replica_.find_own_member() != nullptr && !restore_ && !restore_error_) {
    co_await drop_lost_nodes_before_thaw(cause, ticket);
  }
  if (is_check_deferred) {
    restorability = co_await check_freeze_restorable().as_result();
  }
  // Nothing has been written since the freeze, so restoring it is the thaw of nodes that were powered off.
  if (has_freeze_lost_memory(context_)) {
    co_await restorability;
    HaltGate::Closure closure = co_await halt_gate_.close_and_confirm();
    co_await request_gate_.check_thaw(ticket);
    co_await check_thaw_cause(context_.get_record(), cause);
    if (has_freeze_lost_memory(context_) && !restore_) {
      run_in_background("recording the thaw", set_ignoring_silent_outages(writer_, overrides_outage(context_, cause)));
      Future<wire::RestoreReplyT> reply = restore({.cut = context_.get_record().base_cut, .ticket = ticket}, 0s);
      closure.reset();  // The Restore has its own.
      co_await std::move(reply);
      co_return Ok{};
    }
  }
  if (!generation_ || !generation_->can_thaw()) {
    co_return make_error(ErrorCode::kUnavailable, "the cluster is starting");
  }
  co_return co_await generation_->thaw(cause, ticket);
}

Future<wire::StatusReplyT> Leader::get_status() {
  // Before the first poll ends, a node with unsaved writes is neither known to have memory nor to be silent.
  if (!has_polled_ && replica_.find_own_member() == nullptr && context_.get_record().mode == wire::Mode::kRunning) {
    co_await monitor_.poll(kAnswerTimeout);
  }
  // These states are reported as safe, which they are not if a successor has admitted writes.
  if (context_.get_record().mode != wire::Mode::kRunning || !generation_) {
    co_await leases_.confirm_leadership();
  }
  Monitor::Jobs jobs;
  if (generation_) {
    const Generation polled_generation = context_.get_record().generation;
    const auto is_settled = [this, version = context_.get_record().version] {
      const ClusterRecord& record = context_.get_record();
      return record.version == version && !record.is_reassigning && list_unavailable_nodes(context_).empty();
    };
    const bool was_settled = is_settled();
    // With a shorter timeout, a node that has just died would still be listed as active.
    jobs = co_await monitor_.poll(kAnswerTimeout, true);
    if (context_.get_record().generation != polled_generation) {
      jobs.clear();
    } else if (was_settled && is_settled()) {
      known_jobs_.clear();  // Every home has listed its jobs, so any other has been evicted.
    }
  }
  wire::StatusReplyT status = describe_record(context_.get_record(), context_.options);
  if (std::exchange(known_jobs_generation_, status.generation) != status.generation) {
    known_jobs_.clear();
  }
  for (const auto& job : jobs) {
    known_jobs_[job->name] = *job;
  }
  for (const auto& [name, job] : known_jobs_) {
    status.jobs.push_back(std::make_unique<wire::JobSummaryT>(job));
  }
  add_reports(context_, generation_ ? generation_->forecast_credit() : PageCounts(), status);
  if (generation_) {
    status.overdue_checkpoint_reason = generation_->describe_overdue_checkpoint();
    status.space_shortage = generation_->describe_space_shortage();
    const ClusterRecord& record = context_.get_record();
    status.exposed_rack = find_exposed_rack(*record.placement, make_placement_goal(record, list_holders(record)));
  }

  status.restored_cut = context_.get_record().restored_cut;
  status.reason = rollback_notice_;
  const std::string degradation = generation_ ? generation_->describe_degradation()
                                              : describe_memoryless_leader(context_, replica_, list_possible_writers());
  // A leader without memory restores a freeze only when it is thawed, if another node still has memory.
  const bool awaits_thaw = status.state == wire::ClusterState::kFrozen && !is_powering_on();
  if (restore_error_) {
    status.state = wire::ClusterState::kRestoring;
    status.has_restore_failed = true;
    status.reason = restore_error_->message;
  } else if (restore_) {
    status.state = wire::ClusterState::kRestoring;
    status.reason = add_disk_failures(context_, restore_->get_progress());
  } else if (generation_ && (generation_->is_freezing() || generation_->is_freeze_pending())) {
    status.state = wire::ClusterState::kFreezing;
  } else if (status.state != wire::ClusterState::kFrozen && !degradation.empty() && !is_powering_on()) {
    status.state = wire::ClusterState::kDegraded;
    status.reason = degradation;
  } else if (has_restored_ ? !generation_->is_serving() : replica_.find_own_member() == nullptr && !awaits_thaw) {
    status.state = wire::ClusterState::kRestoring;
    status.reason = add_disk_failures(context_, "starting the generation");
  }
  if (status.state != wire::ClusterState::kRestoring) {
    add_missing_jobs(context_.get_record(), jobs, status);
    add_job_waits(context_, status);
  }
  std::erase_if(status.jobs, [](const auto& job) { return job->is_removed; });
  co_return std::move(status);
}

}  // namespace floe
