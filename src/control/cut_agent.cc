#include "control/cut_agent.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <limits>

#include "base/background_destruction.h"
#include "base/probe.h"
#include "control/cut_format.h"
#include "control/quorum.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr size_t kMaxConcurrentVerifyCount = 8;
constexpr size_t kMaxProblemCount = 8;
constexpr Duration kMinLoggedCutDuration = 1s;

bool is_freeze_awaiting_jobs(const wire::DirectiveT& directive) {
  return directive.is_freezing && static_cast<StopLevel>(directive.stop_level) < StopLevel::kWritesStopped;
}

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

/// Adds the pages of `slice` to the checksums, and returns its directory entries.
std::vector<wire::DirectoryExtent> add_ownership(Space& space, NodeId self, PageRun slice, OwnershipChecksum& owned,
                                                 OwnershipChecksum& directory) {
  for (const PageRun run : space.get_pages().table.list_owned_runs(slice)) {
    owned.add(run, self);
  }
  std::vector<wire::DirectoryExtent> extents = space.get_directory().list_extents(slice);
  for (const wire::DirectoryExtent& extent : extents) {
    directory.add(intersect_runs(get_run(extent), slice), extent.owner());
  }
  return extents;
}

/// Removes extents from the front of `extents` until they have `page_count` pages.
template <typename Extent>
std::vector<Extent> take_extents(std::span<const Extent>& extents, uint64_t page_count) {
  std::vector<Extent> taken_extents;
  for (uint64_t count = 0; !extents.empty() && count < page_count; extents = extents.subspan(1)) {
    count += taken_extents.emplace_back(extents.front()).page_count();
  }
  return taken_extents;
}

PageRun get_range_pages(const wire::PageRange& range) {
  return intersect_runs({range.first_page(), std::min(range.page_count(), kSpacePageCount)}, kWholeSpace);
}

struct ManifestTotals {
  OwnershipChecksum owned;
  OwnershipChecksum directory;
  std::vector<wire::Location> stripes;
};

