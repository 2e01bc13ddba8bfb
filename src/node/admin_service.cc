#include "node/admin_service.h"

#include "base/async_select.h"
#include "control/timing.h"
#include "leader/status.h"

namespace floe {
namespace {

constexpr Duration kQuickRequestTimeout = 30s;

// The leader gets a slightly earlier deadline, so that its report arrives in time.
template <typename Request>
auto with_remaining_deadline(Request request) {
  return [request](Duration remaining_time) {
    Request forwarded = request;
    forwarded.deadline_seconds = std::max(to_seconds(remaining_time - get_report_margin(remaining_time) / 2), 1e-9);
    return forwarded;
  };
}

}  // namespace

AdminService::AdminService(const NodeOptions& options, Clock& clock, wire::ClientDispatcher& clients, Replica& replica,
                           Bootstrap& bootstrap, LeaderClient& leader)
    : options_(options),
      clock_(clock),
      handlers_(clients, kAnyGeneration),
      replica_(replica),
      bootstrap_(bootstrap),
      leader_(leader) {
  handlers_.serve<wire::StatusRequestT>([this](ClientId /*client*/, auto /*request*/) { return get_status(); });
  handlers_.serve<wire::CutRequestT>([this](ClientId /*client*/, auto request) { return save_cut(request); });
  handlers_.serve<wire::RestoreRequestT>([this](ClientId /*client*/, auto request) { return restore(request); });
  handlers_.serve<wire::DetachRequestT>(
      [this](ClientId /*client*/, auto request) { return detach(std::move(request)); });
  forward<wire::ThawRequestT>(kForever);
  forward<wire::ListCutsRequestT, wire::ListCutsReplyT>(kQuickRequestTimeout);
  forward<wire::RevokeRequestT>(kQuickRequestTimeout);
  forward<wire::PinCutRequestT>(kQuickRequestTimeout);
  forward<wire::VerifyRequestT, wire::VerifyReplyT>(kForever);
}

template <typename Request, typename Reply>
void AdminService::forward(Duration timeout) {
  handlers_.serve<Request>([this, timeout](ClientId /*client*/, const Request& request) {
    return leader_.call<Reply>(request, kAnyGeneration, timeout);
  });
}

Duration AdminService::get_timeout(double deadline_seconds) const {
  return deadline_seconds > 0 ? from_seconds(deadline_seconds) : options_.deadline;
}

Future<wire::CutReplyT> AdminService::save_cut(wire::CutRequestT request) {
  if (replica_.find_own_member() == nullptr || replica_.has_detached() ||
      replica_.get_record().mode == wire::Mode::kRestoring) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is not serving a generation", options_.id);
  }
  const TimePoint start_time = clock_.now();
  const CutId newest_cut = get_newest_cut(replica_.get_record());
  Future<wire::CutReplyT> call = leader_.call_with<wire::CutReplyT>(
      with_remaining_deadline(request), replica_.get_record().generation, get_timeout(request.deadline_seconds));
  const Result<wire::CutReplyT> result = co_await call.as_result();
  wire::CutReplyT reply;
  if (result) {
    reply = *result;
  } else {
    // A restore may have come just after the commit, and then restores this very cut.
    const bool may_have_committed =
        result.has_error(ErrorCode::kTimeout) ||
        (result.has_error(ErrorCode::kRolledBack) && get_newest_cut(replica_.get_record()) != newest_cut);
    reply.outcome = may_have_committed ? wire::CutOutcome::kUnknown : wire::CutOutcome::kFailed;
    reply.reason = result.error().message;
  }
  reply.seconds = to_seconds(clock_.now() - start_time);
  co_return std::move(reply);
}

Future<wire::StatusReplyT> AdminService::get_status() {
  if (replica_.has_detached()) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is detached", options_.id);
  }
  if (replica_.get_leader() != NodeId::kNone) {
    const wire::StatusRequestT request;
    Result<wire::StatusReplyT> status =
        co_await leader_.call<wire::StatusReplyT>(request, kAnyGeneration, 2 * kAnswerTimeout).as_result();
    if (status) {
      co_return status;
    }
  }

  const bool is_starting = replica_.find_own_member() == nullptr;
  const std::vector<NodeId> live_nodes = co_await bootstrap_.list_live_nodes(kAnswerTimeout / 4);
  wire::StatusReplyT status = describe_record(replica_.get_record(), options_);
  for (const auto& node : status.nodes) {
    if (node->state != wire::NodeState::kDetached && !contains_node(live_nodes, node->id)) {
      node->state = wire::NodeState::kUnreachable;
    }
  }
  if (is_starting) {
    status.state = wire::ClusterState::kRestoring;
    status.reason = bootstrap_.get_progress();
  } else if (status.state != wire::ClusterState::kFrozen) {
    status.state = wire::ClusterState::kDegraded;
    status.reason = fmt::format(
        "the cluster has no leader, since too few of the controllers ({}) answer; bring them back, or run `floe "
        "restore --without LIST`",
        describe_nodes(replica_.get_record().controllers));
  }
  co_return std::move(status);
}

// The leader that gets the request may be about to resign for lack of the very nodes that it names.
Future<wire::RestoreReplyT> AdminService::restore(wire::RestoreRequestT request) {
  if (!request.are_absent_nodes_off) {
    co_await bootstrap_.check_absent_controllers(request.absent_nodes);
  }
  Future<wire::RestoreReplyT> reply = leader_.call<wire::RestoreReplyT>(request, kAnyGeneration, kForever);
  Future<wire::RestoreReplyT> supervised_reply = supervise_future(*this, std::move(reply), [this, request] {
    if (replica_.get_leader_silence() >= kAnswerTimeout) {
      bootstrap_.declare_absent(request.absent_nodes);
      bootstrap_.set_powered_off_nodes(request.are_absent_nodes_off ? request.absent_nodes : std::vector<NodeId>());
    }
    return sleep_for(clock_, kRetryDelay);
  });
  co_return co_await std::move(supervised_reply);
}

Future<wire::DetachReplyT> AdminService::detach(wire::DetachRequestT request) {
  const TimePoint start_time = clock_.now();
  Future<wire::DetachReplyT> call = leader_.call_with<wire::DetachReplyT>(
      with_remaining_deadline(request), kAnyGeneration, get_timeout(request.deadline_seconds));
  wire::DetachReplyT reply = co_await std::move(call);
  // A leader that took over midway counts from when the request reached it.
  double leader_seconds = 0;
  for (const auto& node : reply.nodes) {
    leader_seconds = std::max(leader_seconds, node->seconds);
  }
  for (const auto& node : reply.nodes) {
    if (!request.is_dry_run && !request.is_admission_only && node->seconds > 0) {
      node->seconds += std::max(to_seconds(clock_.now() - start_time) - leader_seconds, 0.0);
    }
  }
  co_return std::move(reply);
}

}  // namespace floe
