#include "store/garbage_collector.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "base/probe.h"

namespace floe::store {
namespace {

constexpr size_t kMarksPerRequest = 8192;
constexpr Duration kMarkTimeout = 60s;

/// Whether `source` is another coding than `target`, and adds no redundancy to a stripe that is whole in `target`.
bool is_superseded(const StripePlacement& source, const StripePlacement& target) {
  return source.shape.data_count != target.shape.data_count && target.lost_fragments == 0 &&
         source.shape.parity_count <= target.shape.parity_count + std::popcount(source.lost_fragments);
}

}  // namespace

GarbageCollector::GarbageCollector(wire::Messenger& messenger, HolderClient& client, const Placement& placement,
                                   FragmentStorage& storage)
    : client_(client), placement_(placement), storage_(storage), generation_(messenger.get_generation()) {
  messenger.serve<wire::MarkFragmentsRequestT>([this](NodeId /*sender*/, const wire::MarkFragmentsRequestT& request) {
    return Future<wire::MarkFragmentsReplyT>(receive_marks(request));
  });
  messenger.serve<wire::MarkStripesRequestT>([this](NodeId /*sender*/, wire::MarkStripesRequestT request) -> Future<> {
    if (request.map_version != placement_.version) {
      return make_error(ErrorCode::kConflict, "the marks are for placement map {}, but the relay has map {}",
                        request.map_version, placement_.version);
    }
    return mark_on_holders(request.epoch, std::move(request.stripes));
  });
}

void GarbageCollector::set_epoch(Epoch epoch) {
  first_epoch_ = first_epoch_.value_or(epoch);
  epoch_ = epoch;
}

Result<wire::MarkFragmentsReplyT> GarbageCollector::receive_marks(const wire::MarkFragmentsRequestT& request) {
  wire::MarkFragmentsReplyT reply;
  const FragmentStorage::Index& index = storage_.get_index();
  for (const wire::FragmentId& id : request.fragments) {
    const auto entry = index.lower_bound({id.stripe().stripe()});
    if (entry != index.end() && entry->first.stripe_id == id.stripe().stripe() &&
        entry->second.layout_version > request.map_version) {
      return make_error(ErrorCode::kConflict, "stripe {:#x} is stored under placement map {}, but is marked under {}",
                        id.stripe().stripe(), entry->second.layout_version, request.map_version);
    }
    add_mark(get_key(id), request.epoch);
    if (!index.contains(get_key(id))) {
      reply.missing_stripe_ids.push_back(id.stripe().stripe());
    }
    // A newer stripe may still be open, and this process has lost none of the fragments that it acknowledged.
    if (get_epoch(id.stripe().stripe()) < first_epoch_ && !index.contains(get_key(id)) && on_missing_fragment_) {
      on_missing_fragment_(id);
    }
  }
  return reply;
}

void GarbageCollector::add_mark(const FragmentKey& key, Epoch epoch) { marks_[key] = std::max(marks_[key], epoch); }

// Other nodes may already be marking for the next epoch.
void GarbageCollector::protect_fragment(const FragmentKey& key) { add_mark(key, epoch_ + 1); }

Future<> GarbageCollector::mark_stripes(Epoch epoch, std::vector<wire::Location> stripes) {
  std::ranges::sort(stripes, {}, &wire::Location::stripe);
  stripes.erase(std::ranges::unique(stripes, {}, &wire::Location::stripe).begin(), stripes.end());
  absl::btree_map<uint32_t, std::vector<wire::Location>> stripes_by_set;
  for (const wire::Location& stripe : stripes) {
    co_await placement_.validate_stripe(stripe);
    stripes_by_set[get_set_index(stripe)].push_back(stripe);
  }
  std::vector<Future<>> deliveries;
  for (auto& [set_index, set_stripes] : stripes_by_set) {
    const bool is_direct =
        placement_.sets.size() == 1 || placement_.sets[set_index].back().find_slot(client_.get_self());
    deliveries.push_back(is_direct ? mark_on_holders(epoch, std::move(set_stripes))
                                   : send_stripes_to_relay(set_index, epoch, std::move(set_stripes)));
  }
  co_await wait_for_all(std::move(deliveries));
  co_return Ok{};
}

Future<> GarbageCollector::send_stripes_to_relay(uint32_t set_index, Epoch epoch, std::vector<wire::Location> stripes) {
  std::vector<NodeId> members = placement_.sets[set_index].back().members;
  std::erase(members, NodeId::kNone);
  const NodeId relay = members[mix_bits(to_index(client_.get_self())) % members.size()];
  const uint64_t map_version = placement_.version;
  for (std::span<const wire::Location> remaining = stripes; !remaining.empty();) {
    const auto part = remaining.first(std::min(remaining.size(), kMarksPerRequest));
    remaining = remaining.subspan(part.size());
    const wire::MarkStripesRequestT request{
        .epoch = epoch, .stripes = {part.begin(), part.end()}, .map_version = map_version};
    const Result<> result = co_await client_.call(relay, request, generation_, 2 * kMarkTimeout).as_result();
    if (!result) {
      co_return make_error(result.error().code, "cannot mark set {} through node {}: {}", set_index, relay,
                           result.error().message);
    }
  }
  co_return Ok{};
}

Future<> GarbageCollector::mark_on_holders(Epoch epoch, std::vector<wire::Location> stripes) {
  const uint64_t map_version = placement_.version;
  PlacedStripes codings;
  PlacedStripes old_codings;
  for (const wire::Location& stripe : stripes) {
    co_await placement_.validate_stripe(stripe);
    const std::vector<StripePlacement> placements = placement_.locate_stripe(stripe);
    for (const StripePlacement& placement : placements) {
      (is_superseded(placement, placements.front()) ? old_codings : codings).emplace_back(stripe, placement);
    }
  }
  const StripeIds incomplete_ids = co_await mark_placements(epoch, std::move(codings));
  if (!old_codings.empty() && placement_.version != map_version) {
    co_return make_error(ErrorCode::kConflict, "placement map {} has replaced map {} during the marking",
                         placement_.version, map_version);
  }
  std::erase_if(old_codings, [&](const auto& coding) { return !incomplete_ids.contains(coding.first.stripe()); });
  co_await mark_placements(epoch, std::move(old_codings));
  co_return Ok{};
}

Future<GarbageCollector::StripeIds> GarbageCollector::mark_placements(Epoch epoch, PlacedStripes stripes) {
  struct Marks {
    std::vector<wire::FragmentId> fragments;
    /// False for a node that only has lost slots. It may be absent, and then does not sweep.
    bool is_required = false;
  };
  absl::btree_map<NodeId, Marks> marks_by_holder;
  for (const auto& [stripe, placement] : stripes) {
    for (uint32_t index = 0; index < placement.holders.size(); ++index) {
      Marks& marks = marks_by_holder[placement.holders[index]];
      marks.fragments.push_back(make_fragment_id(stripe, placement.shape.data_count, index));
      marks.is_required |= !placement.is_lost(index);
    }
  }
  std::vector<std::pair<Future<StripeIds>, bool>> deliveries;
  for (auto& [holder, marks] : marks_by_holder) {
    if (marks.is_required || !client_.is_suspected(holder)) {
      deliveries.emplace_back(send_marks(holder, epoch, std::move(marks.fragments)), marks.is_required);
    }
  }
  StripeIds incomplete_ids;
  for (auto& delivery : deliveries) {
    const Result<StripeIds> result = co_await delivery.first.as_result();
    if (result) {
      incomplete_ids.insert(result->begin(), result->end());
    } else if (delivery.second) {
      co_return result.error();
    }
  }
  co_return std::move(incomplete_ids);
}

Future<GarbageCollector::StripeIds> GarbageCollector::send_marks(NodeId holder, Epoch epoch,
                                                                 std::vector<wire::FragmentId> fragments) {
  StripeIds missing_ids;
  const uint64_t map_version = placement_.version;
  for (std::span<const wire::FragmentId> remaining = fragments; !remaining.empty();) {
    const auto part = remaining.first(std::min(remaining.size(), kMarksPerRequest));
    remaining = remaining.subspan(part.size());
    const wire::MarkFragmentsRequestT request{
        .epoch = epoch, .fragments = {part.begin(), part.end()}, .map_version = map_version};
    const auto result =
        co_await client_.call<wire::MarkFragmentsReplyT>(holder, request, generation_, kMarkTimeout).as_result();
    if (!result) {
      co_return make_error(result.error().code, "cannot mark the fragments on node {}: {}", holder,
                           result.error().message);
    }
    missing_ids.insert(result->missing_stripe_ids.begin(), result->missing_stripe_ids.end());
  }
  co_return std::move(missing_ids);
}

Future<> GarbageCollector::sweep_stripes(Epoch epoch, bool is_short_of_space) {
  // The marks of an epoch that began before this object existed may have gone to an earlier process of this node.
  if (epoch <= first_epoch_.value_or(epoch) || epoch <= swept_epoch_) {
    count_probe<"store.skipped_sweep">();
    return Ok{};
  }
  swept_epoch_ = epoch;
  absl::erase_if(marks_, [epoch](const auto& mark) { return mark.second < epoch; });
  storage_.set_short_of_space(is_short_of_space);
  return storage_.delete_fragments([this](const FragmentKey& key) { return is_garbage(key); });
}

bool GarbageCollector::is_garbage(const FragmentKey& key) const {
  return get_epoch(key.stripe_id) < swept_epoch_ && !marks_.contains(key);
}

}  // namespace floe::store
