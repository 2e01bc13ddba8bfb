#include "store/migrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace floe::store {
namespace {

constexpr size_t kWorkerCount = 8;
/// Only one worker runs while the stripes in progress take a disk this long, since more would only lengthen its queue.
constexpr double kMaxMigratingSeconds = 8;
/// During a flush or a read only one worker runs, and it is idle this many times as long as it works.
constexpr int kIdleFactor = 4;
constexpr Duration kForegroundPollPeriod = 50ms;
constexpr Duration kForegroundMemory = 500ms;
constexpr Duration kMaxIdleTime = 2s;
constexpr size_t kIndexEntriesPerRequest = 4096;
/// Proving that one stripe is garbage takes several calls to each holder, and listing all stripes about one.
constexpr uint64_t kOmittedStripesPerListing = 32;
constexpr Duration kListTimeout = 60s;

}  // namespace

Migrator::Migrator(wire::Messenger& messenger, HolderClient& client, const Placement& placement,
                   FragmentStorage& storage, StripeReader& reader, GarbageCollector& collector,
                   const HolderService& service)
    : client_(client),
      placement_(placement),
      storage_(storage),
      reader_(reader),
      collector_(collector),
      service_(service),
      generation_(messenger.get_generation()) {
  messenger.serve<wire::ListStripesRequestT>([this](NodeId sender, const wire::ListStripesRequestT& request) {
    return Future<wire::ListStripesReplyT>(list_stripes(sender, request));
  });
}

Result<> Migrator::check_layout_version(uint32_t set_index, uint64_t layout_version) const {
  if (set_index >= placement_.sets.size() || placement_.sets[set_index].back().version != layout_version) {
    return make_error(ErrorCode::kConflict,
                      "the migration is for layout {} of set {}, but node {} has placement map {}", layout_version,
                      set_index, client_.get_self(), placement_.version);
  }
  return Ok{};
}

Result<> Migrator::check_current(const MigrationPointer& migration) const {
  const MigrationStep& step = migration->step;
  if (latest_migration_by_set_.at(step.set_index) != migration) {
    return make_error(ErrorCode::kConflict, "node {} has begun another step in set {}", client_.get_self(),
                      step.set_index);
  }
  return check_layout_version(step.set_index, step.layout_version);
}

Result<wire::ListStripesReplyT> Migrator::list_stripes(NodeId destination,
                                                       const wire::ListStripesRequestT& request) const {
  FLOE_RETURN_IF_ERROR(check_layout_version(request.set_index, request.layout_version));
  const HolderSet& set = placement_.sets[request.set_index];
  const Layout& target = set.back();
  // The copies that an evacuation made may be all that is left of a stripe whose other holders are lost.
  const bool lists_copied_fragments =
      !target.evacuated_nodes.empty() &&
      std::ranges::any_of(set, [](const Layout& layout) { return layout.lost_slots != 0; });
  wire::ListStripesReplyT reply;
  const FragmentStorage::Index& index = storage_.get_index();
  size_t visited_count = 0;
  for (auto entry = index.lower_bound({request.first_stripe_id}); entry != index.end(); ++entry) {
    const wire::Location& stripe = entry->second.stored.id.stripe();
    if (++visited_count > kIndexEntriesPerRequest) {
      reply.next_stripe_id = stripe.stripe();
      break;
    }
    if (get_set_index(stripe) == request.set_index && placement_.validate_stripe(stripe)) {
      if ((entry->second.layout_version < target.version || lists_copied_fragments) &&
          target.locate_stripe(stripe).find_fragment_index(destination)) {
        reply.stripes.push_back(stripe);
      }
    }
  }
  return reply;
}

Future<> Migrator::migrate_fragments(MigrationStep step) {
  co_await check_layout_version(step.set_index, step.layout_version);
  if (const HolderSet& set = placement_.sets[step.set_index];
      set.size() == 1 || !set.back().find_slot(client_.get_self())) {
    co_return Ok{};
  }
  const auto migration = std::make_shared<Migration>(Migration{.step = std::move(step)});
  latest_migration_by_set_[migration->step.set_index] = migration;
  co_await collect_stripes(migration);
  migration->progress.stripe_count = migration->stripes.size();
  std::vector<Future<>> workers;
  workers.reserve(kWorkerCount);
  for (size_t index = 0; index < kWorkerCount; ++index) {
    workers.push_back(run_worker(migration, index == 0));
  }
  co_await wait_for_all(std::move(workers));
  co_await check_current(migration);
  co_return migration->data_loss ? Result<>(*migration->data_loss) : Result<>(Ok{});
}

