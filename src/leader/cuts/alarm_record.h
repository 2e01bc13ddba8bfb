// The alarm in the cluster record. It is committed on receipt, also by a leader that is starting, since the drop of a
// silent node may depend on it. It lasts until a thaw or a restore.
#pragma once

#include <optional>

#include "leader/leader_context.h"

namespace floe {

/// Marks a running `record` as alarmed, with the earlier of `deadline` and the one that it has.
void add_alarm(ClusterRecord& record, TimePoint deadline);
/// Commits that. It needs no commit if the record already shows the alarm.
Future<> record_alarm(const LeaderContext& context, TimePoint deadline);
/// Records the deadline of an inherited alarm by this leader's clock, so that the next leader inherits it too.
Future<> record_inherited_deadline(const LeaderContext& context);

/// The deadline by the clock of the leader of `record`, if that leader has recorded one.
std::optional<TimePoint> find_alarm_deadline(const ClusterRecord& record);

}  // namespace floe
