#include "sim/simulation.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "sim/env/sampling.h"
#include "sim/ring_job.h"
#include "sim/virtual_time_log.h"

namespace floe::sim {
namespace {

constexpr Duration kProgressTimeout = 2min;
constexpr Duration kRetryInterval = 100ms;
/// The time allowed for a reply to reach the operator after the cut's deadline.
constexpr Duration kDeadlineMargin = 1s;

template <typename T>
T require_success(Result<T> result, std::string_view operation) {
  FLOE_CHECK(result, "{} failed: {}", operation, result.error().message);
  return *std::move(result);
}

}  // namespace

Simulation::Simulation(Scenario scenario)
    : scenario_(std::move(scenario)),
      cluster_(scenario_.cluster),
      scheduler_(cluster_.get_world().scheduler),
      random_(cluster_.get_world().random),
      oracle_(cluster_.get_world()) {}

uint64_t Simulation::run() {
  const VirtualTimeLog log(scheduler_);
  set_up();
  for (size_t index = 0; index < scenario_.event_count; ++index) {
    run_for_random_duration();
    check_workloads();
    run_random_event();
  }
  check_progress();
  return oracle_.get_trace_hash();
}

template <typename Reply, typename Request>
Result<Reply> Simulation::call_with_retry(const Request& request) {
  const TimePoint deadline = scheduler_.now() + kProgressTimeout;
  while (true) {
    Result<Reply> reply = cluster_.run(cluster_.call<Reply>(draw_node(), request));
    if (!reply.has_error(ErrorCode::kUnavailable) || scheduler_.now() >= deadline) {
      return reply;
    }
    scheduler_.run_for(kRetryInterval);
  }
}

void Simulation::set_up() {
  spdlog::info("sim: {} nodes, memory limit {}, {} pages, {} workloads, {} tasks", scenario_.cluster.node_count,
               scenario_.cluster.node.memory_limit, scenario_.region_page_count, scenario_.workloads.size(),
               scenario_.task_count);
  register_ring_program(cluster_);
  power_on();
  generation_ = require_success(cluster_.wait_until_running(), "the first start").generation;
  const wire::OpenRegionRequestT request{.name = "tracked", .size = scenario_.region_page_count * kPageSize};
  const wire::RegionT region = require_success(call_with_retry<wire::RegionT>(request), "creating a region");
  oracle_.track_pages({region.first_page, scenario_.region_page_count});
  if (scenario_.task_count > 0) {
    require_success(call_with_retry<wire::JobSummaryT>(make_ring_job_request(scenario_.task_count)), "running a job");
  }
  take_checkpoint();  // Every restore then finds the region and the job.
  start_workloads();
}

void Simulation::run_random_event() {
  const uint64_t choice = draw_below(random_, 10);
  if (choice < 6) {
    const double deadline_seconds = draw_chance(random_, 0.15) ? 0.001 + 0.2 * draw_fraction(random_) : 0;
    request_cut(choice < 3 ? wire::CutKind::kFreeze : wire::CutKind::kCheckpoint, deadline_seconds).detach();
    if (draw_chance(random_, 0.5)) {
      wait_for_cuts();
    }
    if (draw_chance(random_, 0.3)) {
      run_for_random_duration();
      cycle_power();
    } else if (may_be_frozen_ && draw_chance(random_, 0.5)) {
      run_for_random_duration();
      thaw();
    }
  } else if (choice < 8) {
    thaw();
  } else if (choice < 9) {
    restore();
  } else {
    cycle_power();
  }
}

void Simulation::check_progress() {
  thaw();
  spdlog::info("sim: waiting for progress");
  for (const Workload& workload : workloads_) {
    const uint64_t expected_count = workload.get_round_count() + 2;
    const bool has_progressed = scheduler_.run_until(
        [&] { return workload.get_round_count() >= expected_count || workload.get_error(); }, kProgressTimeout);
    FLOE_CHECK(has_progressed, "no progress by {}", workload.describe_state());
  }
  take_checkpoint();
  check_workloads();
  stop_workloads();

  const PageRun region = oracle_.get_tracked_pages();
  const Connection reader = require_success(cluster_.run(cluster_.attach(draw_node())), "attaching");
  const Version version = oracle_.get_model().get_version();
  const Buffer bytes = require_success(
      cluster_.run(cluster_.read_memory(reader, region.first * kPageSize, region.get_byte_count())), "the final read");
  oracle_.check_read(region.first * kPageSize, bytes.span(), version);

  const TimePoint deadline = scheduler_.now() + kProgressTimeout;
  while (scenario_.task_count > 0) {
    const wire::WatchJobRequestT request{.name = make_ring_job_request(1).name, .wait_seconds = 1};
    const auto reply = require_success(call_with_retry<wire::WatchJobReplyT>(request), "watching the job");
    if (reply.job->state == wire::JobState::kDone) {
      break;
    }
    FLOE_CHECK(reply.job->state == wire::JobState::kRunning && scheduler_.now() < deadline,
               "the job is {} in step {}: {}", EnumNameJobState(reply.job->state), reply.job->step_index,
               reply.job->reason);
    scheduler_.run_for(kRetryInterval);
  }
}

void Simulation::start_workloads() {
  const PageRun region = oracle_.get_tracked_pages();
  WorkloadOptions options;
  const uint64_t stride = draw_one_of<uint64_t>(random_, {1, 1, 3, kChunkPageCount});
  const uint64_t first_index = draw_below(random_, region.count);
  for (size_t index = 0; index < scenario_.hot_page_count; ++index) {
    options.hot_pages.push_back(region.first + (first_index + index * stride) % region.count);
  }
  for (const WorkloadKind kind : scenario_.workloads) {
    if (connections_.empty() || draw_chance(random_, 0.75)) {
      connections_.push_back(require_success(cluster_.run(cluster_.attach(draw_node())), "attaching"));
    }
    options.kind = kind;
    options.connection = connections_.back();
    ++options.thread_id;
    workloads_.emplace_back(cluster_, oracle_, random_(), options);
  }
}

void Simulation::stop_workloads() {
  workloads_.clear();
  for (const Connection& connection : std::exchange(connections_, {})) {
    cluster_.close(connection);
  }
}

void Simulation::check_workloads() const {
  for (const Workload& workload : workloads_) {
    FLOE_CHECK(!workload.get_error(), "{} failed: {}", workload.describe_state(), workload.get_error()->message);
  }
}

Words Simulation::read_pages(const std::set<PageIndex>& pages) {
  const Connection reader = require_success(cluster_.run(cluster_.attach(draw_node())), "attaching");
  Words words;
  for (const PageIndex page : pages) {
    const Buffer bytes =
        require_success(cluster_.run(cluster_.read_memory(reader, page * kPageSize, kPageSize)), "reading a page");
    words.merge(split_into_words(page * kPageSize, bytes.span()));
  }
  cluster_.close(reader);
  return words;
}

Future<bool> Simulation::request_cut(wire::CutKind kind, double deadline_seconds) {
  const NodeId node = draw_node();
  spdlog::info("sim: requesting {} on node {} with deadline {:.3f}", EnumNameCutKind(kind), node, deadline_seconds);
  const CutHistory::Ticket ticket = cuts_.record_request(oracle_.get_model().get_version());
  const wire::CutRequestT request{.kind = kind, .deadline_seconds = deadline_seconds};
  const Duration deadline = deadline_seconds > 0 ? from_seconds(deadline_seconds) : scenario_.cluster.node.deadline;
  may_be_frozen_ |= kind == wire::CutKind::kFreeze;
  ++pending_cut_count_;
  const TimePoint start_time = scheduler_.now();
  const Result<wire::CutReplyT> reply = co_await cluster_.call<wire::CutReplyT>(node, request).as_result();
  --pending_cut_count_;
  FLOE_CHECK(scheduler_.now() - start_time <= deadline + kDeadlineMargin, "a cut with a deadline of {} s took {} s",
             to_seconds(deadline), to_seconds(scheduler_.now() - start_time));
  if (!reply) {
    spdlog::info("sim: the cut has no outcome: {}", reply.error().message);
    co_return false;
  }
  spdlog::info("sim: cut {} is {} {}", reply->cut, EnumNameCutOutcome(reply->outcome), reply->reason);
  require_success(cuts_.record_reply(ticket, *reply, oracle_.get_model().get_version()), "checking a cut");
  const bool is_completed = reply->outcome == wire::CutOutcome::kCompleted;
  if (!is_completed) {
    count_probe<"sim.cut_not_completed">();
  } else if (kind == wire::CutKind::kFreeze) {
    count_probe<"sim.freeze_completed">();
    oracle_.set_frozen(true);
  }
  co_return is_completed;
}

void Simulation::wait_for_cuts() {
  const bool is_answered = scheduler_.run_until([this] { return pending_cut_count_ == 0; },
                                                scenario_.cluster.node.deadline + kDeadlineMargin);
  FLOE_CHECK(is_answered, "{} cuts have no reply by their deadline", pending_cut_count_);
}

void Simulation::take_checkpoint() {
  const TimePoint deadline = scheduler_.now() + kProgressTimeout;
  while (!require_success(cluster_.run(request_cut(wire::CutKind::kCheckpoint, 0)), "a checkpoint")) {
    FLOE_CHECK(scheduler_.now() < deadline, "no checkpoint completes");
    scheduler_.run_for(1s);
  }
}

void Simulation::thaw() {
  wait_for_cuts();
  if (!std::exchange(may_be_frozen_, false)) {
    return;
  }
  spdlog::info("sim: thawing");
  const bool was_frozen = oracle_.is_frozen();
  oracle_.set_frozen(false);
  const Result<> result = call_with_retry(wire::ThawRequestT{});
  FLOE_CHECK(result || !was_frozen, "a thaw failed: {}", result.error().message);
}

void Simulation::restore() {
  wait_for_cuts();
  spdlog::info("sim: restoring");
  oracle_.set_frozen(false);  // A restored job resumes before the reply.
  require_success(call_with_retry<wire::RestoreReplyT>(wire::RestoreRequestT{}), "a restore");
  stop_workloads();
  verify_restore();
}

void Simulation::cycle_power() {
  check_workloads();
  if (pending_cut_count_ > 0) {
    count_probe<"sim.power_cut_during_cut">();
  }
  while (true) {
    spdlog::info("sim: cutting the power");
    cluster_.cut_all_power();
    stop_workloads();
    wait_for_cuts();
    oracle_.set_frozen(false);
    for (const NodeId node : scenario_.wipeable_nodes) {
      if (draw_chance(random_, 0.5)) {
        spdlog::info("sim: wiping the disk of node {}", node);
        count_probe<"sim.disk_wiped">();
        cluster_.wipe_disk(node);
      }
    }
    power_on();
    if (draw_chance(random_, 0.8)) {
      break;
    }
    count_probe<"sim.power_cut_during_power_on">();
    run_for_random_duration();
  }
  verify_restore();
}

void Simulation::power_on() {
  const Duration max_stagger = draw_one_of<Duration>(random_, {0s, 10ms, 2s}) / scenario_.cluster.node_count;
  const size_t first_index = to_index(draw_node());
  for (size_t index = 0; index < scenario_.cluster.node_count; ++index) {
    cluster_.start(to_node_id((first_index + index) % scenario_.cluster.node_count));
    scheduler_.run_for(draw_duration(random_, max_stagger));
  }
}

void Simulation::verify_restore() {
  const wire::StatusReplyT status = require_success(cluster_.wait_until_running(), "waiting for a restore");
  spdlog::info("sim: cut {} is restored in generation {}", status.last_cut, status.generation);
  FLOE_CHECK(status.generation > generation_, "generation {} follows generation {}", status.generation, generation_);
  generation_ = status.generation;
  may_be_frozen_ = false;

  // Reading only the pages that identify the cut's instant leaves the others for the workloads to load and check.
  const MemoryModel& model = oracle_.get_model();
  const VersionRange versions =
      require_success(cuts_.get_restorable_versions(status.last_cut, model.get_version()), "checking a restore");
  const std::optional<Version> version = model.find_version(read_pages(model.get_changed_pages(versions)), versions);
  FLOE_CHECK(version, "cut {} matches no version from {} to {}", status.last_cut, versions.first, versions.last);
  cuts_.record_restore(status.last_cut, *version);
  oracle_.roll_back(*version);
  count_probe<"sim.restore_verified">();
  start_workloads();
}

NodeId Simulation::draw_node() { return to_node_id(draw_below(random_, scenario_.cluster.node_count)); }

void Simulation::run_for_random_duration() {
  scheduler_.run_for(draw_duration(random_, draw_one_of<Duration>(random_, {2ms, 30ms, 300ms, 1s})));
}

}  // namespace floe::sim
