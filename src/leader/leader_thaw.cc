// How the leader ends a freeze: by a thaw, by a drop and a thaw, or by restoring it.
#include "leader/disks/disk_health.h"
#include "leader/leader.h"
#include "power/power_summary.h"

namespace floe {
namespace {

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

}  // namespace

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

}  // namespace floe
