#include "store/migrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace floe::store {
namespace {

constexpr size_t kWorkerCount = 4;
/// During a flush a worker is idle this many times as long as it works.
constexpr int kFlushIdleFactor = 8;
constexpr Duration kMaxIdleTime = 2s;
constexpr size_t kIndexEntriesPerRequest = 4096;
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

Result<> Migrator::check_map_version(uint64_t map_version) const {
  if (map_version != placement_.version) {
    return make_error(ErrorCode::kConflict, "the migration is for placement map {}, but node {} has map {}",
                      map_version, client_.get_self(), placement_.version);
  }
  return Ok{};
}

Result<wire::ListStripesReplyT> Migrator::list_stripes(NodeId destination,
                                                       const wire::ListStripesRequestT& request) const {
  FLOE_RETURN_IF_ERROR(check_map_version(request.map_version));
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
      const Layout& target = placement_.sets[request.set_index].back();
      if (entry->second.layout_version < target.version &&
          target.locate_stripe(stripe).find_fragment_index(destination)) {
        reply.stripes.push_back(stripe);
      }
    }
  }
  return reply;
}

Future<> Migrator::migrate_fragments() {
  const auto migration = std::make_shared<Migration>();
  migration->map_version = placement_.version;
  // A new leader repeats the request while the first still runs.
  const AsyncMutex::Lock lock = co_await migration_mutex_.lock();
  co_await check_map_version(migration->map_version);
  for (uint32_t set_index = 0; set_index < placement_.sets.size(); ++set_index) {
    const HolderSet& set = placement_.sets[set_index];
    if (set.size() > 1 && set.back().find_slot(client_.get_self())) {
      co_await collect_stripes(migration, set_index);
    }
  }
  std::vector<Future<>> workers;
  workers.reserve(kWorkerCount);
  for (size_t index = 0; index < kWorkerCount; ++index) {
    workers.push_back(run_worker(migration));
  }
  co_await wait_for_all(std::move(workers));
  if (migration->incomplete_stripe_count != 0) {
    spdlog::warn("the migration to placement map {} omitted {} stripes that were never completed, partly swept or lost",
                 migration->map_version, migration->incomplete_stripe_count);
  }
  co_await check_map_version(migration->map_version);
  co_return migration->data_loss ? Result<>(*migration->data_loss) : Result<>(Ok{});
}

Future<> Migrator::collect_stripes(MigrationPointer migration, uint32_t set_index) {
  absl::btree_map<NodeId, bool> is_required_by_holder;
  const HolderSet& set = placement_.sets[set_index];
  for (const Layout& layout : set) {
    for (size_t slot = 0; slot < layout.members.size(); ++slot) {
      is_required_by_holder[layout.members[slot]] |= (layout.lost_slots & to_mask(slot)) == 0;
    }
  }
  is_required_by_holder.erase(NodeId::kNone);
  std::vector<std::pair<Future<>, bool>> listings;
  for (const auto& [holder, is_required] : is_required_by_holder) {
    if (is_required || !client_.is_suspected(holder)) {
      listings.emplace_back(collect_from_holder(migration, set_index, holder), is_required);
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

Future<> Migrator::collect_from_holder(MigrationPointer migration, uint32_t set_index, NodeId holder) {
  wire::ListStripesRequestT request{.map_version = migration->map_version, .set_index = set_index};
  while (true) {
    const auto reply =
        co_await client_.call<wire::ListStripesReplyT>(holder, request, generation_, kListTimeout).as_result();
    if (!reply) {
      co_return make_error(reply.error().code, "cannot list the stripes on node {}: {}", holder, reply.error().message);
    }
    for (const wire::Location& stripe : reply->stripes) {
      migration->stripes.emplace(stripe.stripe(), stripe);
    }
    if (reply->next_stripe_id <= request.first_stripe_id) {
      co_return Ok{};
    }
    request.first_stripe_id = reply->next_stripe_id;
  }
}

Future<> Migrator::run_worker(MigrationPointer migration) {
  Clock& clock = client_.get_clock();
  while (!migration->stripes.empty()) {
    const wire::Location stripe = migration->stripes.begin()->second;
    migration->stripes.erase(migration->stripes.begin());
    const TimePoint start = clock.now();
    const Result<> result = co_await migrate_stripe(migration, stripe).as_result();
    if (!result) {
      migration->stripes.clear();
      co_return result;
    }
    if (!is_urgent_) {
      co_await yield_to_flush(clock.now() - start);
    }
  }
  co_return Ok{};
}

Future<> Migrator::yield_to_flush(Duration busy_time) {
  if (!service_.is_flush_active() || busy_time <= 1ms) {
    return Ok{};
  }
  return sleep_for(client_.get_clock(), std::min(kMaxIdleTime, kFlushIdleFactor * busy_time));
}

// An unreadable stripe fails the migration only at its end, so that all the other stripes regain their redundancy.
Future<> Migrator::migrate_stripe(MigrationPointer migration, wire::Location stripe) {
  co_await check_map_version(migration->map_version);
  const Result<> result = co_await ensure_fragment(stripe, false).as_result();
  if (!result.has_error(ErrorCode::kDataLoss)) {
    co_return result;
  }
  const bool is_garbage = co_await is_incomplete(stripe);
  if (is_garbage) {
    count_probe<"store.incomplete_stripe_omitted">();
    ++migration->incomplete_stripe_count;
  } else if (!migration->data_loss) {
    migration->data_loss = result.error();
  }
  co_return Ok{};
}

// A completed stripe was whole in some layout. If in every layout a holder that is not lost has no record of its
// fragment, the stripe was abandoned by its writer or partly swept.
Future<bool> Migrator::is_incomplete(wire::Location stripe) {
  const std::vector<StripeReader::Inspection> inspections = co_await reader_.inspect_stripe(stripe);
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
  // A fragment is trusted without a read if it has not moved, or if an interrupted migration has just copied it.
  if (const auto entry = storage_.get_index().find(get_key(id));
      !is_damage_suspected && entry != storage_.get_index().end() &&
      (is_unchanged || (entry->second.layout_version > placement_.sets[get_set_index(stripe)].front().version &&
                        entry->second.layout_version >= first_copied_version_))) {
    co_return Ok{};
  }
  const Result<> existing = co_await storage_.verify_fragment(id).as_result();
  if (existing) {
    co_return Ok{};
  }
  const uint64_t layout_version = placement_.sets[get_set_index(stripe)].back().version;
  first_copied_version_ = std::min(first_copied_version_, layout_version);
  Buffer bytes = co_await reader_.obtain_fragment(id);
  const Result<> result =
      co_await storage_.append_fragment(id, add_checksums(id, std::move(bytes)), layout_version).as_result();
  if (!result) {
    co_return make_error(result.error().code, "node {} cannot store {}: {}", client_.get_self(), describe_fragment(id),
                         result.error().message);
  }
  if (!is_unchanged) {
    collector_.protect_fragment(get_key(id));
  }
  co_return Ok{};
}

}  // namespace floe::store
