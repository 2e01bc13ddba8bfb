#include "leader/membership/failure_policy.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/job_locations.h"
#include "control/job_state_changes.h"
#include "control/quorum.h"
#include "control/timing.h"
#include "leader/cuts/unsynced_files.h"
#include "leader/disks/disk_health.h"
#include "leader/disks/returned_disks.h"
#include "leader/restore/group_rollback.h"
#include "leader/restore/restore_check.h"
#include "store/placement.h"

namespace floe {
namespace {

Result<> add_write(ClusterRecord& record, NodeId node, wire::RecordWriteRequestT request) {
  if (!contains_node(list_participants(record), node) || contains_node(record.dropping_nodes, node)) {
    return make_error(ErrorCode::kUnavailable, "node {} has been dropped", node);
  }
  const std::string& group = request.group;
  FLOE_RETURN_IF_ERROR(validate_group(group));
  FLOE_RETURN_IF_ERROR(check_not_rolled_back(record, group, request.rollback_version));
  const MutableGroupState state = find_or_add_group(record, group);
  // A node that the last cut left out may not know its epoch yet.
  if (const wire::StoredCutT* cut = find_base_cut(record, group)) {
    request.epoch = std::max(request.epoch, cut->epoch);
  }
  if (request.changes_node) {
    raise_change_epoch(record, group, node, std::max(request.epoch, record.epoch));
  }
  if (request.job_state) {
    add_job_state_change(record, group, {request.job_id, request.program_hash, request.epoch, *request.job_state},
                         request.failure_reason);
  }
  if (request.is_recomputable) {
    return Ok{};
  }
  if (request.job_id == 0) {
    if (request.epoch > state.plain_write_epoch) {
      state.plain_write_epoch = request.epoch;
      state.plain_writer = node;
    }
    return Ok{};
  }
  const auto is_covering = [&](const wire::JobWrite& write) {
    return write.job_id() == request.job_id && write.epoch() >= request.epoch;
  };
  if (std::ranges::none_of(state.job_writes, is_covering)) {
    std::erase_if(state.job_writes, [&](const wire::JobWrite& write) {
      return write.job_id() == request.job_id || !is_after_base_cut(record, group, write.epoch());
    });
    state.job_writes.emplace_back(request.job_id, request.epoch);
  }
  return Ok{};
}

/// Whether `record` gives `node` no role, and no view change is open.
bool has_no_role(const ClusterRecord& record, NodeId node) {
  return !contains_node(record.homes, node) && !is_holder_or_controller(record, node) &&
         !is_used_by_jobs(record, node) && !record.is_reassigning;
}

bool may_be_reader(const LeaderContext& context, NodeId node) {
  return has_no_role(context.get_record(), node) && context.monitor.get_health(node).last_task_count == 0;
}

/// A detach needs every node that may have a read copy, so it does not wait for the timeout of one whose lease has
/// ended.
std::vector<NodeId> list_readers_blocking_detach(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  if (list_leaving_nodes(record).empty()) {
    return {};
  }
  const Duration lease_time = get_lease_time(context.options.node_timeout, record.members.size());
  std::vector<NodeId> nodes = list_participants(record);
  std::erase_if(nodes, [&](NodeId node) {
    return context.monitor.get_silence(node) < lease_time || context.monitor.get_report(node).owned_count != 0 ||
           !may_be_reader(context, node);
  });
  return nodes;
}

}  // namespace

std::string FailurePolicy::describe_irreplaceable_write(const std::string& group) const {
  const ClusterRecord& record = context_.get_record();
  const auto describe_age = [&](uint64_t job_id) {
    const auto found = write_time_by_job_.find({group, job_id});
    return found == write_time_by_job_.end() ? "since the last cut"
                                             : fmt::format("{:.1f} s ago, after the last cut",
                                                           to_seconds(context_.clock.now() - found->second.second));
  };
  if (const GroupState state = get_group(record, group); is_after_base_cut(record, group, state.plain_write_epoch)) {
    return fmt::format("a plain client of node {} wrote {}", state.plain_writer, describe_age(0));
  }
  if (const wire::JobWrite* write = find_irreplaceable_job_write(record, group)) {
    return fmt::format("a job that the last cut cannot resume wrote {}", describe_age(write->job_id()));
  }
  return "";
}

Result<> FailurePolicy::check_rollback(const std::vector<NodeId>& lost_nodes) const {
  const ClusterRecord& record = context_.get_record();
  std::vector<std::string> groups = list_changed_groups(record, lost_nodes);  // Their obstacles are named first.
  std::ranges::copy(list_groups(record), std::back_inserter(groups));
  for (const std::string& group : groups) {
    const std::string write = describe_irreplaceable_write(group);
    if (const Result<> result =
            write.empty() ? check_jobs_survive_rollback(record, group) : Error{ErrorCode::kConflict, write};
        !result) {
      return record.groups.empty()
                 ? result
                 : make_error(ErrorCode::kConflict, "in group {}, {}", format_group(group), result.error().message);
    }
  }
  const std::vector<NodeId> silent_nodes = context_.monitor.select_unreachable(list_participants(record));
  std::vector<NodeId> lost_disks = silent_nodes;
  std::ranges::copy_if(lost_nodes, std::back_inserter(lost_disks), [&](NodeId node) {
    return context_.monitor.get_report(node).disk_id != find_member(record, node)->disk_id;
  });
  if (count_needed_nodes(record, silent_nodes) > kMaxSilentCount ||
      (!record.cuts.empty() && !can_lose_disks(*record.placement, lost_disks) &&
       predict_verified_redundancy(context_, lost_disks) < 0)) {
    return make_error(ErrorCode::kConflict, "the last cut may need the disks that are missing");
  }
  return Ok{};
}

std::string FailurePolicy::describe_degradation() const {
  const std::vector<NodeId> nodes = list_lost_nodes(context_);
  const Result<> drop = nodes.empty() ? Ok{} : views_.check_drop(nodes);
  if (drop) {
    return "";
  }
  const Result<> rollback = check_rollback(nodes);
  if (rollback) {
    return base_cut_problem_.empty() ? ""
                                     : fmt::format("the pages that need {} are unavailable, and {}",
                                                   describe_nodes(nodes), base_cut_problem_);
  }
  const bool can_return = context_.monitor.select_restarted(nodes).empty();
  return fmt::format(
      "the pages that need {} are unavailable, because {}; there is no automatic rollback because {}; {}{}",
      describe_nodes(nodes), drop.error().message, rollback.error().message,
      can_return ? "bring the nodes back with their memory, or " : "their memory was lost in a restart, so ",
      advise_restore(nodes));
}

std::string FailurePolicy::advise_restore(const std::vector<NodeId>& lost_nodes) const {
  const ClusterRecord& record = context_.get_record();
  std::vector<std::string> groups = list_changed_groups(record, lost_nodes);
  std::erase_if(groups, [&](const std::string& group) {
    return record.groups.empty() || can_roll_back_automatically(record, group);
  });
  if (!groups.empty()) {
    return fmt::format("run `floe restore {}`, which discards the writes of {} since the last cut",
                       format_group_options(groups), describe_groups(groups));
  }
  return list_last_cuts(record).empty()
             ? "start again with `floe down --force` and `floe up`, since there is no cut"
             : fmt::format("run `floe restore`, which discards every write since {}", describe_last_cuts(record));
}

FailurePolicy::FailurePolicy(const LeaderContext& context, Store& store, StopController& stops, LeaseGranter& leases,
                             const ViewChanger& views, ManifestPublisher& publisher, Callback roll_back)
    : context_(context),
      store_(store),
      stops_(stops),
      leases_(leases),
      views_(views),
      publisher_(publisher),
      roll_back_(std::move(roll_back)),
      messenger_(context.router, context.get_record().generation) {
  messenger_.serve<wire::RecordWriteRequestT>(
      [this](NodeId node, auto request) { return record_write(node, request); });
  messenger_.serve<wire::RecordUnsyncedFilesRequestT>(
      [this](NodeId node, auto request) { return record_unsynced_files(node, std::move(request.paths)); });
}

Future<> FailurePolicy::record_unsynced_files(NodeId node, std::vector<std::string> paths) {
  const AsyncMutex::Lock lock = co_await unsynced_files_mutex_.lock();
  RecordWriter::Mutation set_files = [node, paths = std::move(paths)](ClusterRecord& record) {
    return set_unsynced_files(record, node, paths);
  };
  co_return co_await context_.writer.update(std::move(set_files));
}

Future<> FailurePolicy::run() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    stops_.admit_returned_nodes();
    std::vector<NodeId> nodes;
    std::ranges::set_union(list_drop_candidates(context_), list_readers_blocking_detach(context_),
                           std::back_inserter(nodes));
    if (nodes.empty() || context_.get_record().mode != wire::Mode::kRunning) {
      base_cut_problem_.clear();
      continue;
    }
    std::erase_if(nodes, [this](NodeId node) { return !may_be_reader(context_, node); });
    if (!nodes.empty() && stops_.is_active()) {
      leases_.set_refused_nodes(nodes);
      stops_.set_suspected_nodes(nodes);
      const Result<> result = co_await drop_readers(std::move(nodes)).as_result();
      leases_.set_refused_nodes({});
      stops_.set_suspected_nodes({});
      if (!result && list_drop_candidates(context_).size() == 1) {
        continue;  // Some other node is slow, so it is not yet known what this one held.
      }
    }
    co_await roll_back_if_safe();
  }
}

