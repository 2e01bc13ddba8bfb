#include "leader/node_dropper.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/job_locations.h"
#include "control/timing.h"
#include "leader/cut_reader.h"
#include "leader/export_leases.h"
#include "leader/handover_image.h"
#include "store/placement.h"

namespace floe {
namespace {

/// After the leases and this time, a thaw restores the freeze instead.
constexpr Duration kMaxFrozenDropTime = 20s;

using AdoptionRequests = std::map<NodeId, wire::AdoptUnownedRequestT>;

/// Returns the requests with which `survivors` adopt those pages of `root` that are in live regions and have no owner.
AdoptionRequests make_adoption_requests(const ClusterRecord& record, const wire::CutRootT& root,
                                        const std::vector<NodeId>& survivors, wire::AdoptUnownedRequestT common) {
  for (const auto& region : root.regions) {
    if (const wire::RegionT* live = find_region(record.regions, region->name);
        live != nullptr && live->creation_id == region->creation_id && live->first_page == region->first_page) {
      common.regions.push_back(std::make_unique<wire::RegionT>(*region));
    }
  }
  AdoptionRequests requests;
  for (const NodeId node : survivors) {
    requests.emplace(node, common);
  }
  assign_manifests(root, survivors, requests);
  return requests;
}

/// Whether a restore has paused every job of the base cut.
bool are_saved_jobs_paused(const ClusterRecord& record) {
  return record.is_restore_paused && record.restored_cut == record.base_cut;
}

}  // namespace

// A dropped node looks for the leader only among the nodes that it knows, and they may all have left.
Future<> NodeDropper::notify_dropped_nodes() {
  while (true) {
    co_await sleep_for(context_.clock, context_.options.node_timeout);
    context_.broadcaster.announce_detach(list_members(context_.get_record(), [](const wire::MemberT& member) {
      return get_member_status(member) == MemberStatus::kDropped;
    }));
  }
}

Future<> NodeDropper::run() {
  run_in_background("notifying dropped nodes", notify_dropped_nodes());
  while (true) {
    if (!select_nodes().empty()) {
      co_await stop_and_drop().as_result();
    } else if (subtract_nodes(context_.get_record().homes, list_lost_nodes(context_)) != context_.get_record().homes) {
      cuts_.restart_checkpoint();  // It then fails at once, instead of stopping all writers until its deadline.
    }
    if (!std::ranges::includes(list_drop_candidates(context_), attempted_nodes_)) {
      data_loss_.clear();
    }
    co_await context_.monitor.wait_for_reports();
  }
}

Future<> NodeDropper::wait_for_recovery() {
  while (!context_.get_record().dropping_nodes.empty()) {
    co_await context_.writer.wait_for_change();
  }
  co_return Ok{};
}

Future<> NodeDropper::drop_while_frozen() {
  const auto had_tasks = [this](NodeId node) { return context_.monitor.get_health(node).last_task_count > 0; };
  const TimePoint deadline = context_.clock.now() + get_max_lease_time(context_.get_record()) + kMaxFrozenDropTime;
  ++waiting_thaw_count_;
  while (!select_nodes().empty() && std::ranges::none_of(select_nodes(), had_tasks) && data_loss_.empty() &&
         context_.clock.now() < deadline) {
    co_await context_.monitor.wait_for_reports();
  }
  --waiting_thaw_count_;
  co_return Ok{};
}

DropPlan NodeDropper::make_plan(std::vector<NodeId> nodes) const {
  DropPlan plan = plan_drop(context_, std::move(nodes));
  plan.precedes_thaw = waiting_thaw_count_ > 0;
  return plan;
}

Result<> NodeDropper::check_drop(std::vector<NodeId> lost_nodes) const {
  if (!data_loss_.empty()) {
    return Error{ErrorCode::kDataLoss, data_loss_};
  }
  return check_droppable(context_.get_record(), make_plan(std::move(lost_nodes)));
}

std::vector<NodeId> NodeDropper::select_nodes() const {
  std::vector<NodeId> nodes = list_drop_candidates(context_);
  if (nodes.empty() || !check_droppable(context_.get_record(), make_plan(nodes)) ||
      !context_.monitor.select_unreachable(list_survivors(nodes)).empty()) {
    return {};
  }
  return nodes;
}

std::vector<NodeId> NodeDropper::list_survivors(const std::vector<NodeId>& nodes) const {
  return subtract_nodes(list_participants(context_.get_record()), nodes);
}

Future<> NodeDropper::wait_for_leases(std::vector<NodeId> nodes) {
  for (const NodeId node : nodes) {
    co_await sleep_for(context_.clock, leases_.get_remaining_time(node));
  }
  co_return Ok{};
}

template <typename T>
Future<T> NodeDropper::bypass_selected_nodes(Future<T> future) {
  Future<T> supervised = supervise_future(*this, std::move(future), [this] {
    context_.broadcaster.set_bypassed_nodes(select_nodes());
    return context_.monitor.wait_for_reports();
  });
  Result<T> result = co_await supervised.as_result();
  context_.broadcaster.set_bypassed_nodes({});
  co_return std::move(result);
}

Future<> NodeDropper::stop_and_drop() {
  const auto is_drop_needed = [this] {
    return !select_nodes().empty() || !context_.get_record().dropping_nodes.empty();
  };
  co_await wait_for_leases(select_nodes());  // This keeps the stop short.
  if (!is_drop_needed()) {
    co_return Ok{};
  }
  const StopController::Permit permit =
      co_await bypass_selected_nodes(stops_.acquire(OperationPriority::kFreezePrerequisite));
  const AsyncMutex::Lock placement_lock = co_await bypass_selected_nodes(reclaimer_.get_placement_mutex().lock());
  if (!is_drop_needed()) {
    co_return Ok{};
  }
  stops_.stop(list_survivors(list_drop_candidates(context_)), StopLevel::kAllStopped, kMaxStopTime, true).detach();
  const TimePoint start_time = context_.clock.now();
  while (true) {
    if (const std::vector<NodeId> nodes = select_nodes(); !nodes.empty()) {
      const Result<> result = co_await drop_nodes(nodes).as_result();
      // A read that needs the disk of a restarted node fails as unavailable, however often it is repeated.
      const bool is_persistent = result.has_error(ErrorCode::kUnavailable) && select_nodes() == nodes &&
                                 context_.clock.now() - start_time > context_.options.node_timeout;
      data_loss_ = result.has_error(ErrorCode::kDataLoss) || is_persistent ? result.error().message : "";
      attempted_nodes_ = nodes;
      if (!result) {
        spdlog::warn("could not drop {}: {}", describe_nodes(nodes), result.error().message);
      }
    }
    if (context_.get_record().dropping_nodes.empty()) {
      co_return Ok{};
    }
    count_probe<"control.drop_repeated">();
    co_await context_.monitor.wait_for_reports();
  }
}

Future<> NodeDropper::drop_nodes(std::vector<NodeId> nodes) {
  const DropPlan plan = make_plan(nodes);
  co_await verify_readmitted_disks(plan);
  const std::vector<NodeId> removed_nodes = plan.list_removed_nodes();
  co_await begin_drop(plan);
  const Epoch epoch = context_.get_record().epoch;
  const std::vector<NodeId> survivors = list_survivors(removed_nodes);
  // An alarm may add a survivor that has been silent for this long to the next attempt.
  const Duration lease_time = get_lease_time(context_.options.node_timeout, context_.get_record().members.size());
  co_await context_.broadcaster.supervise(survivors, lease_time, rebuild_directory(survivors, epoch));
  co_await wait_for_leases(nodes);
  // A second loss may leave too few nodes to seal it.
  co_await bypass_selected_nodes(commit_drop(removed_nodes, epoch));
  spdlog::warn("dropped {}, with no change since cut {}, in a stop of {:.3f} s", describe_nodes(nodes),
               context_.get_record().base_cut, to_seconds(context_.clock.now() - stops_.get_stop_time()));
  count_probe<"control.unchanged_node_dropped">();
  if (removed_nodes != nodes) {
    spdlog::info("readmitted {} with intact disks", describe_nodes(subtract_nodes(nodes, removed_nodes)));
    count_probe<"control.restarted_node_readmitted">();
    reclaimer_.request_sweep();  // Its marks find any fragment that a disk has lost.
  }
  context_.broadcaster.announce_detach(removed_nodes);
  co_return Ok{};
}

Future<> NodeDropper::begin_drop(DropPlan plan) {
  RecordWriter::Mutation begin = [plan](ClusterRecord& record) -> Result<> {
    if (!subtract_nodes(plan.nodes, list_participants(record)).empty()) {
      return make_error(ErrorCode::kConflict, "a node has meanwhile been dropped as a reader");
    }
    FLOE_RETURN_IF_ERROR(check_droppable(record, plan));
    record.dropping_nodes = plan.nodes;
    orphan_jobs(record, plan.nodes, subtract_nodes(record.homes, plan.nodes));
    for (const NodeId node : plan.list_removed_nodes()) {
      find_member(record, node)->readmission_epoch = 0;
    }
    for (const auto& [node, process_id] : plan.readmitted_process_ids) {
      wire::MemberT& member = *find_member(record, node);
      member.process_id = process_id;
      member.state = wire::MemberState::kActive;  // A detach applies to one process.
      member.readmission_epoch = ++record.epoch;
    }
    ++record.epoch;
    return Ok{};
  };
  co_await context_.writer.update(std::move(begin));
  co_return Ok{};
}

Future<> NodeDropper::rebuild_directory(std::vector<NodeId> survivors, Epoch epoch) {
  Broadcaster& broadcaster = context_.broadcaster;
  const wire::ResetDirectoryRequestT reset{
      .epoch = epoch, .homes = subtract_nodes(context_.get_record().homes, context_.get_record().dropping_nodes)};
  co_await broadcaster.sync_record(survivors, kForever);
  wire::SuspendTransfersRequestT suspend;
  suspend.directive = stops_.get_directive();
  suspend.epoch = epoch;
  suspend.nodes = survivors;
  co_await broadcaster.gather(survivors, suspend, kForever);
  co_await broadcaster.gather(survivors, reset, kForever);
  const wire::RegisterPagesRequestT register_pages{.epoch = epoch};
  co_await broadcaster.gather(survivors, register_pages, kForever);
  co_await adopt_pages_and_jobs(survivors, epoch);
  const wire::CheckOwnershipRequestT check;
  const auto summaries = co_await broadcaster.gather<wire::OwnershipSummaryT>(survivors, check, kForever);
  co_await check_single_ownership(summaries);
  co_return Ok{};
}

// A restore or an earlier drop may have given a lost node the pages of any manifest.
Future<> NodeDropper::adopt_pages_and_jobs(std::vector<NodeId> survivors, Epoch epoch) {
  const ClusterRecord record = context_.get_record();
  wire::CutRootT root;
  if (const wire::StoredCutT* cut = find_cut(record, record.base_cut)) {
    root = co_await read_cut_root(store_, *cut->root);
  }
  wire::AdoptUnownedRequestT common;
  common.epoch = epoch;
  // The first adoption of a page counts, so the newest image comes first, and the base cut last.
  const std::vector<wire::BlobT> images = list_handover_images(record);
  for (const wire::BlobT& image : images) {
    const wire::CutRootT image_root = co_await read_cut_root(store_, image);
    const AdoptionRequests requests = make_adoption_requests(record, image_root, survivors, common);
    co_await context_.broadcaster.call_each(requests, kForever);
  }
  common.job_names = list_orphaned_jobs(record);
  common.is_paused = are_saved_jobs_paused(record);
  AdoptionRequests requests = make_adoption_requests(record, root, survivors, common);
  co_await context_.broadcaster.call_each(requests, kForever);
  co_return Ok{};
}

// The seal of a node that rebooted during the commit of the base cut names an earlier cut, as that of an old disk does.
Future<> NodeDropper::verify_readmitted_disks(DropPlan plan) {
  const wire::StoredCutT* cut = find_cut(context_.get_record(), context_.get_record().base_cut);
  if (cut == nullptr || std::ranges::all_of(std::views::keys(plan.readmitted_process_ids), [&](NodeId node) {
        return context_.monitor.get_report(node).initial_base_cut == cut->id;
      })) {
    co_return Ok{};
  }
  count_probe<"control.readmitted_disks_verified">();
  Future<wire::VerifyReplyT> verification =
      verify_cut(*this, context_, store_, *cut, VerifyDepth::kIndexes, plan.list_removed_nodes());
  const std::vector<NodeId> nodes = list_survivors(plan.list_removed_nodes());
  const wire::VerifyReplyT verdict =
      co_await context_.broadcaster.supervise(list_survivors(plan.nodes), 0s, std::move(verification));
  if (!verdict.is_restorable) {
    const bool is_conclusive = context_.monitor.select_unreachable(nodes).empty();
    co_return make_error(is_conclusive ? ErrorCode::kDataLoss : ErrorCode::kTimeout,
                         "the disks of the restarted nodes lack fragments of cut {}", verdict.cut);
  }
  co_return Ok{};
}

Future<> NodeDropper::commit_drop(std::vector<NodeId> removed_nodes, Epoch epoch) {
  RecordWriter::Mutation commit = [removed_nodes, epoch, drop = make_drop_mutation(context_, removed_nodes)](
                                      ClusterRecord& record) mutable -> Result<> {
    const std::vector<NodeId> nodes = std::exchange(record.dropping_nodes, {});
    FLOE_RETURN_IF_ERROR(drop(record));
    for (const NodeId node : nodes) {
      orphan_export_leases(record, node);
    }
    record.homes = subtract_nodes(record.homes, nodes);
    record.directory_epoch = epoch;
    clear_orphaned_jobs(record);
    *record.placement =
        plan_placement(*record.placement, make_placement_goal(record, list_holders(record), removed_nodes));
    return Ok{};
  };
  return context_.broadcaster.commit_and_publish(std::move(commit));
}

}  // namespace floe