MigrationProgress Migrator::get_progress() const {
  MigrationProgress total;
  for (const auto& [set_index, migration] : latest_migration_by_set_) {
    if (const HolderSet& set = placement_.sets[set_index];
        set.size() > 1 && set.back().version == migration->step.layout_version) {
      total.stripe_count += migration->progress.stripe_count;
      total.done_count += migration->progress.done_count;
    }
  }
  return total;
}

Future<> Migrator::collect_stripes(MigrationPointer migration) {
  std::vector<std::pair<Future<>, bool>> listings;
  for (const auto& [holder, is_required] : list_set_holders(placement_.sets[migration->step.set_index])) {
    if (is_required || !client_.is_suspected(holder)) {
      listings.emplace_back(collect_from_holder(migration, holder), is_required);
    }
  }
  for (auto& listing : listings) {
    const Result<> result = co_await listing.first.as_result();
    if (!result && listing.second) {
      co_return result;
    }
  }
  co_return Ok{};
}

Future<> Migrator::remove_swept_stripes(MigrationPointer migration) {
  const auto listing = std::make_shared<Migration>(Migration{.step = migration->step});
  const Result<> result = co_await collect_stripes(listing).as_result();
  if (result) {
    migration->progress.done_count += absl::erase_if(
        migration->stripes, [&listing](const auto& stripe) { return !listing->stripes.contains(stripe.first); });
  }
  co_return Ok{};
}

Future<> Migrator::collect_from_holder(MigrationPointer migration, NodeId holder) {
  wire::ListStripesRequestT request{.layout_version = migration->step.layout_version,
                                    .set_index = migration->step.set_index};
  while (true) {
    // The bulk lane of a slow holder may be full of the fragments of the step that this one replaces.
    const auto reply =
        co_await client_.call<wire::ListStripesReplyT>(holder, request, generation_, kListTimeout, Lane::kControl)
            .as_result();
    if (!reply) {
      co_return make_error(reply.error().code, "cannot list the stripes on node {}: {}", holder, reply.error().message);
    }
    for (const wire::Location& stripe : reply->stripes) {
      if (!migration->stripes.contains(stripe.stripe()) && is_in_step(migration->step, stripe, holder)) {
        migration->stripes.emplace(stripe.stripe(), stripe);
      }
    }
    if (reply->next_stripe_id <= request.first_stripe_id) {
      co_return Ok{};
    }
    request.first_stripe_id = reply->next_stripe_id;
  }
}

// A source layout may be the target of an interrupted migration. What its holder never received need not be moved, and
// would have to come from the slow node that the evacuation is to overtake.
bool Migrator::is_in_step(const MigrationStep& step, const wire::Location& stripe, NodeId holder) const {
  if (step.nodes_to_evacuate.empty() || !placement_.validate_stripe(stripe)) {
    return true;
  }
  const std::vector<StripePlacement> placements = placement_.locate_stripe(stripe);
  const StripePlacement& target = placements.front();
  const std::optional<uint32_t> index = target.find_fragment_index(client_.get_self());
  return index && std::any_of(placements.begin() + 1, placements.end(), [&](StripePlacement source) {
           const bool may_be_stored =
               source.shape != target.shape || source.holders[*index] == holder || source.is_lost(*index);
           return may_be_stored && (source.evacuate_nodes(step.nodes_to_evacuate, target) & to_mask(*index)) != 0;
         });
}

bool Migrator::poll_foreground() {
  const TimePoint now = client_.get_clock().now();
  if (service_.is_flush_active() || reader_.is_reading_pages()) {
    foreground_end_time_ = now + kForegroundMemory;
  }
  return now < foreground_end_time_;
}

Future<> Migrator::run_worker(MigrationPointer migration, bool is_first_worker) {
  Clock& clock = client_.get_clock();
  while (!migration->stripes.empty()) {
    const bool is_disk_busy = static_cast<double>(migrating_size_) > kMaxMigratingSeconds * storage_.get_write_rate();
    if (((poll_foreground() && !is_urgent_) || is_disk_busy) && !is_first_worker) {
      co_await sleep_for(clock, kForegroundPollPeriod);
      continue;
    }
    const wire::Location stripe = migration->stripes.begin()->second;
    migration->stripes.erase(migration->stripes.begin());
    const TimePoint start = clock.now();
    migrating_size_ += stripe.stripe_page_count() * kPageSize;
    const Result<> result = co_await migrate_stripe(migration, stripe).as_result();
    migrating_size_ -= stripe.stripe_page_count() * kPageSize;
    if (!result) {
      migration->stripes.clear();
      co_return result;
    }
    ++migration->progress.done_count;
    if (is_first_worker) {
      co_await yield_to_foreground(clock.now() - start);
    }
  }
  co_return Ok{};
}

