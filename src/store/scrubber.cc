#include "store/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace floe::store {
namespace {

constexpr size_t kMaxWorkerCount = 4;
constexpr Duration kFailedRepairDelay = 30s;

constexpr Duration kFirstPassDelay = 3s;
/// After each fragment, and after each pass, the scrub is idle this many times as long as it has read.
constexpr int kFragmentIdleFactor = 8;
constexpr int kPassIdleFactor = 200;
constexpr Duration kMinPassInterval = 1min;
/// On a disk that is never idle, one fragment is processed in this time.
constexpr Duration kMaxYieldTime = 10s;
constexpr Duration kYieldPollPeriod = 250ms;

bool has_fragment(const StripePlacement& placement, NodeId node, const wire::FragmentId& id) {
  return placement.shape.data_count == id.data_count() && placement.find_fragment_index(node) == id.index();
}

}  // namespace

Scrubber::Scrubber(wire::Messenger& messenger, HolderClient& client, const Placement& placement,
                   FragmentStorage& storage, GarbageCollector& collector, Migrator& migrator,
                   const HolderService& service)
    : client_(client),
      placement_(placement),
      storage_(storage),
      collector_(collector),
      migrator_(migrator),
      service_(service) {
  messenger.serve<wire::VerifyFragmentRequestT>(
      [this](NodeId /*sender*/, const wire::VerifyFragmentRequestT& request) -> Future<> {
        if (!request.is_index_only) {
          FLOE_RETURN_IF_ERROR(service_.check_read_admission());
        } else if (request.may_be_garbage && !storage_.get_index().contains(get_key(request.id))) {
          return storage_.verify_fragment(request.id);
        }
        return verify_fragment(request.id, request.is_index_only);
      });
  messenger.receive<wire::RepairHintT>([this](NodeId /*sender*/, const wire::RepairHintT& hint) {
    count_probe<"store.read_repair">();
    record_damage(hint.id);
  });
  collector.set_missing_fragment_handler([this](const wire::FragmentId& id) { record_absence(id); });
  for (const auto& [key, id] : damaged_) {
    deferred_keys_.insert(key);
  }
  run_passes().detach();
}

bool Scrubber::has_damaged_fragments() const {
  return !damaged_.empty() || served_pass_request_count_ != pass_request_count_ || unmarked_epoch_;
}

void Scrubber::require_scrub() {
  unmarked_epoch_ = collector_.get_current_epoch();
  ++pass_request_count_;
  pass_requested_.notify_all();
}

bool Scrubber::needs_sweep() const {
  return unmarked_epoch_ && damaged_.empty() && served_pass_request_count_ == pass_request_count_ && !is_migrating();
}

void Scrubber::handle_placement_change() {
  if (unmarked_epoch_) {
    unmarked_epoch_ = collector_.get_current_epoch();
  }
  forget_obsolete_fragments();
  for (const FragmentKey& key : std::exchange(deferred_keys_, {})) {
    enqueue_repair(key);
  }
}

void Scrubber::handle_sweep() {
  if (unmarked_epoch_ && collector_.get_swept_epoch() > *unmarked_epoch_ && !is_migrating()) {
    unmarked_epoch_.reset();
  }
  forget_obsolete_fragments();
}

bool Scrubber::is_migrating() const {
  return std::ranges::any_of(placement_.sets, [this](const HolderSet& set) {
    return set.size() > 1 && list_set_holders(set).contains(client_.get_self());
  });
}

void Scrubber::forget_obsolete_fragments() {
  absl::erase_if(damaged_, [this](const auto& entry) { return !is_required(entry.second); });
}

bool Scrubber::is_required(const wire::FragmentId& id) const {
  if (!placement_.validate_stripe(id.stripe()) || collector_.is_garbage(get_key(id))) {
    return false;
  }
  std::vector<StripePlacement> placements = placement_.locate_stripe(id.stripe());
  std::erase_if(placements, [&](const auto& placement) { return !has_fragment(placement, client_.get_self(), id); });
  const auto is_lost = [&id](const StripePlacement& placement) { return placement.is_lost(id.index()); };
  // The map already counts a missing fragment of a lost slot, and its rebuild supplies it.
  return !std::ranges::all_of(placements, is_lost) &&
         (storage_.get_index().contains(get_key(id)) || std::ranges::none_of(placements, is_lost));
}

void Scrubber::record_damage(const wire::FragmentId& id) {
  if (damaged_.contains(get_key(id)) || !is_required(id)) {
    return;
  }
  if (storage_.add_damaged_fragment(id)) {
    count_probe<"store.damaged_fragment">();
    enqueue_repair(get_key(id));
  } else if (storage_.get_index().contains(get_key(id))) {
    require_scrub();
  } else {
    unmarked_epoch_ = collector_.get_current_epoch();
  }
}

