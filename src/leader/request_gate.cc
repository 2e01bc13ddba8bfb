#include "leader/request_gate.h"

#include <algorithm>

namespace floe {
namespace {

constexpr size_t kMaxAppliedRequestCount = 128;

bool is_known_earlier(const wire::LeaderTime& time, const wire::LeaderTime& other) {
  return time.term() != 0 && std::pair(time.term(), time.nanoseconds()) < std::pair(other.term(), other.nanoseconds());
}

}  // namespace

Error make_overtaken_error(std::string_view event) {
  return make_error(ErrorCode::kConflict, "{} while this request was waiting; repeat it if it is still meant", event);
}

bool is_request_recorded(const ClusterRecord& record, uint64_t request_id) {
  return std::ranges::count(record.applied_request_ids, request_id) != 0;
}

Result<bool> is_request_applied(const ClusterRecord& record, const wire::RequestTicket& ticket) {
  if (is_request_recorded(record, ticket.id())) {
    return true;
  }
  if (ticket.repeat_count() > 0 &&
      ticket.applied_request_count() < record.applied_request_count - record.applied_request_ids.size()) {
    return make_error(ErrorCode::kTimeout, "a former leader may have applied the request, over {} requests ago",
                      kMaxAppliedRequestCount);
  }
  return false;
}

void add_applied_request(ClusterRecord& record, uint64_t request_id) {
  if (request_id == 0 || is_request_recorded(record, request_id)) {
    return;
  }
  if (record.applied_request_ids.size() >= kMaxAppliedRequestCount) {
    record.applied_request_ids.erase(record.applied_request_ids.begin());
  }
  record.applied_request_ids.push_back(request_id);
  ++record.applied_request_count;
}

RecordWriter::Mutation apply_once(const wire::RequestTicket& ticket, RecordWriter::Mutation mutation) {
  return [ticket, mutation = std::move(mutation)](ClusterRecord& record) mutable -> Result<> {
    const Result<bool> is_applied = is_request_applied(record, ticket);
    FLOE_RETURN_IF_ERROR(is_applied);
    if (!*is_applied) {
      FLOE_RETURN_IF_ERROR(mutation(record));
      add_applied_request(record, ticket.id());
    }
    return Ok{};
  };
}

void RequestGate::record_freeze_request() {
  freeze_request_time_ = router_.get_clock().now();
  writer_.set_freeze_request_time({writer_.get_record().term, freeze_request_time_->time_since_epoch().count()});
}

Future<> RequestGate::check_no_later_freeze_request(wire::RequestTicket ticket) {
  const Duration age = co_await router_.get_requests().confirm_ticket(ticket);
  if (freeze_request_time_ ? router_.get_clock().now() - *freeze_request_time_ < age
                           : is_known_earlier(ticket.issue_time(), writer_.get_record().freeze_request_time)) {
    co_return make_overtaken_error("a freeze was requested");
  }
  co_return Ok{};
}

Future<> RequestGate::check_thaw(wire::RequestTicket ticket) {
  co_await check_no_later_freeze_request(ticket);
  const ClusterRecord& record = writer_.get_record();
  if (ticket.id() != 0 && record.thaw_version > ticket.record_version() &&
      (record.mode == wire::Mode::kFrozen || record.is_alarmed)) {
    co_return make_overtaken_error("the freeze ended and another began");
  }
  co_return Ok{};
}

Future<> RequestGate::check_restore(wire::RequestTicket ticket) {
  co_await check_no_later_freeze_request(ticket);
  const ClusterRecord& record = writer_.get_record();
  if (ticket.id() != 0 && record.requested_restore_version > ticket.record_version()) {
    co_return make_overtaken_error("another restore began");
  }
  if (ticket.id() != 0 && record.freeze_version > ticket.record_version()) {
    co_return make_overtaken_error("a freeze completed");
  }
  co_return Ok{};
}

}  // namespace floe