Future<> FailurePolicy::record_write(NodeId node, wire::RecordWriteRequestT request) {
  if (is_rolling_back_) {
    co_return make_error(ErrorCode::kUnavailable, "the space is being rolled back");
  }
  if (request.changes_node) {
    publisher_.note_write(node);
  }
  // Every writing node asks after a cut, so one transaction takes all the requests that are queued by then.
  const auto own_write = std::make_shared<wire::RecordWriteRequestT>(request);
  const auto batch = std::make_shared<Writes>();
  queued_writes_->emplace_back(node, own_write);
  RecordWriter::Mutation add = [queued_writes = queued_writes_, batch, node, own_write](ClusterRecord& record) {
    Result<> result = add_write(record, node, *own_write);
    *batch = std::exchange(*queued_writes, {});
    // Each has its own mutation, which reports a failure.
    std::erase_if(*batch, [&](const auto& entry) { return !add_write(record, entry.first, *entry.second); });
    return result;
  };
  co_await context_.writer.update_unreplicated(std::move(add));
  for (const auto& [writer, write] : *batch) {
    write->job_state.reset();  // Unlike a write, a job's state changes the record each time that it is added.
  }
  if (request.changes_node) {
    co_await context_.writer.seal_on_controllers();  // A formation relies on the change marks in the seals.
  }
  if (request.is_recomputable) {
    co_return Ok{};
  }
  if (auto& [epoch, time] = write_time_by_job_[std::pair(request.group, request.job_id)]; epoch < request.epoch) {
    epoch = request.epoch;
    time = context_.clock.now();
    spdlog::info("{} of node {} writes after cut {}, which forbids an automatic rollback to it",
                 request.job_id == 0 ? "a plain client" : "a task", node,
                 get_group(context_.get_record(), request.group).base_cut);
  }
  co_return co_await seal_write(request);
}

