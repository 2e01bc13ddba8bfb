#include "leader/cuts/export_scheduler.h"

#include "base/probe.h"
#include "coherence/region_map.h"
#include "control/timing.h"
#include "leader/cuts/alarm_record.h"
#include "leader/cuts/export_leases.h"
#include "leader/membership/drop_policy.h"

namespace floe {
namespace {

/// An export waits for every dirty page of its region, however many.
constexpr Duration kImageTimeout = 24h;

/// A rollback or a deletion can replace `region` while its image waits for the stop point, but not from then until the
/// image is saved. The root would name the new region, and have the pages of the old addresses.
bool has_same_pages(const ClusterRecord& record, const wire::RegionT& region) {
  const wire::RegionT* live = find_region(record.regions, region.name);
  return live != nullptr && live->first_page == region.first_page && live->size == region.size;
}

}  // namespace

Future<> ExportScheduler::wait_for_images() {
  co_await image_mutex_.lock();
  co_return Ok{};
}

Future<> ExportScheduler::yield_to_freeze() {
  const TimePoint now = context_.clock.now();
  const TimePoint deadline = find_alarm_deadline(context_.get_record()).value_or(now + context_.options.deadline);
  const Duration spare_time = (deadline - now) / 4 * 3 - predict_freeze_time(context_, PageCounts());
  const TimePoint end_time = now + std::min<Duration>(2 * predict_boundary_wait(context_) + 1s, spare_time);
  while (awaits_cut(stops_.get_freeze_state()) && !stops_.is_frozen() &&
         (context_.clock.now() < end_time || !has_tasks(context_) || stops_.are_writes_stopped())) {
    co_await sleep_for(context_.clock, kRetryDelay);
  }
  co_return Ok{};
}

Future<wire::LeaseExportReplyT> ExportScheduler::lease_export(NodeId node, wire::LeaseExportRequestT request) {
  wire::ExportLeaseT lease;
  lease.id = request.lease_id;
  lease.node = node;
  wire::LeaseExportReplyT reply;
  while (request.cut == kNoCut) {
    AsyncMutex::Lock lock = co_await image_mutex_.lock();
    if (request.yields_to_freeze && awaits_cut(stops_.get_freeze_state())) {
      lock.reset();  // The freeze may be waiting for a step that needs another image.
      co_await yield_to_freeze();
      request.yields_to_freeze = false;
      continue;
    }
    co_await wait_until_allowed_();
    if (context_.get_record().mode == wire::Mode::kFrozen) {
      break;
    }
    const wire::RegionT* region = find_region(context_.get_record().regions, request.region);
    if (region == nullptr) {
      co_return make_error(ErrorCode::kNotFound, "there is no region named \"{}\"", request.region);
    }
    const wire::RegionT requested_region = *region;
    ImageOutcome outcome = co_await try_save_image(get_region_chunks(region->first_page, region->size), lease);
    if (outcome.root && has_same_pages(context_.get_record(), requested_region)) {
      reply.root = std::make_unique<wire::BlobT>(*std::move(outcome.root));
      co_return std::move(reply);
    }
    if (outcome.root) {
      count_probe<"control.export_region_replaced">();
      RecordWriter::Mutation erase_lease = [id = lease.id, root = *outcome.root](ClusterRecord& record) -> Result<> {
        std::erase_if(record.exports, [&](const auto& other) { return other->id == id && *other->root == root; });
        return Ok{};
      };
      co_await context_.writer.update(std::move(erase_lease));
      continue;
    }
    lock.reset();  // A checkpoint or the export of another region may not need the missing nodes.
    co_await wait_for_nodes(std::move(outcome.missing_nodes));
  }

  const wire::StoredCutT cut = co_await select_exported_part(*this, context_, store_, request);
  AsyncMutex::Lock client_lock = co_await context_.writer.lock_client_queue();
  if (request.yields_to_freeze && is_alarm_state(stops_.get_freeze_state())) {
    client_lock.reset();
    co_await yield_to_freeze();  // Its reads would take links and disks from the freeze.
    client_lock = co_await context_.writer.lock_client_queue();
  }
  // A compaction may have given the cut a new root meanwhile.
  const wire::StoredCutT* current = find_cut_part(context_.get_record(), cut.id, cut.group);
  lease.root = std::make_unique<wire::BlobT>(current != nullptr ? *current->root : *cut.root);
  RecordWriter::Mutation add_lease = [cut_id = cut.id, group = cut.group, lease](ClusterRecord& record) -> Result<> {
    FLOE_RETURN_IF_ERROR(check_part_retained(record, cut_id, group));
    record.exports.push_back(std::make_unique<wire::ExportLeaseT>(lease));
    return Ok{};
  };
  co_await context_.writer.update_for_client(std::move(client_lock), std::move(add_lease));
  reply.root = std::move(lease.root);
  co_return std::move(reply);
}

Future<ExportScheduler::ImageOutcome> ExportScheduler::try_save_image(PageRun range, wire::ExportLeaseT lease) {
  image_attempt_ = std::make_shared<CutAttempt>(context_, stops_, store_, context_.clock.now() + kImageTimeout);
  const std::weak_ptr<CutAttempt> attempt = image_attempt_;
  Future<wire::BlobT> saving =
      supervise_future(*this, image_attempt_->make_abandonable(image_attempt_->save_image(range, std::move(lease))),
                       [this]() -> Future<> {
                         FLOE_RETURN_IF_ERROR(check_none_lost(context_, context_.get_record().homes));
                         return context_.monitor.wait_for_reports();
                       });
  const Result<wire::BlobT> root = co_await saving.as_result();
  ImageOutcome outcome;
  if (!discard_if_preempted(image_attempt_, attempt)) {
    outcome.missing_nodes = std::exchange(image_attempt_, nullptr)->get_omitted_nodes();
    if (root || outcome.missing_nodes.empty()) {
      outcome.root = co_await root;
    }
  }
  co_return std::move(outcome);
}

Future<> ExportScheduler::wait_for_nodes(std::vector<NodeId> nodes) {
  while (subtract_nodes(nodes, list_unavailable_nodes(context_)) != nodes) {
    co_await check_none_lost(context_, nodes);
    co_await context_.monitor.wait_for_reports();
  }
  co_return Ok{};
}

}  // namespace floe
