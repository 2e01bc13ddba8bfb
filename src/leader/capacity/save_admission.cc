#include "leader/capacity/save_admission.h"

#include <map>

#include "base/pages.h"
#include "base/units.h"
#include "control/timing.h"
#include "wire/placement.fbs.h"

namespace floe {
namespace {

/// The limits of nodes that have just started rise within this time, as they measure their links and disks.
constexpr Duration kRateMeasurementTime = 3s;

std::vector<NodeId> list_rank_hosts(const LeaderContext& context, const wire::CheckSavesRequestT& request) {
  const ClusterRecord& record = context.get_record();
  std::vector<NodeId> hosts = request.nodes.empty() ? list_infrastructure_nodes(record) : request.nodes;
  std::erase_if(hosts, [&](NodeId node) { return !contains_node(list_participants(record), node); });
  return hosts;
}

/// The part of the state on the host with the most ranks.
uint64_t get_host_share(const wire::CheckSavesRequestT& request, size_t host_count) {
  return request.state_size / request.rank_count * divide_rounding_up(request.rank_count, host_count);
}

Result<> check_dirty_limits(const LeaderContext& context, const CreditGranter& credit,
                            const wire::CheckSavesRequestT& request, const std::vector<NodeId>& hosts) {
  const auto describe_others = [](uint64_t byte_count) {
    return byte_count == 0 ? "" : fmt::format(", of which other MPI jobs need {}", format_size(byte_count));
  };
  const std::string flush_time =
      fmt::format("the {:.1f} s that a freeze has for its flush", to_seconds(credit.get_flush_time()));
  uint64_t other_bytes = 0;
  for (const NodeId node : list_participants(context.get_record())) {
    other_bytes += context.monitor.get_report(node).save_page_count * kPageSize;
  }
  if (const uint64_t limit = credit.get_time_limit() * kPageSize; request.state_size + other_bytes > limit) {
    return make_error(ErrorCode::kNoSpace,
                      "it does not fit the deadline: the disks store {} in {}{}; add nodes, or raise `deadline`",
                      format_size(limit), flush_time, describe_others(other_bytes));
  }
  const uint64_t share = get_host_share(request, hosts.size());
  for (const NodeId node : hosts) {
    const wire::NodeReportT& report = context.monitor.get_report(node);
    const uint64_t limit = report.max_credit_count * kPageSize;
    other_bytes = report.save_page_count * kPageSize;
    if (share + other_bytes > limit) {
      return make_error(ErrorCode::kNoSpace, "it does not fit the {}: node {} would save {}, and {}{}; use more nodes",
                        report.is_credit_limited_by_memory ? "memory" : "deadline", node, format_size(share),
                        report.is_credit_limited_by_memory
                            ? fmt::format("its `memory` permits {} of dirty pages", format_size(limit))
                            : fmt::format("it sends {} in {}", format_size(limit), flush_time),
                        describe_others(other_bytes));
    }
  }
  return Ok{};
}

}  // namespace

Future<> check_saves_fit(AsyncScope& /*scope*/, const LeaderContext& context, const CreditGranter& credit,
                         RegionRegistry& regions, wire::CheckSavesRequestT request) {
  if (request.rank_count == 0 || request.state_size > kSpaceSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "it exceeds the space of {}, or the job has no rank",
                         format_size(kSpaceSize));
  }
  co_await with_timeout(context.clock, regions.delete_regions_of_ended_jobs(), kAnswerTimeout).as_result();
  const Result<> room = co_await regions.check_room(request.region_size, "of the saves").as_result();
  if (!room) {
    co_return make_error(room.error().code, "it does not fit the disks, which keep two saves: {}",
                         room.error().message);
  }
  const std::vector<NodeId> hosts = list_rank_hosts(context, request);
  if (hosts.empty()) {
    co_return Ok{};  // The job's home refuses it.
  }
  const TimePoint deadline = context.clock.now() + kRateMeasurementTime;
  while (!check_dirty_limits(context, credit, request, hosts) && context.clock.now() < deadline) {
    co_await context.monitor.wait_for_reports();
  }
  co_await check_dirty_limits(context, credit, request, hosts);

  wire::Messenger messenger(context.router, context.get_record().generation);
  const wire::SurveyHostRequestT survey_request;
  std::vector<Future<wire::HostSurveyT>> calls;
  calls.reserve(hosts.size());
  for (const NodeId node : hosts) {
    calls.push_back(messenger.call<wire::HostSurveyT>(node, survey_request, kAnswerTimeout));
  }
  std::map<std::string, uint64_t> bytes_by_machine;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Result<wire::HostSurveyT> survey = co_await calls[index].as_result();
    if (!survey) {
      continue;
    }
    uint64_t& byte_count = bytes_by_machine[survey->machine_name];
    byte_count = std::min(request.state_size, byte_count + get_host_share(request, hosts.size()));
    if (byte_count > survey->free_memory_bytes) {
      co_return make_error(ErrorCode::kNoSpace,
                           "it does not fit the free memory: the ranks on the machine of node {} would write at least "
                           "{}, and {} are free in /dev/shm",
                           hosts[index], format_size(byte_count), format_size(survey->free_memory_bytes));
    }
  }
  co_return Ok{};
}

}  // namespace floe
