#include "control/cut_agent.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <limits>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/manifest_packing.h"
#include "control/quorum.h"

namespace floe {
namespace {

constexpr size_t kMaxConcurrentVerifyCount = 8;
constexpr size_t kMaxProblemCount = 8;

PageRun intersect_runs(PageRun run, PageRun range) {
  const PageIndex first = std::clamp(run.first, range.first, range.end());
  return {first, std::clamp(run.end(), first, range.end()) - first};
}

wire::OwnershipSummaryT make_summary(const OwnershipChecksum& owned, const OwnershipChecksum& directory) {
  return {.owned_sum = owned.sum,
          .owned_count = owned.page_count,
          .directory_sum = directory.sum,
          .directory_count = directory.page_count};
}

void add_health(wire::VerifyManifestsReplyT& reply, const Result<StripeHealth>& result) {
  const StripeHealth health = result ? *result : StripeHealth{.redundancy = -1, .problem = result.error().message};
  if (!health.problem.empty()) {
    // The worst problem is first, so that it is never the one left out.
    reply.problems.insert(health.redundancy < reply.redundancy ? reply.problems.begin() : reply.problems.end(),
                          health.problem);
    reply.problems.resize(std::min(reply.problems.size(), kMaxProblemCount));
  }
  reply.redundancy = std::min(reply.redundancy, health.redundancy);
  reply.damaged_fragment_count += health.damaged_fragment_count;
}

}  // namespace

CutAgent::CutAgent(wire::Router& router, const Replica& replica, Participant& participant, const Disk& disk,
                   FileSyncAgent& files)
    : messenger_(router, participant.get_generation()),
      replica_(replica),
      participant_(participant),
      disk_(disk),
      files_(files) {
  messenger_.serve<wire::CheckOwnershipRequestT>(
      [this](NodeId /*leader*/, auto /*request*/) { return check_ownership(); });
  messenger_.serve<wire::CaptureRequestT>(
      [this](NodeId /*leader*/, auto request) { return measure_and_capture(request); });
  messenger_.serve<wire::FlushRequestT>([this](NodeId /*leader*/, auto request) { return finish_flush(request); });
  messenger_.serve<wire::LoadManifestsRequestT>(
      [this](NodeId /*leader*/, auto request) { return load_manifests(std::move(request)); });
  messenger_.serve<wire::VerifyManifestsRequestT>(
      [this](NodeId /*leader*/, auto request) { return verify_manifests(std::move(request)); });
}

// Every node answers before a restore commits, so no task starts while its old process, on any node, holds its files.
Future<wire::OwnershipSummaryT> CutAgent::check_ownership() {
  if (replica_.get_record().mode == wire::Mode::kRestoring) {
    co_await participant_.get_jobs().wait_for_killed_processes();
  }
  co_return summarize_ownership(kWholeSpace);
}

wire::OwnershipSummaryT CutAgent::summarize_ownership(PageRun range) {
  Space& space = participant_.get_space();
  OwnershipChecksum owned;
  for (const PageRun run : space.list_owned_runs()) {
    owned.add(intersect_runs(run, range), messenger_.get_self());
  }
  OwnershipChecksum directory;
  for (const wire::DirectoryExtent& extent : space.get_directory().list_extents()) {
    directory.add(intersect_runs(get_run(extent), range), extent.owner());
  }
  return make_summary(owned, directory);
}

Future<wire::OwnershipSummaryT> CutAgent::measure_and_capture(wire::CaptureRequestT request) {
  co_await participant_.check_stopped(request.epoch, StopLevel::kWritesStopped);
  if (request.file_measurement_seconds > 0) {
    co_await participant_.get_jobs().measure_files(from_seconds(request.file_measurement_seconds));
  }
  co_return capture(request);
}

Result<wire::OwnershipSummaryT> CutAgent::capture(const wire::CaptureRequestT& request) {
  FLOE_RETURN_IF_ERROR(participant_.check_stopped(request.epoch, StopLevel::kWritesStopped));
  Space& space = participant_.get_space();
  const PageRun range{request.first_page, request.page_count};
  if (space.get_directory().has_open_transfers(range)) {
    return make_error(ErrorCode::kUnavailable, "node {} has an open transfer with a node that did not stop",
                      messenger_.get_self());
  }
  count_probe<"control.capture">();
  const bool is_cut = !request.is_image;
  JobCapture jobs = is_cut ? participant_.get_jobs().capture_jobs(participant_.get_max_output_bytes()) : JobCapture();
  const bool has_unheld_job = jobs.has_unheld_job;
  flush_.emplace(request.epoch,
                 flush(space.get_writeback().capture(range),
                       is_cut ? space.get_directory().list_extents() : std::vector<wire::DirectoryExtent>(),
                       std::move(jobs), is_cut && participant_.get_write_recorder().handle_capture()));
  wire::OwnershipSummaryT summary = summarize_ownership(range);
  summary.has_unheld_job = has_unheld_job;
  return summary;
}

Future<wire::FlushReplyT> CutAgent::flush(Future<FlushedPages> pages, std::vector<wire::DirectoryExtent> directory,
                                          JobCapture jobs, bool keeps_changing) {
  FlushedPages flushed = co_await std::move(pages);
  spdlog::debug("the cut is writing this node's manifest");
  wire::FlushReplyT reply;
  reply.keeps_changing = keeps_changing;
  reply.flushed_bytes = flushed.flushed_page_count * kPageSize;
  for (const wire::OwnedExtent& extent : flushed.extents) {
    reply.stored_bytes += extent.location().stripe() == 0 ? 0 : get_run(extent).get_byte_count();
  }
  for (wire::JobSummaryT& job : jobs.jobs) {
    reply.jobs.push_back(std::make_unique<wire::JobSummaryT>(std::move(job)));
  }

  const std::string_view snapshot = jobs.snapshot.as_text();
  wire::ManifestT manifest{.owned = std::move(flushed.extents),
                           .directory = std::move(directory),
                           .jobs = {snapshot.begin(), snapshot.end()}};
  if (is_fragmented(manifest)) {
    count_probe<"control.manifest_packed">();
    pack_extents(manifest);
  }
  if (manifest != wire::ManifestT()) {
    wire::BlobT blob = co_await participant_.get_store().write_blob(wire::serialize(manifest));
    reply.manifest = std::make_unique<wire::BlobT>(std::move(blob));
  }
  reply.has_damaged_fragments = participant_.get_store().has_damaged_fragments();
  co_return std::move(reply);
}

// The file sync starts here, after every node's capture, so it covers each step that any job's home has captured.
Future<wire::FlushReplyT> CutAgent::finish_flush(wire::FlushRequestT request) {
  if (!flush_ || flush_->epoch != request.epoch) {
    co_return make_error(ErrorCode::kConflict, "node {} has no capture of epoch {}", messenger_.get_self(),
                         request.epoch);
  }
  Future<wire::FlushReplyT> flushing = std::move(std::exchange(flush_, std::nullopt)->reply);
  Future<> syncing = Ok{};
  if (request.file_sync_seconds > 0) {
    syncing = files_.sync_for_cut(request.epoch, from_seconds(request.file_sync_seconds));
  }
  wire::FlushReplyT reply = co_await std::move(flushing);
  co_await std::move(syncing);
  reply.unsynced_files = files_.is_cut_synced() ? std::vector<std::string>() : files_.list_unsynced_files();
  reply.failed_files = files_.list_failed_files();
  reply.has_nonlocal_disk = !disk_.describe_durability_problem().empty();
  co_return std::move(reply);
}

Future<> CutAgent::load_manifests(wire::LoadManifestsRequestT request) {
  for (const auto& reference : request.manifests) {
    wire::ManifestT manifest = co_await read_manifest(participant_.get_store(), *reference);
    co_await participant_.get_space().get_reassignment().restore(reference->node, std::move(manifest.owned),
                                                                 std::move(manifest.directory),
                                                                 list_participants(replica_.get_record()));
    if (!manifest.jobs.empty()) {
      const Buffer snapshot = Buffer::copy_from(std::as_bytes(std::span(manifest.jobs)));
      co_await participant_.get_jobs().restore_jobs(snapshot, request.is_paused);
    }
  }
  co_return Ok{};
}

Future<wire::VerifyManifestsReplyT> CutAgent::verify_manifests(wire::VerifyManifestsRequestT request) {
  wire::VerifyManifestsReplyT reply;
  reply.redundancy = std::numeric_limits<int>::max();
  OwnershipChecksum owned;
  OwnershipChecksum directory;
  std::vector<wire::Location> stripes;
  const std::shared_ptr<void> read_permit = participant_.get_store().permit_reads(request.former_holders);
  for (const auto& reference : request.manifests) {
    const Result<wire::ManifestT> manifest = co_await read_manifest(participant_.get_store(), *reference).as_result();
    if (!manifest) {
      add_health(reply, manifest.error());
      continue;
    }
    owned.add(manifest->owned, reference->node);
    directory.add(manifest->directory);
    std::ranges::copy(reference->blob->stripes, std::back_inserter(stripes));
    std::ranges::copy(list_stripes(manifest->owned), std::back_inserter(stripes));
  }

  Store& store = participant_.get_store();
  store.retry_silent_holders();
  const std::vector<NodeId> present_nodes =
      list_present_holders(replica_.get_record(), request.absent_nodes, request.former_holders);
  std::deque<Future<StripeHealth>> checks;
  for (size_t next = 0; next < stripes.size() || !checks.empty();) {
    if (next < stripes.size() && checks.size() < kMaxConcurrentVerifyCount) {
      const wire::Location& stripe = stripes[next++];
      checks.push_back(request.is_index_only ? store.check_stripe_presence(stripe, present_nodes)
                                             : store.verify_stripe(stripe, request.absent_nodes));
      continue;
    }
    const Result<StripeHealth> health = co_await checks.front().as_result();
    checks.pop_front();
    add_health(reply, health);
  }
  reply.stripe_count = stripes.size();
  reply.ownership = std::make_unique<wire::OwnershipSummaryT>(make_summary(owned, directory));
  co_return std::move(reply);
}

}  // namespace floe
