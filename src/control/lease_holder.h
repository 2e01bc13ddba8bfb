#pragma once

#include "control/replica.h"
#include "env/page_mapping.h"

namespace floe {

/// Keeps renewing this node's lease, without which its clients can neither read nor write.
///
/// A lease counts from before its request was sent, and the leader counts from after it was received, so it has ended
/// before the leader acts without the node, however long any message takes.
class LeaseHolder : public AsyncScope {
 public:
  /// `on_renewed` is called when a lapsed lease becomes valid.
  LeaseHolder(const NodeOptions& options, wire::Router& router, Generation generation, PageMapping& mapping,
              Replica& replica, Callback on_renewed);

  /// Never completes.
  Future<> run();

 private:
  Future<> renew(Duration lease_time);

  const NodeOptions& options_;
  Clock& clock_;
  wire::Messenger messenger_;
  Generation generation_;
  PageMapping& mapping_;
  Replica& replica_;
  Callback on_renewed_;
  TimePoint renewal_time_;
  /// The length of the last lease. The leader's node timeout may be shorter than this node's.
  Duration granted_time_ = kForever;
};

}  // namespace floe
