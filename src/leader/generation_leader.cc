#include "leader/generation_leader.h"

#include "control/timing.h"
#include "leader/capacity/save_admission.h"
#include "leader/cuts/cut_readability.h"
#include "leader/cuts/export_leases.h"
#include "leader/cuts/retention.h"
#include "leader/disks/disk_health.h"
#include "leader/disks/holder_disks.h"
#include "leader/disks/returned_disks.h"
#include "leader/membership/drop_policy.h"
#include "leader/power/power_supervisor.h"
#include "leader/status.h"

namespace floe {

GenerationLeader::GenerationLeader(const LeaderContext& context, Store& store, LeaseGranter& leases, Callback roll_back)
    : context_(context),
      store_(store),
      leases_(leases),
      credit_(context),
      link_probes_(context),
      stops_(context),
      publisher_(context, stops_, store),
      reclaimer_(context, stops_, store, publisher_),
      cuts_(context, stops_, store, reclaimer_),
      regions_(context, stops_),
      views_(context, store, stops_, leases, cuts_, reclaimer_, publisher_),
      rebalancer_(context, stops_, store, reclaimer_, views_, publisher_),
      excluder_(context, stops_),
      membership_(context, stops_, credit_, leases, cuts_, reclaimer_, rebalancer_, views_),
      shutdowns_(context, store, stops_, cuts_, membership_),
      controllers_(context, stops_, cuts_),
      failures_(context, store, stops_, leases, views_, publisher_, std::move(roll_back)),
      messenger_(context.router, context.get_record().generation) {
  messenger_.serve<wire::CutRequestT>([this](NodeId /*sender*/, auto request) {
    return is_serving_ ? handle_cut_request(request) : save_cut(request);
  });
}

Future<> GenerationLeader::start() {
  run_in_background("handling node failures", failures_.run());
  run_in_background("dropping lost nodes", views_.run());
  run_in_background("verifying returned disks", verify_returned_disks(*this, context_, store_));
  run_in_background("recording the disks' states", watch_disk_states(*this, context_, reclaimer_));
  RecordWriter::Mutation fail_open_cut = [](ClusterRecord& record) -> Result<> {
    record.preparing_cut = kNoCut;
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(fail_open_cut));
  co_await context_.monitor.poll(kAnswerTimeout);
  has_reports_ = true;
  co_await context_.monitor.poll(kAnswerTimeout);
  co_await views_.wait_until_closed();
  co_await stops_.activate();

  serve_requests();
  is_serving_ = true;
  run_in_background("scheduling checkpoints", cuts_.run());
  run_in_background("probing the links", link_probes_.run());
  run_in_background("deleting the regions of ended jobs", regions_.run());
  run_in_background("reclaiming disk space", reclaimer_.run());
  run_in_background("expiring orphaned exports", expire_orphaned_leases(*this, context_, reclaimer_));
  run_in_background("publishing the manifests of idle writers", publisher_.run());
  run_in_background("publishing the manifests of drained nodes", publisher_.publish_drained_nodes());
  rebalancer_.start();
  run_in_background("excluding full disks", excluder_.run());
  run_in_background("enforcing detach deadlines", membership_.run());
  run_in_background("selecting the controllers", controllers_.run());
  co_return Ok{};
}

void GenerationLeader::prepare_heartbeat(wire::HeartbeatT& heartbeat) {
  if (stops_.is_active()) {
    heartbeat.directive = stops_.get_directive();
  }
  heartbeat.sharing_counts = count_sharing_holders(context_);
  if (has_reports_) {
    reclaimer_.set_credit_kept(
        credit_.add_grants(heartbeat, cuts_.update_max_flush_time(), reclaimer_.may_free_space()));
  }
}

// `start` may be waiting for a silent node, which an alarm lets the leader drop early.
Future<wire::CutReplyT> GenerationLeader::save_cut(wire::CutRequestT request) {
  if (is_serving_) {
    return cuts_.save_cut(request);
  }
  if (request.is_alarm) {
    cuts_.record_alarm_before_start(request);
  }
  return Error{ErrorCode::kUnavailable, add_disk_failures(context_, "the leader is starting")};
}

Future<> GenerationLeader::thaw(ThawCause cause, const wire::RequestTicket& ticket) {
  FLOE_RETURN_IF_ERROR(shutdowns_.check_thaw_allowed());
  return cuts_.thaw(cause, ticket);
}

Future<wire::CutReplyT> GenerationLeader::handle_cut_request(wire::CutRequestT request) {
  const wire::RequestTicket& ticket = request.ticket;
  const bool is_freeze = request.kind == wire::CutKind::kFreeze;
  if (!request.is_alarm) {
    co_await messenger_.get_requests().confirm_ticket(ticket);
  }
  if (is_freeze && !request.is_alarm) {
    if (const ClusterRecord& record = context_.get_record(); ticket.repeat_count() > 0 &&
                                                             record.freeze_version > ticket.record_version() &&
                                                             record.mode != wire::Mode::kFrozen) {
      co_return wire::CutReplyT{.outcome = wire::CutOutcome::kUnknown,
                                .reason = "the reply was lost, and the cluster has been frozen and thawed since"};
    }
  }
  if (is_freeze && ticket.repeat_count() == 0) {
    context_.request_gate.record_freeze_request();
  }
  // An existing freeze answers the request with no new cut, and a successor may have thawed it.
  const bool was_frozen = context_.get_record().mode == wire::Mode::kFrozen;
  if (was_frozen) {
    co_await leases_.confirm_leadership();
    co_await context_.writer.wait_for_queued_updates();  // Commits the time of the request.
  }
  Future<> takeover = Ok{};
  if (is_freeze) {  // The freeze is now the operator's to end.
    takeover = context_.writer.update([](ClusterRecord& record) -> Result<> {
      record.is_power_freeze = false;
      record.exiting_process_id = 0;
      return Ok{};
    });
  }
  wire::CutReplyT reply = co_await save_readable_cut(*this, context_, store_, cuts_, request);
  if (reply.outcome == wire::CutOutcome::kCompleted) {
    co_await std::move(takeover);
  }
  if (reply.outcome == wire::CutOutcome::kCompleted || reply.outcome == wire::CutOutcome::kPartial) {
    report_rolled_back_groups(context_.get_record(), request, reply);
  }
  if (const CutId newest_cut = get_newest_cut(context_.get_record());
      reply.outcome == wire::CutOutcome::kFailed && ticket.repeat_count() > 0 && newest_cut > ticket.newest_cut()) {
    reply.outcome = wire::CutOutcome::kUnknown;
    reply.cut = newest_cut;
    reply.reason = fmt::format("a former leader may have saved cut {} for this request; the next attempt failed {}",
                               newest_cut, reply.reason);
  }
  limit_redundancy(context_, reply);
  if (!was_frozen) {  // A node that the publication has left out may not have the seal yet.
    reply.redundancy =
        std::min<size_t>(reply.redundancy + 1, std::max<size_t>(context_.broadcaster.get_seal_count(), 1)) - 1;
  }
  co_return std::move(reply);
}

void GenerationLeader::serve_requests() {
  messenger_.serve<wire::CreditRequestT>(
      [this](NodeId /*sender*/, auto /*request*/) { return credit_.revise_grants(); });
  messenger_.serve<wire::OpenRegionRequestT>([this](NodeId /*sender*/, auto request) {
    return LeaseGranter::answer_as_leader<wire::RegionT>(*this, leases_,
                                                         [this, request] { return regions_.open_region(request); });
  });
  messenger_.serve<wire::GetRegionCatalogRequestT>([this](NodeId /*sender*/, auto /*request*/) {
    return LeaseGranter::answer_as_leader<wire::RegionCatalogT>(
        *this, leases_, [this]() -> Future<wire::RegionCatalogT> { return regions_.get_catalog(); });
  });
  messenger_.serve<wire::CompleteImportRequestT>(
      [this](NodeId /*sender*/, auto request) { return regions_.complete_import(std::move(request)); });
  messenger_.serve<wire::DeleteRegionRequestT>([this](NodeId /*sender*/, auto request) {
    reclaimer_.request_sweep();
    return LeaseGranter::answer_as_leader<Ok>(*this, leases_,
                                              [this, request] { return regions_.delete_region(request); });
  });
  messenger_.serve<wire::CheckSavesRequestT>([this](NodeId /*sender*/, auto request) {
    return check_saves_fit(*this, context_, credit_, regions_, std::move(request));
  });
  messenger_.serve<wire::PinCutRequestT>([this](NodeId /*sender*/, auto request) { return pin_cut(request); });
  messenger_.serve<wire::VerifyRequestT>([this](NodeId /*sender*/, auto request) -> Future<wire::VerifyReplyT> {
    return verify_cut_for_power_on(*this, context_, store_, request.cut, request.groups,
                                   VerifyDepth::kBackgroundChecksums);
  });
  messenger_.serve<wire::LeaseExportRequestT>([this](NodeId sender, auto request) {
    return LeaseGranter::answer_as_leader<wire::LeaseExportReplyT>(
        *this, leases_, [this, sender, request] { return lease_export(sender, request); });
  });
  messenger_.serve<wire::LeaseCutRequestT>(
      [this](NodeId sender, auto request) { return lease_cut(*this, context_, sender, std::move(request)); });
  messenger_.serve<wire::ReleaseExportRequestT>(
      [this](NodeId sender, auto request) { return release_export(sender, request.lease_id); });
  messenger_.serve<wire::ResumeExportRequestT>(
      [this](NodeId sender, auto request) { return resume_export_lease(*this, context_, sender, request); });
  messenger_.serve<wire::JoinRequestT>(
      [this](NodeId sender, auto request) { return membership_.join(sender, std::move(request)); });
  messenger_.serve<wire::PrepareExitRequestT>(
      [this](NodeId sender, auto request) { return shutdowns_.prepare_exit(sender, request); });
  messenger_.serve<wire::DetachRequestT>(
      [this](NodeId /*sender*/, auto request) { return membership_.detach(std::move(request)); });
}

Future<std::shared_ptr<const LoadedCut>> GenerationLeader::load_backup(SharedFiles& files,
                                                                       wire::RestoreBackupRequestT request) {
  if (backup_load_) {
    co_return make_error(ErrorCode::kUnavailable, "another backup is being restored");
  }
  backup_load_.emplace(context_, store_, files, stops_, cuts_, reclaimer_, regions_, std::move(request));
  const Result<std::shared_ptr<const LoadedCut>> cut = co_await backup_load_->run().as_result();
  backup_load_.reset();
  co_return cut;
}

Future<> GenerationLeader::pin_cut(wire::PinCutRequestT request) {
  co_await messenger_.get_requests().confirm_ticket(request.ticket);
  // The blobs of a pinned cut stay beside those of the next checkpoint and of the freeze that replaces it.
  if (const auto parts = select_cut_parts(context_.get_record(), request.cut);
      request.is_pinned && parts && !std::ranges::all_of(*parts, &wire::StoredCutT::is_pinned)) {
    co_await reclaimer_.make_room_for_blobs(fmt::format("a pin of cut {}", parts->front().id), false);
  }
  AsyncMutex::Lock client_lock = co_await context_.writer.lock_client_queue();
  reclaimer_.request_sweep();
  RecordWriter::Mutation pin = [request](ClusterRecord& record) { return set_cut_pinned(record, request); };
  co_await context_.writer.update_for_client(std::move(client_lock), apply_once(request.ticket, std::move(pin)));
  co_return co_await context_.broadcaster.publish();
}

// The node and the command repeat the request for a minute after kUnavailable, which a drop or a rollback would end.
Future<wire::LeaseExportReplyT> GenerationLeader::lease_export(NodeId node, wire::LeaseExportRequestT request) {
  Result<wire::LeaseExportReplyT> reply =
      co_await cuts_.get_exports().lease_export(node, std::move(request)).as_result();
  if (reply.has_error(ErrorCode::kUnavailable) && !describe_degradation().empty()) {
    // A lost node that had only read copies is still dropped, once its lease has ended.
    Duration lease_time{};
    for (const NodeId lost_node : list_lost_nodes(context_)) {
      lease_time = std::max(lease_time, leases_.get_remaining_time(lost_node));
    }
    co_await sleep_for(context_.clock, lease_time + kAnswerTimeout);
    if (const std::string degradation = describe_degradation(); !degradation.empty()) {
      co_return make_error(ErrorCode::kConflict, "{}: {}", reply.error().message, degradation);
    }
  }
  co_return std::move(reply);
}

Future<> GenerationLeader::release_export(NodeId node, uint64_t lease_id) {
  return commit_client_change(*this, context_.writer, [node, lease_id](ClusterRecord& record) -> Result<> {
    std::erase_if(record.exports, [&](const auto& lease) { return lease->id == lease_id && lease->node == node; });
    return Ok{};
  });
}

}  // namespace floe
