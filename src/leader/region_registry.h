#pragma once

#include "leader/stop_controller.h"

namespace floe {

/// Creates and deletes regions.
class RegionRegistry : public AsyncScope {
 public:
  RegionRegistry(const LeaderContext& context, StopController& stops) : context_(context), stops_(stops) {}

  Future<wire::RegionT> open_region(wire::OpenRegionRequestT request);
  /// Deletes at a stop point, so that no message about the region's pages is in flight.
  Future<> delete_region(std::string name);

 private:
  Future<> wait_until_writable();

  const LeaderContext& context_;
  StopController& stops_;
};

/// Returns the existing region that `request` opens, or kNotFound.
Result<wire::RegionT> open_existing_region(const ClusterRecord& record, const wire::OpenRegionRequestT& request);

}  // namespace floe
