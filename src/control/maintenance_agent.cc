#include "control/maintenance_agent.h"

#include <spdlog/spdlog.h>

#include "base/background_destruction.h"
#include "control/cut_format.h"
#include "control/extent_lists.h"
#include "wire/drain_rate.fbs.h"

namespace floe {
namespace {

Result<wire::MarkReplyT> measure_usage(OwnedExtents extents) {
  wire::MarkReplyT reply;
  for (const StoredRun& run : list_stored_runs(std::move(extents))) {
    if (reply.usage.empty() || reply.usage.back().stripe().stripe() != run.first.stripe()) {
      reply.usage.emplace_back(store::get_stripe_start(run.first), 0, 0);
      reply.stored_block_count += run.first.stripe_page_count();
    }
    const double block_count = estimate_stored_page_count(run.first, run.page_count);
    wire::StripeUsage& usage = reply.usage.back();
    usage = {usage.stripe(), static_cast<uint32_t>(usage.page_count() + run.page_count),
             static_cast<float>(usage.block_count() + block_count)};
    reply.referenced_block_count += block_count;
  }
  return reply;
}

using ExtentsByStripe = std::map<uint64_t, OwnedExtents>;

Result<ExtentsByStripe> group_by_stripe(const OwnedExtents& extents) {
  ExtentsByStripe extents_by_stripe;
  for (const wire::OwnedExtent& extent : extents) {
    if (extent.location().stripe() != 0) {
      extents_by_stripe[extent.location().stripe()].push_back(extent);
    }
  }
  return extents_by_stripe;
}

}  // namespace

MaintenanceAgent::MaintenanceAgent(wire::Router& router, Participant& participant, FileSyncAgent& files)
    : messenger_(router, participant.get_generation()),
      clock_(router.get_clock()),
      participant_(participant),
      files_(files) {
  messenger_.serve<wire::MeasureRatesRequestT>([this](NodeId /*leader*/, auto request) {
    return request.is_reset ? participant_.get_store().probe_drain_rate()
                            : participant_.measure_link(request.is_simultaneous);
  });
  messenger_.serve<wire::VerifyDrainRateRequestT>([this](NodeId /*leader*/, auto request) {
    Space& space = participant_.get_space();
    const uint64_t credit_count =
        request.assumes_full_memory ? UINT64_MAX : 2 * space.get_writeback().get_credit_count();
    const auto byte_count = static_cast<double>(std::min(credit_count, space.get_max_dirty_count()) * kPageSize);
    return participant_.get_store().verify_drain_rate(byte_count / std::max(request.flush_seconds, 1e-3),
                                                      request.is_retry);
  });
  messenger_.serve<wire::ListRootsRequestT>(
      [this](NodeId /*leader*/, auto request) -> Future<> { return list_roots(request.epoch); });
  messenger_.serve<wire::MarkRequestT>([this](NodeId /*leader*/, auto request) { return mark(std::move(request)); });
  messenger_.serve<wire::SweepRequestT>([this](NodeId /*leader*/, auto request) -> Future<> {
    reclamation_ = participant_.get_store().sweep_stripes(request.epoch, request.is_short_of_space);
    return Ok{};
  });
  messenger_.serve<wire::AwaitReclamationRequestT>(
      [this](NodeId /*leader*/, auto /*request*/) { return wait_for_reclamation(); });
  messenger_.serve<wire::RewriteUnreadablePagesRequestT>(
      [this](NodeId /*leader*/, auto request) { return rewrite_unreadable_pages(std::move(request)); });
  messenger_.serve<wire::CompactRequestT>(
      [this](NodeId /*leader*/, auto request) { return compact_stripes(std::move(request)); });
  messenger_.serve<wire::DrainRequestT>(
      [this](NodeId leader, auto request) { return drain(leader, std::move(request)); });
  messenger_.serve<wire::MigrateRequestT>(
      [this](NodeId leader, auto request) { return migrate(leader, std::move(request)); });
  messenger_.serve<wire::RebalanceTasksRequestT>([this](NodeId /*leader*/, auto /*request*/) -> Future<> {
    participant_.get_jobs().request_rebalance();
    return Ok{};
  });
}

Future<> MaintenanceAgent::list_roots(Epoch epoch) {
  co_await participant_.check_stopped(epoch, StopLevel::kTransfersStopped);
  std::vector<wire::OwnedExtent> extents = co_await participant_.get_space().get_pages().list_owned_extents();
  co_await participant_.check_stopped(epoch, StopLevel::kTransfersStopped);
  root_epoch_ = epoch;
  destroy_in_background(std::exchange(root_extents_, std::move(extents)));
  root_stripes_ = participant_.get_inherited_stripes();
  co_return Ok{};
}

Future<wire::MarkReplyT> MaintenanceAgent::mark(wire::MarkRequestT request) {
  if (std::exchange(root_epoch_, 0) != request.epoch) {
    co_return make_error(ErrorCode::kConflict, "node {} has no roots of epoch {}", messenger_.get_self(),
                         request.epoch);
  }
  std::vector<wire::Location> stripes = std::exchange(root_stripes_, {});
  std::vector<OwnedExtents> lists;
  lists.push_back(std::exchange(root_extents_, {}));
  std::ranges::copy(request.stripes, std::back_inserter(stripes));
  for (const auto& reference : request.manifests) {
    ExtentFilter is_stored = [](const wire::OwnedExtent& extent) { return extent.location().stripe() != 0; };
    wire::ManifestT manifest = co_await read_manifest(participant_.get_store(), *reference, std::move(is_stored));
    std::ranges::copy(reference->blob->stripes, std::back_inserter(stripes));
    lists.push_back(std::move(manifest.owned));
  }
  wire::MarkReplyT reply = co_await process_extents<wire::MarkReplyT>(participant_.get_store().get_compute(),
                                                                      std::move(lists), measure_usage);
  for (const wire::StripeUsage& usage : reply.usage) {
    stripes.push_back(usage.stripe());
  }
  if (!request.must_list_usage) {
    reply.usage.clear();
  }
  co_await participant_.get_store().mark_stripes(request.epoch, std::move(stripes));
  co_return std::move(reply);
}

// The other disks must go on to expire cuts and compact stripes.
Future<> MaintenanceAgent::wait_for_reclamation() {
  Future<> reclamation = std::exchange(reclamation_, Ok{});
  const Result<> result = co_await reclamation.as_result();
  if (!result) {
    spdlog::warn("cannot free disk space: {}", result.error().message);
  }
  co_return Ok{};
}

Future<wire::RewriteUnreadablePagesReplyT> MaintenanceAgent::rewrite_unreadable_pages(
    wire::RewriteUnreadablePagesRequestT request) {
  OwnedExtents extents = co_await participant_.get_space().get_pages().list_owned_extents();
  ExtentsByStripe extents_by_stripe = co_await process_extents<ExtentsByStripe>(participant_.get_store().get_compute(),
                                                                                std::move(extents), group_by_stripe);
  participant_.get_store().retry_silent_holders();
  wire::RewriteUnreadablePagesReplyT reply;
  for (; !extents_by_stripe.empty(); extents_by_stripe.erase(extents_by_stripe.begin())) {
    const auto& entry = *extents_by_stripe.begin();
    Function<bool()> is_cancelled = [this] {
      return participant_.get_directive().must_flush_eagerly ||
             static_cast<StopLevel>(participant_.get_directive().stop_level) >= StopLevel::kWritesStopped;
    };
    if (is_cancelled()) {
      co_return make_error(ErrorCode::kConflict, "a cut has begun");
    }
    const wire::Location stripe = store::get_stripe_start(entry.second.front().location());
    const StripeHealth health = co_await participant_.get_store().verify_stripe(stripe, request.displaced_disks);
    if (health.redundancy >= 0) {
      continue;
    }
    PageRelocator& relocator = participant_.get_space().get_relocator();
    if (request.displaced_disks.empty()) {
      Future<> rewriting = relocator.rewrite_resident_pages(entry.second, std::move(is_cancelled));
      co_await std::move(rewriting);
    }
    reply.unreadable_page_count += relocator.list_unchanged_pages(entry.second).size();
  }
  co_return reply;
}

Future<wire::CompactReplyT> MaintenanceAgent::compact_stripes(wire::CompactRequestT request) {
  Store& store = participant_.get_store();
  std::ranges::sort(request.stripe_ids);
  const auto is_selected = [stripe_ids = request.stripe_ids](const wire::OwnedExtent& extent) {
    return std::ranges::binary_search(stripe_ids, extent.location().stripe());
  };
  std::vector<OwnedExtents> lists;
  std::vector<bool> is_manifest_affected;
  for (const auto& reference : request.manifests) {
    ExtentFilter filter = is_selected;
    wire::ManifestT manifest = co_await read_manifest(store, *reference, std::move(filter));
    is_manifest_affected.push_back(!lists.emplace_back(std::move(manifest.owned)).empty());
  }
  OwnedExtents owned_extents = co_await participant_.get_space().get_pages().list_owned_extents();
  lists.insert(lists.begin(), std::move(owned_extents));
  auto select = [is_selected](const OwnedExtents& all_extents) -> Result<OwnedExtents> {
    OwnedExtents selected_extents;
    std::ranges::copy_if(all_extents, std::back_inserter(selected_extents), is_selected);
    return selected_extents;
  };
  OwnedExtents extents =
      co_await process_extents<OwnedExtents>(store.get_compute(), std::move(lists), std::move(select));
  Function<bool()> is_cancelled = [this, epoch = request.epoch] {
    return participant_.get_directive().epoch > epoch || participant_.get_directive().must_flush_eagerly;
  };
  Future<Relocations> copying =
      participant_.get_space().get_relocator().relocate_pages(std::move(extents), std::move(is_cancelled));
  Relocations copies = co_await std::move(copying);
  const auto relocations = std::make_shared<const Relocations>(std::move(copies));

  wire::CompactReplyT reply;
  for (size_t index = 0; index < request.manifests.size(); ++index) {
    wire::BlobT blob = *request.manifests[index]->blob;
    if (is_manifest_affected[index]) {
      wire::ManifestT manifest = co_await read_manifest(store, *request.manifests[index]);
      auto update = [relocations](OwnedExtents updated_extents) -> Result<OwnedExtents> {
        relocations->update_extents(updated_extents);
        return updated_extents;
      };
      manifest.owned =
          co_await process_extents<OwnedExtents>(store.get_compute(), std::move(manifest.owned), std::move(update));
      blob = co_await write_manifest(store, std::move(manifest));
    }
    reply.manifests.push_back(std::make_unique<wire::BlobT>(std::move(blob)));
  }
  co_return std::move(reply);
}

Future<> MaintenanceAgent::drain(NodeId leader, wire::DrainRequestT request) {
  co_await participant_.accept_directive(leader, *request.directive);
  Future<> syncing = files_.sync_for_detach();
  // A flush would send the same pages over the same link, while their job waits for them.
  Future<> streaming = participant_.get_space().get_streamer().wait_for_streams();
  std::ignore =
      co_await with_timeout(clock_, std::move(streaming), from_seconds(std::max(0.0, request.max_stream_seconds)))
          .as_result();
  participant_.get_space().get_streamer().deprioritize_streams();
  co_await participant_.get_space().get_access().wait_until_stopped();
  co_await participant_.get_space().get_writeback().flush_all();
  // The stop point of the departure usually follows at once and delegates the batches. It would wait for open ones.
  constexpr Duration kDelegationDelay = 500ms;
  sleep_for(clock_, kDelegationDelay).then(guard([this](const Result<>& /*result*/) {
    participant_.get_space().get_streamer().delegate_withheld_batches().detach();
  }));
  co_return co_await std::move(syncing);
}

Future<> MaintenanceAgent::migrate(NodeId leader, wire::MigrateRequestT request) {
  co_await participant_.accept_directive(leader, *request.directive);
  const MigrationStep step{request.set_index, request.layout_version, std::move(request.nodes_to_evacuate)};
  co_return co_await participant_.get_store().migrate_fragments(step);
}

}  // namespace floe
