// How the leader admits, runs and retries the restore of a generation.
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/leader.h"
#include "leader/restore/group_rollback.h"
#include "leader/restore/restore_check.h"

namespace floe {
namespace {

/// A restore that has discarded the live space has not simply failed.
Error make_takeover_error(const ClusterRecord& record, const wire::RequestTicket& ticket) {
  const bool has_effect = is_request_recorded(record, ticket.id());
  return make_error(has_effect ? ErrorCode::kTimeout : ErrorCode::kConflict, "a later restore has taken over");
}

}  // namespace

Future<wire::RestoreReplyT> Leader::restore_groups(wire::RestoreRequestT request) {
  const ClusterRecord& record = context_.get_record();
  const uint64_t request_id = request.ticket.id();
  const bool is_repeated = request_id != 0 && (record.restore_request_id == request_id ||
                                               (restore_ && restore_->get_request().ticket.id() == request_id));
  // A failed restore has discarded the live space, so the other groups lose nothing by starting from their last cuts.
  if (is_repeated || (restore_error_ && record.mode == wire::Mode::kRestoring)) {
    if (request.is_dry_run) {
      FLOE_RETURN_IF_ERROR(check_group_selection(record, request));
      return wire::RestoreReplyT{.cut = request.cut};
    }
    std::ranges::copy_if(subtract_nodes(record.restore_absent_nodes, request.absent_nodes),
                         std::back_inserter(request.absent_nodes),
                         [this](NodeId node) { return !monitor_.is_answering(node); });
    return supervise_future(*this, restore_unless_halting(std::move(request)),
                            [this, request_id] { return check_restore_progress(request_id); });
  }
  if (generation_) {
    return generation_->restore_groups(std::move(request));
  }
  const bool is_starting = (restore_ || replica_.find_own_member() != nullptr) && !restore_error_;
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
      const wire::RestoreRequestT retry{.absent_nodes = request.absent_nodes,
                                        .is_paused = request.is_paused,
                                        .ticket = request.ticket,
                                        .keeps_base_cuts = true};
      co_await restore(retry, 0s);
      break;
    }
    co_await monitor_.wait_for_reports();
  }
  co_return Ok{};
}

Future<wire::RestoreReplyT> Leader::handle_restore(wire::RestoreRequestT request) {
  const ClusterRecord& record = context_.get_record();
  FLOE_RETURN_IF_ERROR(check_restore_arguments(record, request, context_.options));
  if (!request.groups.empty() && record.mode != wire::Mode::kRestoring) {
    return make_error(ErrorCode::kUnavailable, "a generation has started meanwhile");
  }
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
      if (reply.has_error(ErrorCode::kNotFound) && (request.cut != kNoCut || !request.groups.empty())) {
        count_probe<"control.superseded_restore_resumed">();
        request = {.absent_nodes = request.absent_nodes,
                   .is_paused = was_paused,
                   .ticket = is_restoring ? get_recorded_restore(context_.get_record()).ticket : wire::RequestTicket(),
                   .keeps_base_cuts = is_restoring};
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

void Leader::roll_back() {
  const ClusterRecord& record = context_.get_record();
  rollback_notice_ = fmt::format("rolled back automatically to {} after the failure of {}",
                                 list_base_cuts(record).empty() ? "an empty space" : describe_last_cuts(record),
                                 describe_nodes(list_lost_nodes(context_)));
  restore({.keeps_base_cuts = true}, 0s).detach();
}

}  // namespace floe
