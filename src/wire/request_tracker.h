#pragma once

#include <map>
#include <memory>
#include <optional>

#include "env/clock.h"
#include "wire/dispatcher.h"
#include "wire/requests.fbs.h"

namespace floe::wire {

class Router;

/// A request that changes something, on the node that forwards it. It ends when it is cancelled or destroyed.
struct OpenRequest {
  RequestTicket make_ticket() const {
    return {id, issue_time, record_version, applied_request_count, newest_cut, repeat_count, sender};
  }

  // As in RequestTicket.
  uint64_t id = 0;
  LeaderTime issue_time;
  uint64_t record_version = 0;
  uint64_t applied_request_count = 0;
  CutId newest_cut = kNoCut;
  uint32_t repeat_count = 0;
  NodeId sender = NodeId::kNone;

  std::optional<ClientId> client;
  TimePoint start_time;
  bool is_cancelled = false;
  bool is_awaiting_reply = false;
};

/// Makes a request end with its caller. A request can wait without bound on a link or at its receiver, so the receiver
/// asks the sender, just before it acts, whether the caller still waits.
class RequestTracker : public AsyncScope {
 public:
  /// The ids count up from `first_id`, which is random.
  RequestTracker(Router& router, uint64_t first_id);

  /// The request is cancelled when `client` disconnects.
  std::shared_ptr<OpenRequest> open_request(std::optional<ClientId> client);
  void handle_client_closed(ClientId client);

  /// Returns a lower bound on the age of the request. Fails with kConflict if it has ended, and with kUnavailable if
  /// its sender does not answer.
  Future<Duration> confirm_ticket(RequestTicket ticket);

  void record_heartbeat(const LeaderTime& leader_time);
  /// The present time on the clock of the last leader that was heard, less the latency of its heartbeat.
  LeaderTime estimate_leader_time() const;

 private:
  Router& router_;
  HandlerSet<NodeId> handlers_;
  uint64_t next_id_;
  std::map<uint64_t, std::weak_ptr<OpenRequest>> requests_;
  LeaderTime heartbeat_send_time_;
  TimePoint heartbeat_receive_time_;
};

}  // namespace floe::wire