Future<> FailurePolicy::seal_write(wire::RecordWriteRequestT request) {
  PlainWrites& writes = plain_writes_by_group_[request.group];
  if (writes.rollback_version != request.rollback_version) {
    writes = {.rollback_version = request.rollback_version};
  }
  // Should the ensemble be lost, the seals must at least show that the generation has plain writers. Sealing their
  // every write would stall them after each checkpoint.
  // A sole controller may also be the only node that knows of the thaw, without which the freeze would seem to be
  // current.
  const CutId base_cut = get_group(context_.get_record(), request.group).base_cut;
  const wire::StoredCutT* cut = find_base_cut(context_.get_record(), request.group);
  const bool follows_unreplicated_thaw =
      context_.get_record().controllers.size() == 1 && cut != nullptr && cut->is_freeze;
  if (request.job_id != 0 || !writes.sealed_cut || (follows_unreplicated_thaw && writes.sealed_cut != base_cut)) {
    co_await context_.broadcaster.publish();
    writes.sealed_cut = request.job_id == 0 ? base_cut : writes.sealed_cut;
  } else if (!is_after_base_cut(context_.get_record(), request.group, writes.granted_epoch)) {
    // A power-on must learn that a silent node may have unsaved writes. If a write was granted while the base cut was
    // being flushed, the seals of that cut already show it.
    co_await context_.writer.seal_on_controllers();
  }
  if (request.job_id == 0) {
    writes.granted_epoch = std::max(writes.granted_epoch, request.epoch);
  }
  co_return Ok{};
}

