#include "sim/simulation.h"

#include <spdlog/spdlog.h>

#include "sim/alarm_faults.h"
#include "sim/env/sampling.h"
#include "sim/recovery.h"
#include "sim/silent_writer_alarm.h"
#include "sim/view_change_alarm.h"
#include "sim/virtual_time_log.h"
#include "wire/transfer_limit.h"

namespace floe::sim {
namespace {

constexpr Duration kProgressTimeout = 2min;

template <typename T>
T require_success(Result<T> result, std::string_view operation) {
  FLOE_CHECK(result, "{} failed: {}", operation, result.error().message);
  return *std::move(result);
}

}  // namespace

Simulation::Simulation(Scenario scenario)
    : scenario_(std::move(scenario)),
      cluster_(scenario_.cluster),
      scheduler_(cluster_.get_scheduler()),
      random_(cluster_.get_world().random),
      operator_(cluster_),
      faults_(cluster_, operator_, scenario_.expendable_nodes),
      power_(cluster_, operator_, faults_),
      job_(cluster_, scenario_.job, &cluster_.get_memory_oracle()),
      uneven_job_(cluster_, operator_, scenario_.uneven_job_group),
      mpi_job_(cluster_, operator_, scenario_.mpi_job) {
  if (scenario_.group_count > 0) {
    groups_.emplace(cluster_, operator_, scenario_);
  }
}

uint64_t Simulation::run() {
  const VirtualTimeLog log(scheduler_);
  set_up();
  for (size_t index = 0; index < scenario_.event_count; ++index) {
    scheduler_.run_for(draw_delay());
    run_event(draw_element(random_, scenario_.event_kinds));
    if (draw_chance(random_, 0.1)) {
      faults_.copy_disks();
    }
    if (draw_chance(random_, 0.15) || index + 1 == scenario_.event_count) {
      scheduler_.run_until([this] { return !faults_.has_faults(); }, draw_chance(random_, 0.7) ? 1min : draw_delay());
      recover();
    }
  }
  check_final_state();
  return cluster_.get_memory_oracle().get_trace_hash();
}

void Simulation::set_up() {
  const NodeOptions& options = scenario_.cluster.node;
  spdlog::info("sim: {} nodes, batteries [{}], memory limit {}, deadline {} s, node timeout {} s, {} pages, {} tasks",
               scenario_.cluster.node_count, fmt::join(scenario_.battery_nodes, ","), options.memory_limit,
               to_seconds(options.deadline), to_seconds(options.node_timeout), scenario_.region_page_count,
               scenario_.job.task_count);
  for (const NodeId node : scenario_.battery_nodes) {
    cluster_.get_node_options(node).is_battery = true;
  }
  for (const NodeId node : cluster_.get_world().get_node_ids()) {
    const MachineProfile& profile = scenario_.machines.at(to_index(node));
    spdlog::info("sim: node {} has a disk of {} B at {} B/s, a link of {} B/s and rack '{}'", node, profile.disk_size,
                 profile.disk_bytes_per_second, profile.network_bytes_per_second, profile.rack);
    cluster_.get_machine(node).disk.get_options().bytes_per_second = profile.disk_bytes_per_second;
    cluster_.get_machine(node).network.set_rate(profile.network_bytes_per_second);
    cluster_.get_node_options(node).disk_size = profile.disk_size;
    cluster_.get_node_options(node).rack = profile.rack;
  }
  faults_.power_on();
  require_success(cluster_.wait_until_running(), "the first start");
  const wire::OpenRegionRequestT request{.name = "shared", .size = scenario_.region_page_count * kPageSize};
  region_ = require_success(cluster_.run(operator_.call<wire::RegionT>(request)), "creating a region");
  if (scenario_.job.task_count > 0) {
    // A task that had to create its region could find the disks full.
    const wire::OpenRegionRequestT job_region{.name = RingJob::kName, .size = job_.get_region_size()};
    require_success(cluster_.run(operator_.call<wire::RegionT>(job_region)), "creating the job's region");
    require_success(cluster_.run(operator_.call<wire::JobSummaryT>(job_.make_request())), "running a job");
  }
  mpi_job_.start();
  if (groups_) {
    groups_->create_regions_and_jobs();
  }
  save_cut(wire::CutKind::kCheckpoint);  // Every restore then finds the region and the job.
  first_cut_ = get_newest_base_cut(cluster_.get_record());
  start_clients();
  if (scenario_.has_backups) {
    backups_.emplace(cluster_, operator_, region_, first_cut_);
  }
}

void Simulation::start_clients() {
  WorkloadOptions options = scenario_.workload;
  options.region = {region_.first_page, scenario_.region_page_count};
  const uint64_t stride = draw_one_of<uint64_t>(random_, {1, 1, 3, kChunkPageCount});
  const uint64_t first_index = draw_below(random_, options.region.count);
  for (size_t index = 0; index < scenario_.hot_page_count; ++index) {
    options.hot_pages.push_back(options.region.first + (first_index + index * stride) % options.region.count);
  }
  clients_.emplace(cluster_, std::move(options), scenario_.workloads);
  if (groups_) {
    groups_->start_clients();
  }
}

void Simulation::run_event(EventKind kind) {
  switch (kind) {
    case EventKind::kCheckpoint:
      if (groups_ && draw_chance(random_, 0.7)) {
        return groups_->request_checkpoint(draw_deadline_seconds());
      }
      return operator_.save_cut({.deadline_seconds = draw_deadline_seconds()}).detach();
    case EventKind::kFreeze:
    case EventKind::kAlarm:
      freeze_events_.push_back(freeze(kind == EventKind::kAlarm));
      return;
    case EventKind::kRestore:
      return groups_ && draw_chance(random_, 0.8) ? groups_->request_restore(first_cut_) : restore();
    case EventKind::kExport:
      return groups_ ? groups_->request_export(first_cut_) : operator_.export_region(region_, draw_cut()).detach();
    case EventKind::kDetach:
      return detach_nodes();
    case EventKind::kJoin:
      operator_.join(draw_chance(random_, 0.3), draw_chance(random_, 0.5));
      return;
    case EventKind::kReadOnly:
      if (groups_) {
        return groups_->stop_writing();
      }
      // Once a cut holds the plain clients' stores, the loss of a node can be rolled back automatically.
      spdlog::info("sim: the clients stop writing");
      clients_->set_writing(false);
      scheduler_.run_until_ready(operator_.save_cut({}), 2s).has_error(ErrorCode::kTimeout);
      return;
    case EventKind::kPowerCut:
      return faults_.cycle_power();
    case EventKind::kPause:
    case EventKind::kLongPause:
      return faults_.pause_node(kind == EventKind::kLongPause);
    case EventKind::kPartition:
    case EventKind::kLongPartition:
      return faults_.partition_network(kind == EventKind::kLongPartition);
    case EventKind::kReconnect:
      return faults_.reconnect_link();
    case EventKind::kClockSkew:
      return faults_.skew_clocks();
    case EventKind::kSlowDisk:
      return faults_.slow_down_disk();
    case EventKind::kFullDisk:
      return faults_.fill_disk();
    case EventKind::kDiskDamage:
      return faults_.damage_disk();
    case EventKind::kEtcdDelay:
      return faults_.delay_metadata();
    case EventKind::kRestart:
    case EventKind::kCrash:
      return faults_.crash_node(kind == EventKind::kCrash);
    case EventKind::kShortOutage:
      return power_.start_short_outage();
    case EventKind::kLongOutage:
      return run_long_outage();
    case EventKind::kFaultyAlarm:
      recover();
      wait_for_thaws();
      return run_faulty_alarm(cluster_, operator_, faults_, get_plain_clients());
    case EventKind::kProtectedAlarm:
      faults_.heal();
      wait_for_thaws();
      return run_protected_alarm(cluster_, operator_, faults_, random_);
    case EventKind::kViewChangeAlarm:
      recover();
      wait_for_thaws();
      run_view_change_alarm(cluster_, operator_, faults_, power_, get_plain_clients(), uneven_job_);
      recover();
      return uneven_job_.finish();
    case EventKind::kSilentWriterAlarm:
      recover();
      wait_for_thaws();
      return run_silent_writer_alarm(cluster_, operator_, faults_);
    case EventKind::kUpsSilence:
      return power_.silence_ups();
    case EventKind::kShutdown:
      return power_.shut_down_machines();
    case EventKind::kLowBattery:
    case EventKind::kSuspend:
      if (const std::optional<NodeId> node = draw_battery_node()) {
        kind == EventKind::kSuspend ? power_.suspend_machine(*node) : power_.drain_battery(*node);
      }
      return;
  }
}

Future<> Simulation::freeze(bool is_alarm) {
  const wire::CutRequestT request{
      .kind = wire::CutKind::kFreeze, .deadline_seconds = draw_deadline_seconds(), .is_alarm = is_alarm};
  const Duration frozen_time = 2 * draw_delay();
  const bool will_thaw = draw_chance(random_, 0.7);
  co_await operator_.save_cut(request);
  co_await sleep_for(scheduler_, frozen_time);
  if (will_thaw) {
    co_await operator_.thaw();
  }
  co_return Ok{};
}

// An operator's thaw would withdraw an alarm. Each thaw follows a freeze, which may use its whole deadline.
void Simulation::wait_for_thaws() {
  for (const Future<>& event : freeze_events_) {
    FLOE_CHECK(
        scheduler_.run_until([&] { return event.is_ready(); }, scenario_.cluster.node.deadline + kProgressTimeout),
        "a thaw has no reply");
  }
}

void Simulation::restore() {
  wire::RestoreRequestT request{.cut = draw_chance(random_, 0.3) ? draw_cut() : kNoCut};
  for (const NodeId node : scenario_.expendable_nodes) {
    if (!cluster_.is_running(node) && draw_chance(random_, 0.5)) {
      request.absent_nodes.push_back(node);
    }
  }
  operator_.restore(std::move(request)).detach();
}

void Simulation::detach_nodes() {
  std::vector<NodeId> candidates = list_attached_nodes(cluster_.get_record());
  wire::DetachRequestT request{.deadline_seconds = 5 * draw_deadline_seconds(),
                               .is_dry_run = draw_chance(random_, 0.05)};
  for (size_t count = 1 + draw_below(random_, 3); count > 0; --count) {
    const NodeId node = draw_chance(random_, 0.25) ? cluster_.get_record().leader : draw_element(random_, candidates);
    if (!contains_node(request.nodes, node) && permit_detach(node)) {
      request.nodes.push_back(node);
    }
  }
  if (!request.nodes.empty()) {
    operator_.detach(std::move(request)).detach();
  }
}

bool Simulation::permit_detach(NodeId node) {
  const bool has_survivor = std::ranges::any_of(list_attached_nodes(cluster_.get_record()), [&](NodeId other) {
    return other != node && !detaching_nodes_.contains(other) && !contains_node(scenario_.expendable_nodes, other);
  });
  if (has_survivor) {
    detaching_nodes_.insert(node);
  }
  return has_survivor;
}

std::optional<NodeId> Simulation::draw_battery_node() {
  std::vector<NodeId> nodes = operator_.list_installed_nodes();
  std::erase_if(nodes, [this](NodeId node) {
    return !cluster_.get_node_options(node).is_battery || !cluster_.is_running(node) ||
           cluster_.get_machine(node).clock.is_paused();
  });
  if (nodes.empty()) {
    return std::nullopt;
  }
  const NodeId node = draw_element(random_, nodes);
  return permit_detach(node) ? std::optional(node) : std::nullopt;
}

// The deadline is promised only to a cluster without faults.
void Simulation::run_long_outage() {
  const bool is_healthy = draw_chance(random_, 0.4);
  if (is_healthy) {
    recover();
  }
  power_.run_long_outage(is_healthy);
}

void Simulation::recover() {
  faults_.heal();
  get_plain_clients().reset_progress();
  mpi_job_.reset_progress();
  const std::vector<RingJob*> jobs = list_jobs();
  std::vector<uint64_t> expected_step_counts(jobs.size());
  std::ranges::transform(jobs, expected_step_counts.begin(), [](const RingJob* job) {
    return job->get_finished_step_count() + 2 * uint64_t{job->get_options().task_count};
  });
  recover_cluster(cluster_, operator_, [&] {
    std::string obstacle = mpi_job_.describe_stall();
    for (size_t index = 0; index < jobs.size() && obstacle.empty(); ++index) {
      obstacle = jobs[index]->get_finished_step_count() < expected_step_counts[index] ? describe_job(*jobs[index]) : "";
    }
    return !obstacle.empty() ? obstacle : get_plain_clients().describe_stall();
  });
  faults_.record_recovery();
  if (list_leaving_nodes(cluster_.get_record()).empty()) {
    detaching_nodes_.clear();
  }
  clients_->set_writing(true);
}

PlainClients& Simulation::get_plain_clients() { return groups_ ? static_cast<PlainClients&>(*groups_) : *clients_; }

std::vector<RingJob*> Simulation::list_jobs() {
  std::vector<RingJob*> jobs(scenario_.job.task_count > 0 ? 1 : 0, &job_);
  if (groups_) {
    std::ranges::transform(groups_->get_jobs(), std::back_inserter(jobs), [](RingJob& job) { return &job; });
  }
  return jobs;
}

std::string Simulation::describe_job(RingJob& ring) {
  const wire::WatchJobRequestT request{.name = ring.get_options().name};
  const Result<wire::WatchJobReplyT> reply = cluster_.run(operator_.call<wire::WatchJobReplyT>(request));
  if (!reply) {
    return fmt::format("the job does not answer: {}", reply.error().message);
  }
  const wire::JobSummaryT& job = *reply->job;
  if (scenario_.job.has_neighbors && job.state == wire::JobState::kInterrupted &&
      job.reason.find("inside different steps") != std::string::npos) {
    return "";  // A freeze has run out of time.
  }
  if (job.state == wire::JobState::kPaused && job.reason.starts_with("the cut could not close")) {
    FLOE_CHECK(!job.untruncated_files.empty(), "the status names no file of the paused job");
    ring.accept_missing_records();  // A freeze has run out of time.
    const wire::ControlJobRequestT resumption{.name = ring.get_options().name, .action = wire::JobAction::kResume};
    std::ignore = cluster_.run(operator_.call<wire::JobSummaryT>(resumption));
    return "the job is paused";
  }
  FLOE_CHECK(job.state == wire::JobState::kRunning || job.state == wire::JobState::kDone, "the job is {}: {}",
             EnumNameJobState(job.state), job.reason);
  if (job.state == wire::JobState::kDone) {
    ring.check_file(job);
  }
  return job.state == wire::JobState::kDone ? "" : fmt::format("the job is in step {}", job.step_index);
}

void Simulation::save_cut(wire::CutKind kind) {
  const TimePoint deadline = scheduler_.now() + kProgressTimeout;
  while (true) {
    const Result<wire::CutReplyT> reply = cluster_.run(operator_.save_cut({.kind = kind}));
    if (reply && reply->outcome == wire::CutOutcome::kCompleted) {
      return;
    }
    FLOE_CHECK(scheduler_.now() < deadline, "no cut completes: {}", reply ? reply->reason : reply.error().message);
    scheduler_.run_for(1s);
  }
}

// The last cut must survive a power cut that loses disks, and then hold exactly the memory of its instant.
void Simulation::check_final_state() {
  save_cut(draw_one_of(random_, {wire::CutKind::kFreeze, wire::CutKind::kCheckpoint}));
  faults_.cycle_power();
  recover();
  if (backups_) {
    backups_->finish();
  }
  clients_.reset();
  if (groups_) {
    groups_->stop_clients();
  }
  std::ranges::for_each(list_jobs(), &RingJob::finish);
  MemoryOracle& memory = cluster_.get_memory_oracle();
  recover_cluster(cluster_, operator_, [&] {
    std::string obstacle;
    for (RingJob* job : list_jobs()) {
      obstacle = obstacle.empty() ? describe_job(*job) : obstacle;
    }
    return obstacle;
  });
  mpi_job_.finish();
  recover_cluster(cluster_, operator_, [&] { return mpi_job_.describe_stall(); });
  if (groups_) {
    return groups_->load_all_words();
  }
  const NodeId node = draw_element(random_, list_active_nodes(cluster_.get_record()));
  const Connection reader = require_success(cluster_.run(cluster_.attach(node)), "attaching");
  const std::optional<Instant> start = memory.begin_read(reader.generation);
  for (uint64_t offset = 0; offset < region_.size; offset += wire::kMaxTransferSize) {
    const uint64_t address = region_.first_page * kPageSize + offset;
    const uint64_t size = std::min<uint64_t>(wire::kMaxTransferSize, region_.size - offset);
    const Buffer bytes = require_success(cluster_.run(cluster_.read_memory(reader, address, size)), "the final read");
    memory.check_read(address, bytes.span(), start);
  }
}

CutId Simulation::draw_cut() {
  std::vector<CutId> cuts = {kNoCut};
  for (const auto& cut : cluster_.get_record().cuts) {
    cuts.push_back(cut->id >= first_cut_ ? cut->id : kNoCut);
  }
  return draw_element(random_, cuts);
}

double Simulation::draw_deadline_seconds() {
  return draw_chance(random_, 0.2) ? 0.001 + 0.3 * draw_fraction(random_) : 0;
}

Duration Simulation::draw_delay() {
  return draw_duration(random_, draw_one_of<Duration>(random_, {2ms, 30ms, 300ms, 300ms, 2s}));
}

}  // namespace floe::sim
