#include "leader/cuts/alarm_record.h"

#include "control/timing.h"

namespace floe {

void add_alarm(ClusterRecord& record, TimePoint deadline) {
  if (record.mode != wire::Mode::kRunning) {
    return;
  }
  // The repetitions of one alarm name slightly different times.
  if (const std::optional<TimePoint> recorded = find_alarm_deadline(record);
      !recorded || deadline < *recorded - kRetryDelay) {
    set_alarmed(record, true);
    record.cut_deadline = {record.term, deadline.time_since_epoch().count()};
  }
}

Future<> record_alarm(const LeaderContext& context, TimePoint deadline) {
  return context.writer.update_unreplicated([deadline](ClusterRecord& record) -> Result<> {
    add_alarm(record, deadline);
    return Ok{};
  });
}

Future<> record_inherited_deadline(const LeaderContext& context) {
  if (!context.get_record().is_alarmed) {
    return Ok{};
  }
  return record_alarm(context, context.inherited_cut_deadline.value_or(context.clock.now() + context.options.deadline));
}

std::optional<TimePoint> find_alarm_deadline(const ClusterRecord& record) {
  if (!record.is_alarmed || record.cut_deadline.term() != record.term) {
    return std::nullopt;
  }
  return TimePoint(Duration(record.cut_deadline.nanoseconds()));
}

}  // namespace floe
