#include "leader/membership/lease_granter.h"

#include "control/timing.h"

namespace floe {
namespace {

Duration get_present_lease_time(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  return std::min(get_lease_time(context.options.node_timeout, record.members.size()), get_max_lease_time(record));
}

/// Allows for clocks that are each off by 10%: the holder's slow and the leader's fast.
Duration add_skew_margin(Duration lease_time) { return lease_time / 9 * 11; }

}  // namespace

LeaseGranter::LeaseGranter(const LeaderContext& context, EnsembleHost& ensembles)
    : context_(context), ensembles_(ensembles), messenger_(context.router, kAnyGeneration) {
  set_last_inherited_grant_time(context.clock.now());
  messenger_.serve<wire::RenewLeaseRequestT>([this](NodeId node, auto request) { return grant(node, request); });
}

void LeaseGranter::set_last_inherited_grant_time(TimePoint time) {
  inherited_end_time_ = time + add_skew_margin(get_max_lease_time(context_.get_record()));
}

Duration LeaseGranter::get_remaining_time(NodeId node) const {
  const auto found = end_time_by_node_.find(node);
  const TimePoint end_time = found == end_time_by_node_.end() ? inherited_end_time_ : found->second;
  return std::max<Duration>(end_time - context_.clock.now(), 0s);
}

Result<> LeaseGranter::check_holder(NodeId node, const wire::RenewLeaseRequestT& request) const {
  const ClusterRecord& record = context_.get_record();
  const wire::MemberT* member = find_member(record, node);
  if (request.generation != record.generation || member == nullptr || member->process_id != request.process_id ||
      member->state == wire::MemberState::kDetached) {
    return make_error(ErrorCode::kRolledBack, "node {} takes no part in generation {}", node, record.generation);
  }
  if (is_suspended_ || record.mode == wire::Mode::kRestoring || contains_node(refused_nodes_, node) ||
      node == joining_node_ || contains_node(record.dropping_nodes, node)) {
    return make_error(ErrorCode::kUnavailable, "the leader grants node {} no lease now", node);
  }
  return Ok{};
}

Future<wire::RenewLeaseReplyT> LeaseGranter::grant(NodeId node, wire::RenewLeaseRequestT request) {
  const TimePoint request_time = context_.clock.now();
  co_await check_holder(node, request);
  co_await confirm_leadership();
  co_await check_holder(node, request);
  const Duration lease_time = get_present_lease_time(context_);
  TimePoint& end_time = end_time_by_node_.try_emplace(node, inherited_end_time_).first->second;
  end_time = std::max(end_time, request_time + add_skew_margin(lease_time));
  co_return wire::RenewLeaseReplyT{.seconds = to_seconds(lease_time)};
}

Future<> LeaseGranter::confirm_leadership() {
  Future<> confirmation = unconfirmed_requests_.emplace_back().get_future();
  if (!is_reading_) {
    run_reads().detach();
  }
  return confirmation;
}

// One read completes every request that arrived before it began, in one turn of the event loop: a turn takes
// milliseconds on a busy leader, and a large cluster has hundreds of requests waiting.
Future<> LeaseGranter::run_reads() {
  is_reading_ = true;
  while (!unconfirmed_requests_.empty()) {
    // A large cluster has a large record and many requests, so its reads are further apart.
    const TimePoint next_read_time = context_.clock.now() + 200us * context_.get_record().members.size();
    std::vector<Promise<>> requests = std::exchange(unconfirmed_requests_, {});
    const uint64_t ensemble_id = context_.get_record().ensemble_id;
    const Result<StoredRecord> stored = co_await ensembles_.read_record(ensemble_id).as_result();
    Result<> outcome = Ok{};
    if (!stored || stored->record.leader != context_.options.id || stored->record.ensemble_id != ensemble_id) {
      outcome = make_error(ErrorCode::kUnavailable, "node {} cannot confirm that it leads", context_.options.id);
    }
    for (Promise<>& request : requests) {
      request.set(outcome);
    }
    co_await sleep_for(context_.clock, next_read_time - context_.clock.now());
  }
  is_reading_ = false;
  co_return Ok{};
}

}  // namespace floe
