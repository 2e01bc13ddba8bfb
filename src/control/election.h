#pragma once

#include "control/ensemble_host.h"

namespace floe {

/// On a controller, replaces a silent leader by raising the record's term with a compare-and-swap.
///
/// Timing decides only who tries. A deposed leader's next write to etcd conflicts, and nodes refuse its term.
class Election : public AsyncScope {
 public:
  Election(wire::Router& router, Replica& replica, EnsembleHost& ensembles, Function<void(StoredRecord)> on_elected);

  /// Never completes.
  Future<> run();

 private:
  Future<bool> collect_pre_votes();
  Future<> campaign();

  wire::Messenger messenger_;
  Clock& clock_;
  Replica& replica_;
  EnsembleHost& ensembles_;
  Function<void(StoredRecord)> on_elected_;
};

}  // namespace floe
