#include "control/page_returner.h"

#include <deque>
#include <numeric>

#include "base/async_background.h"
#include "base/probe.h"
#include "coherence/pages/extents.h"
#include "control/job_locations.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr uint64_t kMaxReturnedPageCount = 4096;
/// For one request, which may wait for the receiver's dirty credit.
constexpr Duration kReturnTimeout = 10s;
constexpr size_t kMaxConcurrentRunCount = 32;

/// Whether `node` has changed `group` since its base cut, and since the stop point of any cut that is saving it now.
bool has_uncaptured_change(const ClusterRecord& record, const wire::DirectiveT& directive, const std::string& group,
                           NodeId node) {
  const bool is_captured = directive.capture_epoch != 0 && directive.capture_epoch == directive.cut_epoch &&
                           includes_group(directive.saved_groups, group);
  return has_changed_group(record, group, node) &&
         (!is_captured || get_change_epoch(record, group, node) >= directive.cut_epoch);
}

}  // namespace

PageReturner::PageReturner(const NodeOptions& options, wire::Router& router, Replica& replica, Participant& participant)
    : clock_(router.get_clock()),
      messenger_(router, participant.get_generation()),
      replica_(replica),
      participant_(participant) {
  messenger_.serve<wire::TakePagesRequestT>(
      [this](NodeId /*sender*/, auto request) { return take_pages(std::move(request)); });
  if (options.is_battery) {
    run_in_background("returning idle pages", run(options.page_return_period));
  }
}

Future<> PageReturner::run(Duration period) {
  Future<> returning = Ok{};
  Future<> storing = Ok{};
  std::optional<std::vector<PageRun>> previous_runs;
  while (true) {
    co_await sleep_for(clock_, period);
    if (!should_return_pages()) {
      previous_runs.reset();
      continue;
    }
    const std::vector<PageRun> runs = co_await participant_.get_space().get_mover().protect_and_list_idle_pages();
    const wire::DirectiveT& directive = participant_.get_directive();
    const uint64_t idle_count =
        std::transform_reduce(runs.begin(), runs.end(), uint64_t{0}, std::plus(), std::mem_fn(&PageRun::count));
    if (std::exchange(previous_runs, runs) == runs && idle_count == participant_.get_space().get_owned_count() &&
        directive.capture_epoch == 0 && storing.is_ready()) {
      storing = participant_.get_space().get_writeback().flush_all();
    }
    if (directive.stop_level == static_cast<uint8_t>(StopLevel::kRunning) && returning.is_ready()) {
      returning = return_idle_pages(runs);
    }
  }
}

void PageReturner::set_suspend_imminent(bool is_suspend_imminent) {
  if (!std::exchange(is_suspend_imminent_, is_suspend_imminent) && is_suspend_imminent) {
    run_in_background("returning all pages", return_all_pages());
  }
}

Future<> PageReturner::return_all_pages() {
  while (is_suspend_imminent_ && !contains_node(replica_.get_record().homes, messenger_.get_self())) {
    if (participant_.get_space().get_owned_count() != 0) {
      std::vector<PageRun> runs = co_await participant_.get_space().get_mover().protect_and_list_idle_pages();
      co_await return_idle_pages(std::move(runs)).as_result();
    }
    co_await sleep_for(clock_, kRetryDelay / 2);
  }
  co_return Ok{};
}

bool PageReturner::should_return_pages() const {
  return participant_.get_write_recorder().may_be_recorded_as_changed() && participant_.is_serving() &&
         participant_.get_jobs().get_task_count() == 0 &&
         replica_.find_own_member()->state == wire::MemberState::kActive &&
         !contains_node(replica_.get_record().homes, messenger_.get_self());
}

Future<> PageReturner::return_idle_pages(std::vector<PageRun> runs) {
  if (!runs.empty()) {
    co_await replica_.refresh();  // Publications do not follow each change mark.
    // The receiver counts as having changed the group of each page, so its loss would roll that group back.
    std::erase_if(runs, [this](const PageRun& run) {
      const std::string& group = participant_.get_groups().get_page_group(run.first);
      return !is_suspend_imminent_ &&
             !has_uncaptured_change(replica_.get_record(), participant_.get_directive(), group, messenger_.get_self());
    });
  }
  if (!runs.empty()) {
    const NodeId receiver = co_await choose_receiver();
    for (auto run = runs.begin(); run != runs.end();) {
      wire::TakePagesRequestT request;
      for (uint64_t page_count = 0; run != runs.end() && page_count < kMaxReturnedPageCount; ++run) {
        request.runs.emplace_back(run->first, run->count, messenger_.get_self());
        page_count += run->count;
      }
      const Result<> result = co_await messenger_.call(receiver, request, kReturnTimeout).as_result();
      failure_count_ += result.has_error(ErrorCode::kTimeout) ? 1 : 0;
      co_await result;
    }
    count_probe<"control.idle_pages_returned">();
  }
  co_return Ok{};
}

// The receiver can no longer be dropped, so it is preferably a node that already cannot, and otherwise no controller.
Result<NodeId> PageReturner::choose_receiver() const {
  const ClusterRecord& record = replica_.get_record();
  std::map<std::pair<bool, bool>, std::vector<NodeId>> nodes_by_cost;
  for (const NodeId node : list_active_nodes(record)) {
    if (!find_member(record, node)->is_battery) {
      const bool is_needed = !list_changed_groups(record, {node}).empty();
      nodes_by_cost[{!is_needed, contains_node(record.controllers, node)}].push_back(node);
    }
  }
  if (nodes_by_cost.empty()) {
    return make_error(ErrorCode::kUnavailable, "no mains node is active");
  }
  const std::vector<NodeId>& nodes = nodes_by_cost.begin()->second;
  return nodes[(to_index(messenger_.get_self()) + failure_count_) % nodes.size()];
}

bool PageReturner::may_take_pages(const std::string& group) {
  const wire::DirectiveT& directive = participant_.get_directive();
  return directive.stop_level == static_cast<uint8_t>(StopLevel::kRunning) &&
         !contains_node(directive.closed_nodes, messenger_.get_self()) &&
         !contains_node(directive.departing_nodes, messenger_.get_self()) &&
         participant_.get_write_recorder().may_change_node(group);
}

Future<> PageReturner::take_pages(wire::TakePagesRequestT request) {
  co_await validate_extents(request.runs);
  for (const wire::DirectoryExtent& run : request.runs) {
    co_await participant_.get_space().get_access().validate_range(run.first_page() * kPageSize, 1).as_result();
    co_await participant_.get_write_recorder().record_node_change(
        participant_.get_groups().get_page_group(run.first_page()));
  }
  std::deque<Future<>> transfers;
  for (auto run = request.runs.begin(); run != request.runs.end() || !transfers.empty(); transfers.pop_front()) {
    for (; run != request.runs.end() && transfers.size() < kMaxConcurrentRunCount; ++run) {
      transfers.push_back(participant_.get_space().get_mover().acquire_pages(
          get_run(*run),
          [this, page = run->first_page()] { return may_take_pages(participant_.get_groups().get_page_group(page)); }));
    }
    co_await std::move(transfers.front());
  }
  co_return Ok{};
}

}  // namespace floe
