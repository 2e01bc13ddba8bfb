#pragma once

#include "control/participant.h"

namespace floe {

/// This node's share of publishing its manifest. The leader's ManifestPublisher describes the steps.
class ManifestAgent : public AsyncScope {
 public:
  ManifestAgent(const NodeOptions& options, wire::Router& router, Replica& replica, Participant& participant,
                const TaskFiles* task_files);

  /// See `NodeReport.is_write_idle`.
  bool is_write_idle() const;

 private:
  Future<> request_publications(Clock& clock);
  Future<> close_write_gate();
  Future<wire::StoreManifestReplyT> store_manifest(wire::StoreManifestRequestT request);

  const NodeOptions& options_;
  wire::Messenger messenger_;
  Replica& replica_;
  Participant& participant_;
  const TaskFiles* task_files_;
};

}  // namespace floe
