#include "coherence/traffic/traffic_service.h"

#include <algorithm>

#include "wire/metrics.fbs.h"

namespace floe {
namespace {

constexpr size_t kMaxTrafficSampleCount = 8;
constexpr size_t kMaxNodeRunCount = 1024;
constexpr size_t kMaxClusterRunCount = 16384;
constexpr size_t kMaxSampledNodeCount = 4096;
constexpr Duration kSampleReplyTimeout = 3s;

Result<> validate_traffic_request(const wire::PageTrafficRequestT& request) {
  if (!(request.seconds > 0 && request.seconds <= 60) || request.nodes.size() > kMaxSampledNodeCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the interval of a sample of pages must be above 0 and at most 60 s");
  }
  return Ok{};
}

/// Keeps the `max_count` runs with the most moves. A move that a task waits for counts more than a push.
void keep_busiest_runs(wire::PageTrafficReplyT& reply, size_t max_count) {
  if (reply.runs.size() > max_count) {
    std::ranges::nth_element(reply.runs, reply.runs.begin() + static_cast<ptrdiff_t>(max_count), std::greater(),
                             [](const wire::MovedRun& run) {
                               return std::pair(uint64_t{run.fetch_count()} + run.transfer_count(), run.push_count());
                             });
    reply.runs.resize(max_count);
    reply.is_truncated = true;
  }
}

}  // namespace

TrafficService::TrafficService(wire::Router& router, wire::ClientDispatcher& clients, Generation generation,
                               TrafficMeter& meter)
    : clock_(router.get_clock()), messenger_(router, generation), client_handlers_(clients, generation), meter_(meter) {
  messenger_.serve<wire::PageTrafficRequestT>(
      [this](NodeId /*sender*/, auto request) { return sample_own_node(std::move(request)); });
  client_handlers_.serve<wire::PageTrafficRequestT>(
      [this](ClientId /*client*/, auto request) { return sample_nodes(std::move(request)); });
  client_handlers_.serve<wire::PageCountsRequestT>(
      [this](ClientId /*client*/, const auto& /*request*/) -> Future<wire::PageCountsReplyT> {
        const auto [fetch_count, push_count, transfer_count] = meter_.total_counts;
        return wire::PageCountsReplyT{
            .fetch_count = fetch_count, .push_count = push_count, .transfer_count = transfer_count};
      });
}

Future<wire::PageTrafficReplyT> TrafficService::sample_own_node(wire::PageTrafficRequestT request) {
  co_await validate_traffic_request(request);
  if (meter_.samples.size() == kMaxTrafficSampleCount) {
    co_return make_error(ErrorCode::kConflict, "{} samples of pages are already being taken", kMaxTrafficSampleCount);
  }
  const auto sample = meter_.samples.emplace(meter_.samples.end());
  (void)co_await sleep_for(clock_, from_seconds(request.seconds)).as_result();
  wire::PageTrafficReplyT reply;
  reply.is_truncated = sample->is_truncated;
  std::array<uint32_t, 3> previous_counts{};
  for (const auto& [page, counts] : sample->counts_by_page) {
    const bool extends_run = std::exchange(previous_counts, counts) == counts &&
                             reply.runs.back().first_page() + reply.runs.back().page_count() == page &&
                             page % kChunkPageCount != 0;
    const uint32_t page_count = extends_run ? reply.runs.back().page_count() + 1 : 1;
    reply.runs.resize(reply.runs.size() + (extends_run ? 0 : 1));
    reply.runs.back() = {page + 1 - page_count, page_count, messenger_.get_self(), counts[0], counts[1], counts[2]};
  }
  meter_.samples.erase(sample);
  keep_busiest_runs(reply, kMaxNodeRunCount);
  co_return std::move(reply);
}

Future<wire::PageTrafficReplyT> TrafficService::sample_nodes(wire::PageTrafficRequestT request) {
  co_await validate_traffic_request(request);
  const std::vector<NodeId> nodes = std::exchange(request.nodes, std::vector<NodeId>());
  std::vector<Future<wire::PageTrafficReplyT>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) {
    calls.push_back(
        messenger_.call<wire::PageTrafficReplyT>(node, request, from_seconds(request.seconds) + kSampleReplyTimeout));
  }
  wire::PageTrafficReplyT total;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<wire::PageTrafficReplyT> reply = co_await calls[index].as_result();
    if (reply) {
      total.runs.insert(total.runs.end(), reply->runs.begin(), reply->runs.end());
      total.is_truncated |= reply->is_truncated;
    } else {
      total.missing_nodes.push_back(nodes[index]);
    }
  }
  keep_busiest_runs(total, kMaxClusterRunCount);
  co_return std::move(total);
}

}  // namespace floe
