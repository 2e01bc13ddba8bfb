#include "store/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace floe::store {
namespace {

/// Further damage is recorded by a later pass or sweep.
constexpr size_t kMaxDamagedCount = size_t{1} << 16;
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
  messenger.receive<wire::RepairHintT>(
      [this](NodeId /*sender*/, const wire::RepairHintT& hint) { handle_repair_hint(hint.stripe); });
  collector.set_missing_fragment_handler([this](const wire::FragmentId& id) { record_damage(id); });
  run_passes().detach();
}

void Scrubber::forget_obsolete_fragments() {
  absl::erase_if(damaged_, [this](const auto& entry) { return !is_required(entry.second); });
}

bool Scrubber::is_required(const wire::FragmentId& id) const {
  return placement_.is_settled_holder(client_.get_self(), id) && !collector_.is_garbage(get_key(id));
}

void Scrubber::record_damage(const wire::FragmentId& id) {
  if (damaged_.size() < kMaxDamagedCount && is_required(id) && damaged_.emplace(get_key(id), id).second) {
    count_probe<"store.damaged_fragment">();
    enqueue_repair(get_key(id));
  }
}

void Scrubber::handle_repair_hint(const wire::Location& stripe) {
  if (!placement_.validate_stripe(stripe)) {
    return;
  }
  count_probe<"store.read_repair">();
  const StripePlacement placement = placement_.locate_stripe(stripe).front();
  if (const std::optional<uint32_t> index = placement.find_fragment_index(client_.get_self())) {
    record_damage(make_fragment_id(stripe, placement.shape.data_count, *index));
  }
}

Future<> Scrubber::verify_fragment(wire::FragmentId id, bool is_index_only) {
  if (is_index_only && storage_.get_index().contains(get_key(id))) {
    co_return Ok{};
  }
  const Result<> result = co_await storage_.verify_fragment(id).as_result();
  if (!result) {
    record_damage(id);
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
    const Result<> result = co_await migrator_.ensure_fragment(id.stripe(), true).as_result();
    if (result) {
      damaged_.erase(key);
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
    const Duration read_time = co_await read_all_fragments();
    has_completed_pass_ = true;
    if (has_damaged_fragments()) {
      spdlog::warn("{} fragments on this disk are missing or damaged, and await repair", damaged_.size());
    }
    co_await sleep_for(client_.get_clock(), std::max(kMinPassInterval, kPassIdleFactor * read_time));
  }
}

Future<Duration> Scrubber::read_all_fragments() {
  const FragmentStorage::Index& index = storage_.get_index();
  // Fragments that arrive during the pass have higher keys, and would prolong it without end.
  const FragmentKey last_key = index.empty() ? FragmentKey() : index.rbegin()->first;
  Duration total_time = 0s;
  Duration read_time = 0s;
  for (FragmentKey key; key < last_key;) {
    co_await yield_disk(read_time);
    const auto entry = index.upper_bound(key);
    if (entry == index.end()) {
      break;
    }
    key = entry->first;
    const wire::FragmentId id = entry->second.stored.id;
    const TimePoint start = client_.get_clock().now();
    const Result<> result = co_await verify_fragment(id, false).as_result();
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
  while ((service_.is_flush_active() || service_.has_recent_reads()) && clock.now() < deadline) {
    co_await sleep_for(clock, kYieldPollPeriod);
  }
  co_return Ok{};
}

}  // namespace floe::store
