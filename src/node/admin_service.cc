#include "node/admin_service.h"

#include "control/timing.h"
#include "leader/status.h"
#include "wire/backup.fbs.h"
#include "wire/mpi.fbs.h"

namespace floe {
namespace {

constexpr Duration kQuickRequestTimeout = 30s;

}  // namespace

AdminService::AdminService(const NodeOptions& options, Clock& clock, wire::ClientDispatcher& clients, Replica& replica,
                           Bootstrap& bootstrap, LeaderClient& leader,
                           Function<const std::string*(ClientId)> find_client_group)
    : options_(options),
      clock_(clock),
      handlers_(clients, kAnyGeneration),
      replica_(replica),
      bootstrap_(bootstrap),
      leader_(leader) {
  handlers_.serve<wire::StatusRequestT>([this](ClientId /*client*/, auto /*request*/) { return get_status(); });
  handlers_.serve<wire::CutRequestT>(
      [this, find_client_group = std::move(find_client_group)](ClientId client, auto request) mutable {
        if (const std::string* group = find_client_group(client);
            group != nullptr && request.kind == wire::CutKind::kCheckpoint) {
          request.groups = {*group};
        }
        return save_cut(request, client);
      });
  handlers_.serve<wire::DetachRequestT>(
      [this](ClientId client, auto request) { return detach(std::move(request), client); });
  forward<wire::ThawRequestT>(kForever);
  forward<wire::ListCutsRequestT, wire::ListCutsReplyT>(kQuickRequestTimeout);
  forward<wire::RevokeRequestT>(kQuickRequestTimeout);
  forward<wire::PinCutRequestT>(kQuickRequestTimeout);
  forward<wire::CheckSavesRequestT>(kForever);
  forward<wire::RestoreBackupRequestT, wire::RestoreReplyT>(kForever);
  forward<wire::VerifyRequestT, wire::VerifyReplyT>(kForever);
}

template <typename Request, typename Reply>
void AdminService::forward(Duration timeout) {
  handlers_.serve<Request>([this, timeout]([[maybe_unused]] ClientId client, const Request& request) {
    if constexpr (requires { request.ticket; }) {
      return leader_.call_once<Reply>(leader_.open_request(client), request, kAnyGeneration, timeout);
    } else {
      return leader_.call<Reply>(request, kAnyGeneration, timeout);
    }
  });
}

Duration AdminService::get_timeout(double deadline_seconds) const {
  return deadline_seconds > 0 ? from_seconds(deadline_seconds) : options_.deadline;
}

Future<wire::CutReplyT> AdminService::save_cut(wire::CutRequestT request, std::optional<ClientId> client) {
  if (replica_.find_own_member() == nullptr || replica_.has_detached() ||
      replica_.get_record().mode == wire::Mode::kRestoring) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is not serving a generation", options_.id);
  }
  const TimePoint start_time = clock_.now();
  const Generation generation = replica_.get_record().generation;
  // The outage goes on even if the process that reported it is killed.
  const std::shared_ptr<wire::OpenRequest> open = leader_.open_request(request.is_alarm ? std::nullopt : client);
  Future<wire::CutReplyT> call =
      leader_.call_once<wire::CutReplyT>(open, request, generation, get_timeout(request.deadline_seconds));
  const Result<wire::CutReplyT> result = co_await call.as_result();
  wire::CutReplyT reply;
  if (result) {
    reply = *result;
  } else {
    // A restore may have come just after the commit, and then restores this very cut.
    const ClusterRecord& record = replica_.get_record();
    const bool may_have_new_cut =
        get_newest_cut(record) != open->newest_cut || (open->repeat_count > 0 && record.generation == generation);
    const bool may_have_committed =
        result.has_error(ErrorCode::kTimeout) || (result.has_error(ErrorCode::kRolledBack) && may_have_new_cut);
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
  // An election takes seconds, and may be running beyond a broken link. A restore would discard what it is about to
  // save.
  bool has_controllers = true;
  if (!is_starting && replica_.get_record().mode != wire::Mode::kFrozen &&
      replica_.get_leader_silence() >= kLeaderlessTimeout) {
    has_controllers = co_await bootstrap_.can_reach_most_controllers(kAnswerTimeout);
  }
  // These probes may open a link to every member, so they follow those of the controllers.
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
    const Duration silence = replica_.get_leader_silence();
    if (has_controllers || silence < kLeaderlessTimeout) {
      status.reason = "the cluster has no leader, and is choosing one: " + bootstrap_.get_progress();
    } else {
      const bool has_election_failed = silence >= options_.node_timeout && bootstrap_.lacks_quorum();
      status.reason =
          fmt::format("the cluster has no leader, since too few of the controllers ({}) answer; bring them back{}",
                      describe_nodes(replica_.get_record().controllers),
                      has_election_failed ? ", or run `floe restore --without LIST`" : "");
    }
  }
  co_return std::move(status);
}

Future<wire::DetachReplyT> AdminService::detach(wire::DetachRequestT request, std::optional<ClientId> client) {
  const TimePoint start_time = clock_.now();
  const std::shared_ptr<wire::OpenRequest> open = leader_.open_request(client);
  request.command_id = request.command_id != 0 ? request.command_id : open->id;
  Future<wire::DetachReplyT> call =
      leader_.call_once<wire::DetachReplyT>(open, request, kAnyGeneration, get_timeout(request.deadline_seconds));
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
