#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string_view>

#include "wire/job_protocol.fbs.h"
#include "wire/router.h"

namespace floe {

/// Delivers the output and the exits of one job's local tasks to the job's home, in order and exactly once, also while
/// the home changes. It drops nothing: producers bound it with `wait_for_capacity`.
class ReportQueue : public AsyncScope {
 public:
  ReportQueue(wire::Messenger& messenger, Clock& clock, uint64_t job_id, NodeId home)
      : messenger_(messenger), retry_timer_(clock), job_id_(job_id), home_(home) {}

  NodeId get_home() const { return home_; }
  void set_home(NodeId home);

  void push_event(uint32_t task_index, wire::TaskEventKind kind, std::string_view text = {}, uint64_t step_index = 0);
  /// The same, unless an event of this kind and text has been pushed by it before.
  void push_new_event(uint32_t task_index, wire::TaskEventKind kind, std::string_view text);
  /// Completes once the home has every event that was pushed before the call.
  Future<> flush_events();
  /// Completes at once if the queue is short, and otherwise as `flush_events` does.
  Future<> wait_for_capacity();

 private:
  struct QueuedEvent {
    uint64_t serial;
    wire::TaskEventT event;
  };

  void start_next_report();
  void send_report();
  /// The serial of the oldest event that the home may lack.
  uint64_t get_first_unacknowledged() const;

  wire::Messenger& messenger_;
  Timer retry_timer_;
  uint64_t job_id_;
  NodeId home_;
  std::deque<QueuedEvent> events_;
  /// Of the events of `push_new_event`.
  std::set<uint64_t> event_hashes_;
  size_t queued_size_ = 0;
  uint64_t next_serial_ = 1;
  /// The report in flight. Its sequence is the serial of its first event.
  std::optional<wire::TaskReportT> report_;
  uint64_t attempt_count_ = 0;
  Condition acknowledged_;
};

}  // namespace floe