Future<ManifestTotals> add_manifest(ComputePool& compute, ManifestTotals totals, wire::ManifestT manifest,
                                    NodeId saved_by) {
  const size_t size = std::span(manifest.owned).size_bytes() + std::span(manifest.directory).size_bytes();
  return compute.run_if_large<ManifestTotals>(
      size, [totals = std::move(totals), manifest = std::move(manifest), saved_by]() mutable -> Result<ManifestTotals> {
        totals.owned.add(manifest.owned, saved_by);
        totals.directory.add(manifest.directory);
        std::ranges::copy(list_stripes(manifest.owned), std::back_inserter(totals.stripes));
        return std::move(totals);
      });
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
                   FileSyncAgent& files, Duration deadline)
    : messenger_(router, participant.get_generation()),
      clock_(router.get_clock()),
      replica_(replica),
      participant_(participant),
      disk_(disk),
      files_(files),
      deadline_(deadline) {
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

// Every node answers before a restore commits, so no task starts while its old process, on any node, holds its files,
// and no client of an earlier generation can access a frame afterwards.
Future<wire::OwnershipSummaryT> CutAgent::check_ownership() {
  if (replica_.get_record().mode == wire::Mode::kRestoring) {
    co_await participant_.get_jobs().wait_for_killed_processes();
  }
  Space& space = participant_.get_space();
  co_await space.get_pages().mapping.wait_for_reset();
  OwnershipChecksum owned;
  OwnershipChecksum directory;
  LocalPages::SliceVisitor add_slice = [&](PageRun slice) -> Result<> {
    add_ownership(space, messenger_.get_self(), slice, owned, directory);
    return Ok{};
  };
  co_await space.get_directory().for_each_slice(kWholeSpace, std::move(add_slice));
  co_return make_summary(owned, directory);
}

Future<wire::OwnershipSummaryT> CutAgent::measure_and_capture(wire::CaptureRequestT request) {
  co_await participant_.check_stopped(request.epoch, StopLevel::kWritesStopped);
  times_.request = clock_.now();
  if (request.file_measurement_seconds > 0) {
    GroupScope groups;
    std::ranges::transform(request.groups, std::back_inserter(groups), &wire::CapturedGroupT::name);
    co_await participant_.get_jobs().measure_files(from_seconds(request.file_measurement_seconds), groups);
  }
  co_await participant_.get_space().get_access().wait_for_protection();
  co_return co_await capture(request);
}

// No page changes while the slices are taken. Only a read of an untouched page changes its owner, in the owner table
// and the directory of its home at once, so each slice takes both.
Future<wire::OwnershipSummaryT> CutAgent::capture(wire::CaptureRequestT request) {
  co_await participant_.check_stopped(request.epoch, StopLevel::kWritesStopped);
  Space& space = participant_.get_space();
  const uint64_t protection_number = co_await space.get_access().get_protection_number();
  for (const auto& group : request.groups) {
    for (const wire::PageRange& range : group->ranges) {
      if (space.get_directory().has_open_transfers(get_range_pages(range))) {
        co_return make_error(ErrorCode::kUnavailable, "node {} has an open transfer with a node that did not stop",
                             messenger_.get_self());
      }
    }
  }
  Writeback& writeback = space.get_writeback();
  const bool is_cut = !request.is_image;
  const uint64_t capture_number = ++capture_count_;
  const auto check_uninterrupted = [&]() -> Result<> {
    if (const Result<uint64_t> number = space.get_access().get_protection_number();
        !number || *number != protection_number || capture_number != capture_count_ || !writeback.has_capture()) {
      return make_error(ErrorCode::kConflict, "the stop point of node {} ended during its capture",
                        messenger_.get_self());
    }
    return participant_.check_stopped(request.epoch, StopLevel::kWritesStopped);
  };
  flush_.reset();
  times_.start = clock_.now();
  Future<FlushedPages> pages = writeback.begin_capture();
  OwnershipChecksum owned;
  OwnershipChecksum directory;
  std::vector<GroupCapture> groups;
  const auto capture_slice = [&](PageRun slice) -> Result<> {
    FLOE_RETURN_IF_ERROR(check_uninterrupted());
    writeback.capture_pages(slice);
    const uint64_t previous_count = owned.page_count;
    const auto extents = add_ownership(space, messenger_.get_self(), slice, owned, directory);
    groups.back().page_count += owned.page_count - previous_count;
    if (is_cut) {
      std::ranges::copy(extents, std::back_inserter(groups.back().directory));
    }
    return Ok{};
  };
  Result<> result = Ok{};
  for (const auto& group : request.groups) {
    groups.emplace_back().ranges = group->ranges;
    groups.back().directory.reserve(is_cut && request.groups.size() == 1 ? space.get_directory().get_max_extent_count()
                                                                         : 0);
    for (size_t index = 0; result && index < group->ranges.size(); ++index) {
      result = co_await space.get_directory()
                   .for_each_slice(get_range_pages(group->ranges[index]), capture_slice)
                   .as_result();
    }
  }
  if (result = result ? check_uninterrupted() : result; !result) {
    count_probe<"control.capture_interrupted">();
    if (capture_number == capture_count_) {
      writeback.abandon_capture();
    }
    co_return result.error();
  }
  count_probe<"control.capture">();
  wire::OwnershipSummaryT summary = make_summary(owned, directory);
  for (size_t index = 0; is_cut && index < groups.size(); ++index) {
    const std::string& name = request.groups[index]->name;
    groups[index].name = name;
    groups[index].jobs = participant_.get_jobs().capture_jobs(participant_.get_max_output_bytes(), {name});
    groups[index].keeps_changing = participant_.get_write_recorder().handle_capture(name);
    summary.has_unheld_job |= groups[index].jobs.has_unheld_job;
  }
  times_.seal = clock_.now();
  writeback.seal_capture();
  flush_.emplace(request.epoch, flush(std::move(pages), std::move(groups)));
  co_return summary;
}

Future<wire::FlushReplyT> CutAgent::flush(Future<FlushedPages> pages, std::vector<GroupCapture> groups) {
  FlushedPages flushed = co_await std::move(pages);
  times_.pages = clock_.now();
  spdlog::debug("the cut is writing this node's manifest");
  std::vector<std::vector<wire::OwnedExtent>> extents_by_group(groups.size());
  if (groups.size() == 1) {
    extents_by_group.front() = std::move(flushed.extents);
    groups.front().stored_page_count = flushed.stored_page_count;
  } else {
    std::map<PageIndex, size_t> index_by_first_page;
    for (size_t index = 0; index < groups.size(); ++index) {
      for (const wire::PageRange& range : groups[index].ranges) {
        index_by_first_page[range.first_page()] = index;
      }
    }
    for (const wire::OwnedExtent& extent : flushed.extents) {
      const size_t index = std::prev(index_by_first_page.upper_bound(extent.first_page()))->second;
      extents_by_group[index].push_back(extent);
      groups[index].stored_page_count += extent.location().stripe() == 0 ? 0 : extent.page_count();
    }
  }
  std::vector<Future<wire::FlushedGroupT>> flushes;
  flushes.reserve(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    flushes.push_back(flush_group(std::move(groups[index]), std::move(extents_by_group[index])));
  }
  wire::FlushReplyT reply;
  for (Future<wire::FlushedGroupT>& pending : flushes) {
    wire::FlushedGroupT group = co_await std::move(pending);
    reply.groups.push_back(std::make_unique<wire::FlushedGroupT>(std::move(group)));
  }
  times_.manifests = clock_.now();
  reply.flushed_bytes = flushed.flushed_page_count * kPageSize;
  reply.has_damaged_fragments = participant_.get_store().has_damaged_fragments();
  co_return std::move(reply);
}

Future<wire::FlushedGroupT> CutAgent::flush_group(GroupCapture group, std::vector<wire::OwnedExtent> extents) {
  wire::FlushedGroupT reply;
  reply.keeps_changing = group.keeps_changing;
  reply.page_count = group.page_count;
  reply.stored_bytes = group.stored_page_count * kPageSize;
  for (wire::JobSummaryT& job : group.jobs.jobs) {
    reply.jobs.push_back(std::make_unique<wire::JobSummaryT>(std::move(job)));
  }
  const std::string_view snapshot = group.jobs.snapshot.as_text();
  wire::ManifestT manifest{
      .owned = std::move(extents), .directory = std::move(group.directory), .jobs = {snapshot.begin(), snapshot.end()}};
  group.jobs.snapshot = {};
  if (manifest != wire::ManifestT()) {
    StripeObserver pin_stripes;
    if (group.name && participant_.get_cache().get_size() > 0) {
      pin_stripes = [&cache = participant_.get_cache(), name = *group.name](std::vector<wire::Location> stripes) {
        cache.pin_stripes(name, std::move(stripes));
      };
    }
    wire::BlobT blob = co_await write_manifest(participant_.get_store(), std::move(manifest), std::move(pin_stripes));
    reply.manifest = std::make_unique<wire::BlobT>(std::move(blob));
  }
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
  spdlog::log(clock_.now() - times_.request >= kMinLoggedCutDuration ? spdlog::level::info : spdlog::level::debug,
              "saved {} MB of the cut of epoch {} in {:.2f} s: {:.2f} to protect, {:.2f} to capture, {:.2f} for the "
              "pages, {:.2f} for the manifest, {:.2f} for the files",
              reply.flushed_bytes / 1'000'000, request.epoch, to_seconds(clock_.now() - times_.request),
              to_seconds(times_.start - times_.request), to_seconds(times_.seal - times_.start),
              to_seconds(times_.pages - times_.seal), to_seconds(times_.manifests - times_.pages),
              to_seconds(clock_.now() - times_.manifests));
  reply.unsynced_files = files_.is_cut_synced() ? std::vector<std::string>() : files_.list_unsynced_files();
  reply.failed_files = files_.list_failed_files();
  reply.has_nonlocal_disk = !disk_.describe_durability_problem().empty();
  co_return std::move(reply);
}

Future<> CutAgent::load_manifests(wire::LoadManifestsRequestT request) {
  for (const auto& reference : request.manifests) {
    wire::ManifestT manifest = co_await read_manifest(participant_.get_store(), *reference);
    co_await restore_pages(reference->node, std::move(manifest.owned), std::move(manifest.directory));
    if (!manifest.jobs.empty()) {
      const Buffer snapshot = Buffer::copy_from(std::as_bytes(std::span(manifest.jobs)));
      co_await participant_.get_jobs().restore_jobs(snapshot, request.is_paused);
    }
  }
  co_return Ok{};
}

Future<> CutAgent::restore_pages(NodeId saved_by, std::vector<wire::OwnedExtent> owned,
                                 std::vector<wire::DirectoryExtent> directory) {
  constexpr size_t kMaxOpenSliceCount = 8;
  Space& space = participant_.get_space();
  const uint64_t page_count = space.get_pages().mapping.get_slice_page_count();
  std::span<const wire::OwnedExtent> remaining_owned = owned;
  std::span<const wire::DirectoryExtent> remaining_directory = directory;
  for (std::deque<Future<>> slices; !remaining_owned.empty() || !remaining_directory.empty() || !slices.empty();) {
    if ((remaining_owned.empty() && remaining_directory.empty()) || slices.size() == kMaxOpenSliceCount) {
      co_await std::move(slices.front());
      slices.pop_front();
      continue;
    }
    if (!slices.empty()) {
      co_await space.get_pages().yield_turn();
    }
    slices.push_back(space.get_reassignment().restore(saved_by, take_extents(remaining_owned, page_count),
                                                      take_extents(remaining_directory, page_count),
                                                      list_participants(replica_.get_record())));
  }
  destroy_in_background(std::move(owned));
  destroy_in_background(std::move(directory));
  co_return Ok{};
}

Future<> CutAgent::yield_to_freeze() {
  if (!pause_time_ || clock_.now() - *pause_time_ > deadline_) {
    pause_time_ = clock_.now();
  }
  const TimePoint end_time = *pause_time_ + deadline_ / 4;
  while (is_freeze_awaiting_jobs(participant_.get_directive()) && clock_.now() < end_time) {
    co_await sleep_for(clock_, kRetryDelay);
  }
  co_return Ok{};
}

// A request without manifests is for the stored pages that this node owns now.
Future<wire::VerifyManifestsReplyT> CutAgent::verify_manifests(wire::VerifyManifestsRequestT request) {
  wire::VerifyManifestsReplyT reply;
  reply.redundancy = std::numeric_limits<int>::max();
  ManifestTotals totals;
  const std::shared_ptr<void> read_permit = participant_.get_store().permit_reads(request.former_holders);
  for (const auto& reference : request.manifests) {
    Result<wire::ManifestT> manifest = co_await read_manifest(participant_.get_store(), *reference).as_result();
    if (!manifest) {
      add_health(reply, manifest.error());
      continue;
    }
    std::ranges::copy(reference->blob->stripes, std::back_inserter(totals.stripes));
    totals = co_await add_manifest(participant_.get_store().get_compute(), std::move(totals), *std::move(manifest),
                                   reference->node);
  }
  if (request.manifests.empty()) {
    std::vector<wire::OwnedExtent> extents = co_await participant_.get_space().get_pages().list_owned_extents();
    wire::ManifestT live_manifest{.owned = std::move(extents)};
    totals = co_await add_manifest(participant_.get_store().get_compute(), std::move(totals), std::move(live_manifest),
                                   messenger_.get_self());
  }
  const std::vector<wire::Location>& stripes = totals.stripes;

  Store& store = participant_.get_store();
  store.retry_silent_holders();
  const std::vector<NodeId> present_nodes =
      list_present_holders(replica_.get_record(), request.absent_nodes, request.former_holders);
  std::deque<Future<StripeHealth>> checks;
  for (size_t next = 0; next < stripes.size() || !checks.empty();) {
    if (next < stripes.size() && checks.size() < kMaxConcurrentVerifyCount) {
      if (request.yields_to_freeze && is_freeze_awaiting_jobs(participant_.get_directive())) {
        co_await yield_to_freeze();
      }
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
  reply.ownership = std::make_unique<wire::OwnershipSummaryT>(make_summary(totals.owned, totals.directory));
  co_return std::move(reply);
}

}  // namespace floe
