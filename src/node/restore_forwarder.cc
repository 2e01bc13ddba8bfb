#include "node/restore_forwarder.h"

#include "base/async_select.h"
#include "control/timing.h"

namespace floe {
namespace {

/// Returns `error`, as an unknown outcome if a leader may have got the request.
Error make_restore_error(const wire::OpenRequest& open, const Error& error) {
  return {open.is_awaiting_reply || open.repeat_count > 0 ? ErrorCode::kTimeout : error.code, error.message};
}

}  // namespace

RestoreForwarder::RestoreForwarder(wire::Router& router, wire::ClientDispatcher& clients, const NodeOptions& options,
                                   const Replica& replica, Bootstrap& bootstrap, LeaderClient& leader,
                                   Function<Store*()> find_store)
    : clock_(router.get_clock()),
      options_(options),
      handlers_(clients, kAnyGeneration),
      replica_(replica),
      bootstrap_(bootstrap),
      leader_(leader),
      check_(router, options, replica, std::move(find_store)),
      power_on_cut_(options.power_on_cut) {
  handlers_.serve<wire::RestoreRequestT>(
      [this](ClientId client, auto request) { return forward_restore(client, std::move(request)); });
}

void RestoreForwarder::handle_record_change() {
  if (replica_.find_own_member() != nullptr && replica_.get_record().mode != wire::Mode::kRestoring) {
    power_on_cut_ = kNoCut;
  }
}

std::optional<wire::RestoreRequestT> RestoreForwarder::get_formation_request() const {
  // A leader that leaves out no node and starts no power-on can check the request like any other, and refuse it.
  const bool is_ordinary =
      formation_request_ && formation_request_->absent_nodes.empty() && replica_.is_generation_member();
  return is_ordinary ? std::nullopt : formation_request_;
}

bool RestoreForwarder::has_leader() const { return replica_.get_leader_silence() < kAnswerTimeout; }

// The leader that gets the request may be about to resign for lack of the very nodes that it names.
Future<wire::RestoreReplyT> RestoreForwarder::forward_restore(ClientId client, wire::RestoreRequestT request) {
  const std::shared_ptr<wire::OpenRequest> open = leader_.open_request(client);
  if (!request.groups.empty()) {  // It needs a running generation, so it forms no leader.
    co_return co_await leader_.call_once<wire::RestoreReplyT>(open, request, kAnyGeneration, kForever);
  }
  if (!request.are_absent_nodes_off) {
    co_await bootstrap_.check_absent_controllers(request.absent_nodes);
  }
  Future<wire::RestoreReplyT> call = leader_.call_once<wire::RestoreReplyT>(open, request, kAnyGeneration, kForever);
  Future<wire::RestoreReplyT> fallback =
      request.is_dry_run ? validate_without_leader(request, open) : form_leader(request, open);
  const Result<wire::RestoreReplyT> reply = co_await when_any(std::move(call), std::move(fallback)).as_result();
  open->is_cancelled = true;
  co_return reply;
}

Future<wire::RestoreReplyT> RestoreForwarder::validate_without_leader(wire::RestoreRequestT request,
                                                                      std::shared_ptr<wire::OpenRequest> open) {
  while (!open->is_cancelled) {
    if (!has_leader()) {
      const Result<wire::RestoreReplyT> reply = co_await check_.validate_restore(request).as_result();
      if (!reply.has_error(ErrorCode::kUnavailable) && !has_leader()) {
        co_return reply;
      }
    }
    co_await sleep_for(clock_, kRetryDelay);
  }
  co_return make_error(ErrorCode::kDisconnected, "the caller of the restore has disconnected");
}

Future<wire::RestoreReplyT> RestoreForwarder::form_leader(wire::RestoreRequestT request,
                                                          std::shared_ptr<wire::OpenRequest> open) {
  const Result<wire::RestoreReplyT> verdict = co_await validate_without_leader(request, open).as_result();
  if (!verdict) {
    co_return make_restore_error(*open, verdict.error());
  }
  request.ticket = open->make_ticket();
  const uint64_t first_term = replica_.get_record().term;
  TimePoint quorum_time = clock_.now();
  while (!open->is_cancelled) {
    if (has_leader() || !bootstrap_.lacks_quorum()) {
      quorum_time = clock_.now();
    } else if (clock_.now() - quorum_time >= options_.node_timeout) {
      break;
    }
    if (!has_leader()) {
      formation_request_ = request;
      bootstrap_.declare_absent(request.absent_nodes);
      bootstrap_.set_powered_off_nodes(request.are_absent_nodes_off ? request.absent_nodes : std::vector<NodeId>());
    }
    co_await sleep_for(clock_, kRetryDelay);
  }
  const std::string obstacle = bootstrap_.get_progress();
  const auto is_declared = [&] { return formation_request_ && formation_request_->ticket.id() == open->id; };
  if (is_declared()) {
    co_await bootstrap_.withdraw_absence();
  }
  if (is_declared()) {
    formation_request_.reset();
  }
  if (!open->is_cancelled) {
    // A leader that this node has formed starts the request by itself.
    const ErrorCode code = replica_.get_record().term == first_term ? ErrorCode::kConflict : ErrorCode::kTimeout;
    co_return make_restore_error(*open, make_error(code, "too few nodes answer to form a leader: {}", obstacle));
  }
  co_return make_error(ErrorCode::kDisconnected, "the caller of the restore has disconnected");
}

}  // namespace floe
