#pragma once

#include "coherence/pages/page_access.h"

namespace floe {

/// Gives up the read copies of a node that is about to suspend, so that no writer waits for its acknowledgement.
///
/// The node stops requesting and accepting copies, drops those that it has, and then tells every other node. An owner
/// sends such a node no invalidation until it next serves it a read. The node therefore requests no copy before every
/// owner has its notice, even if the suspend has ended by then.
class CopyReleaser : public AsyncScope {
 public:
  CopyReleaser(wire::Router& router, Generation generation, LocalPages& pages, FrameCache& cache, Owner& owner,
               Requester& requester, PageAccess& access);

  /// `nodes` are all that may own a page of which this node has a copy.
  void release_copies(std::vector<NodeId> nodes);
  /// Lets the node read the pages of others again, once every call of `release_copies` has ended.
  void admit_copies();

 private:
  Future<> drop_copies_and_notify(std::vector<NodeId> nodes);
  Future<> notify_node(NodeId node);
  void admit_copies_if_due();

  wire::Messenger messenger_;
  Clock& clock_;
  LocalPages& pages_;
  FrameCache& cache_;
  Requester& requester_;
  PageAccess& access_;
  bool is_release_requested_ = false;
  size_t open_release_count_ = 0;
};

}  // namespace floe
