#include "cli/status/page_traffic.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/pages.h"
#include "base/units.h"
#include "cli/quoting.h"
#include "wire/client.fbs.h"
#include "wire/coherence.fbs.h"

namespace floe::cli {
namespace {

constexpr size_t kMaxJsonRangeCount = 1000;

struct PageMoves {
  uint64_t fetch_count = 0;
  uint64_t push_count = 0;
  uint64_t transfer_count = 0;
  /// Those at which the pages arrived.
  std::set<NodeId> nodes;

  void add_run(const wire::MovedRun& run) {
    fetch_count += run.fetch_count();
    push_count += run.push_count();
    transfer_count += run.transfer_count();
    nodes.insert(run.node());
  }
  bool operator==(const PageMoves&) const = default;
};

/// Consecutive pages of a region, each of which has had `moves`.
struct MovedRange {
  const wire::RegionT* region = nullptr;
  PageRun run;
  PageMoves moves;
};

Json convert_moves_to_json(const PageMoves& moves, double seconds) {
  Json nodes = Json::array();
  for (const NodeId node : moves.nodes) {
    nodes.push_back(to_index(node));
  }
  return {{"fetches_per_second", static_cast<double>(moves.fetch_count) / seconds},
          {"pushes_per_second", static_cast<double>(moves.push_count) / seconds},
          {"transfers_per_second", static_cast<double>(moves.transfer_count) / seconds},
          {"nodes", std::move(nodes)}};
}

std::string format_moves_row(const std::string& name, const std::string& offset, const std::string& size,
                             const PageMoves& moves, double seconds) {
  const auto get_rate = [seconds](uint64_t count) { return static_cast<double>(count) / seconds; };
  return fmt::format("{:<24} {:>14} {:>10} {:>11.0f} {:>9.0f} {:>9.0f}  {}\n", make_printable(name), offset, size,
                     get_rate(moves.transfer_count), get_rate(moves.fetch_count), get_rate(moves.push_count),
                     format_node_list({moves.nodes.begin(), moves.nodes.end()}));
}

/// A task waits for a transfer or a fetch, but not for a push.
std::pair<uint64_t, uint64_t> rank_moves(const PageMoves& moves) {
  return {moves.transfer_count + moves.fetch_count, moves.push_count};
}

Report describe_traffic(const wire::PageTrafficReplyT& reply, const wire::RegionCatalogT& catalog, double seconds,
                        size_t line_count) {
  std::map<PageIndex, const wire::RegionT*, std::greater<>> regions;
  for (const auto& region : catalog.regions) {
    regions[region->first_page] = region.get();
  }
  const auto find_region = [&regions](PageIndex page) -> const wire::RegionT* {
    const auto found = regions.lower_bound(page);
    return found != regions.end() && page - found->first < count_pages(found->second->size) ? found->second : nullptr;
  };
  std::map<PageIndex, PageMoves> moves_by_page;
  std::map<PageIndex, MovedRange> totals_by_region;
  for (const wire::MovedRun& run : reply.runs) {
    for (const PageIndex page :
         PageRun{run.first_page(), std::min<uint64_t>(run.page_count(), kChunkPageCount)}.get_pages()) {
      if (const wire::RegionT* region = find_region(page)) {
        moves_by_page[page].add_run(run);
        totals_by_region.try_emplace(region->first_page, MovedRange{region}).first->second.moves.add_run(run);
      }
    }
  }
  std::vector<MovedRange> ranges;
  for (const auto& [page, moves] : moves_by_page) {
    const wire::RegionT* region = find_region(page);
    if (ranges.empty() || ranges.back().run.end() != page || ranges.back().region != region ||
        ranges.back().moves != moves) {
      ranges.push_back({region, {page, 0}, moves});
    }
    ++ranges.back().run.count;
  }
  std::vector<MovedRange> totals;
  std::ranges::copy(std::views::values(totals_by_region), std::back_inserter(totals));
  for (std::vector<MovedRange>* rows : {&totals, &ranges}) {
    std::ranges::stable_sort(*rows, std::greater(), [](const MovedRange& range) { return rank_moves(range.moves); });
  }

  Report report{
      .text = fmt::format(
          "{} moved between nodes in {:g} s{}{}\n", format_count(moves_by_page.size(), "page"), seconds,
          reply.is_truncated ? ", besides others that are not listed" : "",
          reply.missing_nodes.empty() ? "" : "; no answer from nodes " + format_node_list(reply.missing_nodes)),
      .json = {{"seconds", seconds},
               {"truncated", reply.is_truncated || ranges.size() > kMaxJsonRangeCount},
               {"missing_nodes", Json::array()},
               {"regions", Json::array()},
               {"ranges", Json::array()}}};
  for (const NodeId node : reply.missing_nodes) {
    report.json["missing_nodes"].push_back(to_index(node));
  }
  if (!ranges.empty()) {
    report.text += fmt::format("\n{:<24} {:>14} {:>10} {:>11} {:>9} {:>9}  {}\n", "REGION", "OFFSET", "SIZE",
                               "TRANSFERS/S", "FETCHES/S", "PUSHES/S", "TO NODES");
  }
  const size_t total_row_count = std::min(totals.size(), line_count / 4);
  for (size_t index = 0; const MovedRange& total : totals) {
    report.json["regions"]
        .emplace_back(Json{{"name", total.region->name}})
        .update(convert_moves_to_json(total.moves, seconds));
    if (index++ < total_row_count) {
      report.text +=
          format_moves_row(total.region->name, "total", format_size(total.region->size), total.moves, seconds);
    }
  }
  for (size_t index = 0; const MovedRange& range : ranges | std::views::take(kMaxJsonRangeCount)) {
    const uint64_t offset = (range.run.first - range.region->first_page) * kPageSize;
    report.json["ranges"]
        .emplace_back(Json{{"region", range.region->name}, {"offset", offset}, {"size", range.run.get_byte_count()}})
        .update(convert_moves_to_json(range.moves, seconds));
    if (index++ + total_row_count + 4 < line_count) {
      report.text += format_moves_row(range.region->name, std::to_string(offset),
                                      format_size(range.run.get_byte_count()), range.moves, seconds);
    }
  }
  return report;
}

}  // namespace

Result<Report> sample_page_traffic(ClusterClient& client, Duration interval, size_t line_count) {
  const Result<wire::StatusReplyT> status = client.get_status();
  FLOE_RETURN_IF_ERROR(status);
  wire::PageTrafficRequestT request{.seconds = to_seconds(interval)};
  for (const auto& node : status->nodes) {
    if (node->state != wire::NodeState::kDetached) {
      request.nodes.push_back(node->id);
    }
  }
  const Result<wire::PageTrafficReplyT> reply = client.call<wire::PageTrafficReplyT>(
      request, {.is_idempotent = true, .reply_timeout = interval + kRequestTimeout});
  FLOE_RETURN_IF_ERROR(reply);
  const Result<wire::RegionCatalogT> catalog =
      client.call<wire::RegionCatalogT>(wire::GetRegionCatalogRequestT{}, {.is_idempotent = true});
  FLOE_RETURN_IF_ERROR(catalog);
  return describe_traffic(*reply, *catalog, request.seconds, line_count);
}

}  // namespace floe::cli