// The homes defer the suspects' requests for ownership, so what they report stays true.
Future<> FailurePolicy::drop_readers(std::vector<NodeId> nodes) {
  wire::FindOwnersRequestT request;
  request.directive = stops_.get_directive();
  const std::vector<NodeId> homes = context_.get_record().homes;
  const auto replies = co_await context_.broadcaster.gather<wire::FindOwnersReplyT>(homes, request, kAnswerTimeout);
  for (const wire::FindOwnersReplyT& reply : replies) {
    std::erase_if(nodes, [&](NodeId node) { return contains_node(reply.owners, node); });
  }
  for (const NodeId node : nodes) {
    co_await sleep_for(context_.clock, leases_.get_remaining_time(node));
  }
  RecordWriter::Mutation checked_drop =
      [nodes, homes, drop = make_drop_mutation(context_, nodes)](ClusterRecord& record) mutable -> Result<> {
    // A node that has just joined may have become a home or a holder while its lease ran out.
    if (record.homes != homes || !std::ranges::all_of(nodes, [&](NodeId node) { return has_no_role(record, node); })) {
      return make_error(ErrorCode::kConflict, "the homes or the holders have changed");
    }
    for (const NodeId node : nodes) {
      spdlog::warn("dropping node {}, which held only read copies", node);
      count_probe<"control.reader_dropped">();
    }
    return drop(record);
  };
  co_await context_.broadcaster.commit_and_publish(std::move(checked_drop));
  co_return Ok{};
}

// A silent node may return with its memory, so a rollback that cannot succeed must not discard that of the others.
Future<> FailurePolicy::check_base_cut() {
  const std::vector<wire::StoredCutT> parts = list_base_cuts(context_.get_record());
  if (parts.empty() || (!base_cut_problem_.empty() && context_.clock.now() < next_check_time_)) {
    co_return Ok{};
  }
  const VerifyDepth depth = choose_verify_depth(
      context_, context_.monitor.select_unreachable(list_infrastructure_nodes(context_.get_record())));
  Future<> check = check_parts_restorable(*this, context_, store_, parts, {}, depth);
  const Result<> result = co_await check.as_result();
  base_cut_problem_ = result.has_error(ErrorCode::kDataLoss) ? result.error().message : "";
  next_check_time_ = context_.clock.now() + context_.options.node_timeout;
  co_return Ok{};
}

Future<> FailurePolicy::roll_back_if_safe() {
  const auto is_safe = [this] {
    const std::vector<NodeId> nodes = list_lost_nodes(context_);
    return !nodes.empty() && !views_.check_drop(nodes) && check_rollback(nodes) && !stops_.is_frozen() &&
           context_.get_record().mode == wire::Mode::kRunning && !context_.get_record().is_alarmed;
  };
  if (!is_safe()) {
    base_cut_problem_.clear();
    co_return Ok{};
  }
  co_await check_base_cut();
  if (!base_cut_problem_.empty()) {
    co_return Ok{};
  }
  // A write that is being recorded now may be granted, so the decision waits for it.
  is_rolling_back_ = true;
  co_await context_.writer.wait_for_queued_updates();
  if (is_safe()) {
    spdlog::warn("{} failed: rolling back to cut {}", describe_nodes(list_lost_nodes(context_)),
                 get_newest_base_cut(context_.get_record()));
    count_probe<"control.automatic_rollback">();
    post(guard([this] { roll_back_(); }));
    co_await sleep_for(context_.clock, kAnswerTimeout);
  }
  is_rolling_back_ = false;
  co_return Ok{};
}

}  // namespace floe
