#pragma once

#include "leader/capacity/credit_granter.h"
#include "leader/registry/region_registry.h"
#include "wire/mpi.fbs.h"

namespace floe {

/// Fails, with the figures, unless the saves of a new MPI job fit the disks, the deadline and the memory of its hosts.
/// The ranks are assumed to have equal parts of the state.
Future<> check_saves_fit(AsyncScope& scope, const LeaderContext& context, const CreditGranter& credit,
                         RegionRegistry& regions, wire::CheckSavesRequestT request);

}  // namespace floe
