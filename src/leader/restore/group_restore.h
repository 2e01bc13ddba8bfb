#pragma once

#include "leader/membership/view_changer.h"

namespace floe {

/// Serves a RestoreRequest that names groups. `scope` must not outlive the other arguments.
Future<wire::RestoreReplyT> restore_groups(AsyncScope& scope, const LeaderContext& context, Store& store,
                                           ViewChanger& views, wire::RestoreRequestT request);

}  // namespace floe
