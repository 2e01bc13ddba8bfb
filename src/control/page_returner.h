#pragma once

#include "control/participant.h"

namespace floe {

/// Moves the idle pages of a battery node to a mains node, so that the battery node can vanish at no cost.
///
/// In each period the battery node write-protects its pages, and asks a mains node to take those that no client has
/// written since the last period. Once it owns nothing, it has the leader record it as unchanged. A node that hosts
/// tasks keeps its pages, since it cannot be dropped anyway.
class PageReturner : public AsyncScope {
 public:
  PageReturner(const NodeOptions& options, wire::Router& router, Replica& replica, Participant& participant);

 private:
  Future<> run(Duration period);
  bool should_return_pages() const;
  Future<> return_idle_pages();
  Result<NodeId> choose_receiver() const;
  Future<> record_unchanged();

  bool may_take_pages();
  Future<> take_pages(wire::TakePagesRequestT request);

  Clock& clock_;
  wire::Messenger messenger_;
  Replica& replica_;
  Participant& participant_;
  /// Each failure selects another receiver.
  size_t failure_count_ = 0;
};

}  // namespace floe