Future<> Migrator::yield_to_foreground(Duration busy_time) {
  Clock& clock = client_.get_clock();
  const TimePoint deadline = clock.now() + std::min(kMaxIdleTime, kIdleFactor * busy_time);
  while (poll_foreground() && !is_urgent_ && busy_time > 1ms && clock.now() < deadline) {
    co_await sleep_for(clock, std::min<Duration>(kForegroundPollPeriod, deadline - clock.now()));
  }
  co_return Ok{};
}

// An unreadable stripe fails the migration only at its end, so that all the other stripes regain their redundancy.
Future<> Migrator::migrate_stripe(MigrationPointer migration, wire::Location stripe) {
  co_await check_current(migration);
  const Result<> result = co_await ensure_fragment(stripe, false).as_result();
  if (!result.has_error(ErrorCode::kDataLoss)) {
    co_return result;
  }
  const bool is_garbage = co_await is_incomplete(stripe);
  if (is_garbage) {
    count_probe<"store.incomplete_stripe_omitted">();
    spdlog::debug("the migration omits stripe {:#x}, which was abandoned or partly swept", stripe.stripe());
    if (++migration->omitted_stripe_count % kOmittedStripesPerListing == 0) {
      co_await remove_swept_stripes(migration);
    }
  } else if (!migration->data_loss) {
    migration->data_loss = result.error();
  }
  co_return Ok{};
}

// A completed stripe was whole in some layout. If in every layout a holder that is not lost has no record of its
// fragment, the stripe was abandoned by its writer or partly swept. That is routine: a new layout makes the holders
// refuse the writes that are in flight. Should such a stripe be live, reads and `floe verify` report it.
Future<bool> Migrator::is_incomplete(wire::Location stripe) {
  co_await placement_.validate_stripe(stripe);
  std::vector<NodeId> reliable_holders = list_reliable_holders(placement_.sets[get_set_index(stripe)]);
  const std::vector<StripeReader::Inspection> inspections =
      co_await reader_.inspect_indexes(stripe, std::move(reliable_holders), /*may_be_garbage=*/true);
  co_return std::ranges::all_of(inspections, [](const StripeReader::Inspection& inspection) {
    for (uint32_t index = 0; index < inspection.results.size(); ++index) {
      if (inspection.results[index].has_error(ErrorCode::kNotFound) && !inspection.placement.is_lost(index)) {
        return true;
      }
    }
    return false;
  });
}

Future<> Migrator::ensure_fragment(wire::Location stripe, bool is_damage_suspected) {
  co_await placement_.validate_stripe(stripe);
  const std::vector<StripePlacement> placements = placement_.locate_stripe(stripe);
  const std::optional<uint32_t> index = placements.front().find_fragment_index(client_.get_self());
  if (!index) {
    co_return Ok{};
  }
  const wire::FragmentId id = make_fragment_id(stripe, placements.front().shape.data_count, *index);
  const bool is_unchanged = placement_.is_settled_holder(client_.get_self(), id);
  if (!is_unchanged) {
    collector_.protect_fragment(get_key(id));
  }
  // A fragment is trusted without a read if it has not moved, or if an interrupted migration has just copied it. But
  // when a stripe loses a parity, the node that leaves may have its only intact copy.
  const bool loses_parity = std::ranges::any_of(placements, [&](const StripePlacement& source) {
    return source.shape.parity_count > placements.front().shape.parity_count;
  });
  if (const auto entry = storage_.get_index().find(get_key(id));
      !is_damage_suspected && !loses_parity && entry != storage_.get_index().end() &&
      (is_unchanged || (entry->second.layout_version > placement_.sets[get_set_index(stripe)].front().version &&
                        entry->second.layout_version >= first_copied_version_))) {
    co_return Ok{};
  }
  while (!copying_fragments_.insert(get_key(id)).second) {
    co_await copy_ended_.wait();
  }
  const Result<> result = co_await copy_fragment(id).as_result();
  copying_fragments_.erase(get_key(id));
  copy_ended_.notify_all();
  if (result && !is_unchanged) {
    collector_.protect_fragment(get_key(id));
  }
  co_return result;
}

Future<> Migrator::copy_fragment(wire::FragmentId id) {
  const Result<> existing = co_await storage_.verify_fragment(id).as_result();
  if (existing) {
    co_return Ok{};
  }
  const uint64_t layout_version = placement_.sets[get_set_index(id.stripe())].back().version;
  first_copied_version_ = std::min(first_copied_version_, layout_version);
  Buffer bytes = co_await reader_.obtain_fragment(id, is_urgent_);
  const Result<> result =
      co_await storage_
          .append_fragment(id, add_checksums(id, std::move(bytes)), layout_version, FragmentStorage::Source::kMigration)
          .as_result();
  if (!result) {
    co_return make_error(result.error().code, "node {} cannot store {}: {}", client_.get_self(), describe_fragment(id),
                         result.error().message);
  }
  co_return Ok{};
}

}  // namespace floe::store