void Scrubber::record_absence(const wire::FragmentId& id) {
  if (placement_.is_settled_holder(client_.get_self(), id)) {
    record_damage(id);
  }
}

Future<> Scrubber::verify_fragment(wire::FragmentId id, bool is_index_only) {
  if (is_index_only && storage_.get_index().contains(get_key(id))) {
    co_return Ok{};
  }
  const Result<> result = co_await storage_.verify_fragment(id).as_result();
  if (result.has_error(ErrorCode::kDataLoss)) {
    record_damage(id);
  } else if (result.has_error(ErrorCode::kNotFound)) {
    record_absence(id);
  }
  co_return result;
}

void Scrubber::enqueue_repair(const FragmentKey& key) {
  repair_queue_.push_back(key);
  if (worker_count_ < kMaxWorkerCount) {
    run_repair_worker().detach();
  }
}

Future<> Scrubber::run_repair_worker() {
  ++worker_count_;
  while (!repair_queue_.empty()) {
    const FragmentKey key = repair_queue_.front();
    repair_queue_.pop_front();
    const auto damaged = damaged_.find(key);
    if (damaged == damaged_.end()) {
      continue;
    }
    const wire::FragmentId id = damaged->second;
    const TimePoint start = client_.get_clock().now();
    const uint64_t map_version = placement_.version;
    const bool is_in_target = has_fragment(placement_.locate_stripe(id.stripe()).front(), client_.get_self(), id);
    Future<> repair = is_in_target ? migrator_.ensure_fragment(id.stripe(), true) : storage_.verify_fragment(id);
    const Result<> result = co_await repair.as_result();
    if (result) {
      damaged_.erase(key);
    } else if (!is_in_target && placement_.version == map_version) {
      deferred_keys_.insert(key);
    } else {
      spdlog::debug("cannot repair {}: {}", describe_fragment(id), result.error().message);
      client_.get_clock().schedule(kFailedRepairDelay, guard([this, key] { enqueue_repair(key); }));
    }
    co_await migrator_.yield_to_foreground(client_.get_clock().now() - start);
  }
  --worker_count_;
  co_return Ok{};
}

Future<> Scrubber::run_passes() {
  co_await sleep_for(client_.get_clock(), kFirstPassDelay);
  while (true) {
    const uint64_t request_count = pass_request_count_;
    const Duration read_time = co_await read_all_fragments();
    served_pass_request_count_ = request_count;
    if (!damaged_.empty()) {
      spdlog::warn("{} fragments on this disk are missing or damaged, and await repair", damaged_.size());
    }
    if (pass_request_count_ == request_count) {
      const Duration interval = std::max(kMinPassInterval, kPassIdleFactor * read_time);
      co_await with_timeout(client_.get_clock(), pass_requested_.wait(), interval).as_result();
    }
  }
}

Future<Duration> Scrubber::read_all_fragments() {
  const FragmentStorage::Index& index = storage_.get_index();
  // Fragments that arrive during the pass would prolong it without end.
  const Epoch last_epoch = storage_.get_highest_epoch();
  const FragmentKey last_key = index.empty() ? FragmentKey() : index.rbegin()->first;
  Duration total_time = 0s;
  Duration read_time = 0s;
  for (FragmentKey key; key < last_key;) {
    co_await yield_disk(read_time);
    const auto entry = std::find_if(index.upper_bound(key), index.end(), [last_epoch](const auto& item) {
      return get_epoch(item.first.stripe_id) <= last_epoch;
    });
    if (entry == index.end()) {
      break;
    }
    const wire::FragmentId id = entry->second.stored.id;
    const TimePoint start = client_.get_clock().now();
    const Result<> result = co_await verify_fragment(id, false).as_result();
    if (result.has_error(ErrorCode::kUnavailable)) {
      co_await sleep_for(client_.get_clock(), kYieldPollPeriod);
      continue;
    }
    key = get_key(id);
    if (result.has_error(ErrorCode::kDataLoss)) {
      spdlog::warn("the scrub found damage: {}", result.error().message);
    }
    read_time = std::min(client_.get_clock().now() - start, kMaxYieldTime);
    total_time += read_time;
  }
  co_return total_time;
}

Future<> Scrubber::yield_disk(Duration busy_time) {
  Clock& clock = client_.get_clock();
  const TimePoint deadline = clock.now() + kMaxYieldTime;
  co_await sleep_for(clock, std::min(kFragmentIdleFactor * busy_time, kMaxYieldTime));
  // A required scrub yields only to a freeze, or a busy cluster would never regain its redundancy.
  const auto must_yield = [this] {
    return served_pass_request_count_ != pass_request_count_
               ? !service_.check_read_admission()
               : service_.is_flush_active() || service_.has_recent_reads();
  };
  while (must_yield() && clock.now() < deadline) {
    co_await sleep_for(clock, kYieldPollPeriod);
  }
  co_return Ok{};
}

}  // namespace floe::store
