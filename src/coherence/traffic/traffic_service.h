#pragma once

#include "coherence/pages/local_pages.h"
#include "wire/coherence.fbs.h"
#include "wire/router.h"

namespace floe {

/// Serves `floe top --pages`: has each node sample its TrafficMeter, and adds the samples up.
class TrafficService : public AsyncScope {
 public:
  TrafficService(wire::Router& router, wire::ClientDispatcher& clients, Generation generation, TrafficMeter& meter);

 private:
  Future<wire::PageTrafficReplyT> sample_own_node(wire::PageTrafficRequestT request);
  Future<wire::PageTrafficReplyT> sample_nodes(wire::PageTrafficRequestT request);

  Clock& clock_;
  wire::Messenger messenger_;
  wire::ClientHandlers client_handlers_;
  TrafficMeter& meter_;
};

}  // namespace floe
