// How the leader applies a request at most once, and only to the state that its caller meant.
//
// The commit that applies a request also adds its id to the record, so every later leader recognizes a repetition.
#pragma once

#include "leader/record_writer.h"
#include "wire/router.h"

namespace floe {

/// The kConflict error for a request that `event`, such as "a freeze completed", has made obsolete.
Error make_overtaken_error(std::string_view event);

bool is_request_recorded(const ClusterRecord& record, uint64_t request_id);
/// Returns whether `record` holds the effect of the request. Fails with kTimeout if that is unknown, because an earlier
/// attempt may be among the ids that the record has discarded.
Result<bool> is_request_applied(const ClusterRecord& record, const wire::RequestTicket& ticket);
void add_applied_request(ClusterRecord& record, uint64_t request_id);

/// Returns a mutation that runs `mutation` and records the request, unless it has been applied already.
RecordWriter::Mutation apply_once(const wire::RequestTicket& ticket, RecordWriter::Mutation mutation);

/// Checks the preconditions of the two requests that end a freeze. Each check fails with kConflict if the caller has
/// gone, or if a later command has overtaken the request.
class RequestGate : public AsyncScope {
 public:
  RequestGate(wire::Router& router, RecordWriter& writer) : router_(router), writer_(writer) {}

  /// An operator has asked for a freeze, which an existing one may answer. The next commit tells later leaders.
  void record_freeze_request();

  Future<> check_thaw(wire::RequestTicket ticket);
  Future<> check_restore(wire::RequestTicket ticket);

 private:
  Future<> check_no_later_freeze_request(wire::RequestTicket ticket);

  wire::Router& router_;
  RecordWriter& writer_;
  std::optional<TimePoint> freeze_request_time_;
};

}  // namespace floe
