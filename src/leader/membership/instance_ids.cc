#include "leader/membership/instance_ids.h"

namespace floe {
namespace {

bool has_new_instance_id(const LeaderContext& context, const wire::MemberT& member) {
  const wire::NodeReportT& report = context.monitor.get_report(member.id);
  return is_participant(member) && report.process_id == member.process_id && report.instance_id != member.instance_id;
}

}  // namespace

Future<> record_instance_ids(AsyncScope& /*scope*/, const LeaderContext& context) {
  while (true) {
    co_await context.monitor.wait_for_reports();
    if (context.get_record().mode != wire::Mode::kRunning ||
        std::ranges::none_of(context.get_record().members,
                             [&](const auto& member) { return has_new_instance_id(context, *member); })) {
      continue;
    }
    RecordWriter::Mutation set_ids = [&context](ClusterRecord& record) -> Result<> {
      for (const auto& member : record.members) {
        if (has_new_instance_id(context, *member)) {
          member->instance_id = context.monitor.get_report(member->id).instance_id;
        }
      }
      return Ok{};
    };
    co_await context.writer.update(std::move(set_ids));
    context.broadcaster.start_publication();
  }
}

}  // namespace floe
