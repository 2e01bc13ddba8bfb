#pragma once

#include "control/participant.h"

namespace floe {

/// Moves the idle pages of a battery node to a mains node, so that the battery node can vanish at no cost.
///
/// In each period the battery node write-protects its pages, and asks a mains node to take those that no client has
/// written since the last period. Once it owns nothing, the leader clears its mark. A node that hosts
/// tasks keeps its pages, since it cannot be dropped anyway, until it is about to suspend.
///
/// A silent receiver, home or reader, or an alarm's early stop, blocks the transfers. If no page has left in a period,
/// the node instead writes its pages back, so that it can publish its manifest.
class PageReturner : public AsyncScope {
 public:
  PageReturner(const NodeOptions& options, wire::Router& router, Replica& replica, Participant& participant);

  /// While this is set, the node returns all its pages, so that a freeze can leave it out. The caller stops its writes.
  void set_suspend_imminent(bool is_suspend_imminent);

 private:
  Future<> return_all_pages();
  Future<> run(Duration period);
  bool should_return_pages() const;
  Future<> return_idle_pages(std::vector<PageRun> runs);
  Result<NodeId> choose_receiver() const;

  bool may_take_pages(const std::string& group);
  Future<> take_pages(wire::TakePagesRequestT request);

  Clock& clock_;
  wire::Messenger messenger_;
  Replica& replica_;
  Participant& participant_;
  bool is_suspend_imminent_ = false;
  /// Each failure selects another receiver.
  size_t failure_count_ = 0;
};

}  // namespace floe
