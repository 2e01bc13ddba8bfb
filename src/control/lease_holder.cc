#include "control/lease_holder.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"

namespace floe {

LeaseHolder::LeaseHolder(const NodeOptions& options, wire::Router& router, Generation generation, PageMapping& mapping,
                         Replica& replica, Callback on_renewed)
    : options_(options),
      clock_(router.get_clock()),
      messenger_(router, kAnyGeneration),
      generation_(generation),
      mapping_(mapping),
      replica_(replica),
      on_renewed_(std::move(on_renewed)) {}

// Requests overlap, so that one to a dead leader does not delay the first to its successor.
Future<> LeaseHolder::run() {
  while (true) {
    const Duration lease_time =
        std::min(get_lease_time(options_.node_timeout, replica_.get_record().members.size()), granted_time_);
    const Duration period = lease_time / 4;
    if (!mapping_.has_lease() || clock_.now() - renewal_time_ >= period) {
      renew(lease_time).detach();
      co_await sleep_for(clock_, period / 4);
    } else {
      co_await sleep_for(clock_, renewal_time_ + period - clock_.now());
    }
  }
}

Future<> LeaseHolder::renew(Duration lease_time) {
  const NodeId leader = replica_.get_leader();
  if (leader == NodeId::kNone) {
    co_return Ok{};
  }
  const TimePoint request_time = clock_.now();
  const Duration lease_start = mapping_.read_lease_clock();
  const wire::RenewLeaseRequestT request{.generation = generation_, .process_id = replica_.get_process_id()};
  const auto reply = co_await messenger_.call<wire::RenewLeaseReplyT>(leader, request, lease_time).as_result();
  if (reply.has_error(ErrorCode::kRolledBack)) {
    count_probe<"control.lease_refused">();
    co_await replica_.refresh();
  }
  const wire::RenewLeaseReplyT grant = co_await reply;

  const bool had_lease = mapping_.has_lease();
  granted_time_ = from_seconds(grant.seconds);
  mapping_.extend_lease(lease_start + granted_time_);
  if (!had_lease && mapping_.has_lease()) {
    if (renewal_time_ != TimePoint()) {
      count_probe<"control.lapsed_lease_renewed">();
      spdlog::warn("the lease had lapsed, and is renewed");
    }
    on_renewed_();
  }
  renewal_time_ = std::max(renewal_time_, request_time);
  co_return Ok{};
}

}  // namespace floe
