#include "jobs/job_recovery.h"

#include <set>

#include "base/probe.h"
#include "jobs/job_record.h"
#include "jobs/neighbor_graph.h"
#include "jobs/retry.h"
#include "jobs/task_placement.h"

namespace floe {
namespace {

std::vector<NodeId> list_host_nodes(const wire::JobRuntimeT& runtime) {
  std::vector<NodeId> nodes;
  std::ranges::transform(runtime.hosts, std::back_inserter(nodes), &wire::HostRecord::node);
  return nodes;
}

/// Returns the declarations in `states`, without neighbours that declared nothing. Those were done, which the replica
/// may not show.
std::vector<wire::NeighborPair> merge_neighbor_pairs(const std::vector<wire::TaskGroupStateT>& states) {
  std::vector<wire::NeighborPair> pairs;
  std::set<uint32_t> declaring_tasks;
  for (const wire::TaskGroupStateT& state : states) {
    for (const wire::NeighborPair& pair : state.neighbor_pairs) {
      pairs.push_back(pair);
      declaring_tasks.insert(pair.task());
    }
  }
  std::erase_if(pairs, [&](const wire::NeighborPair& pair) {
    return pair.task() == pair.neighbor() || !declaring_tasks.contains(pair.neighbor());
  });
  return pairs;
}

/// Puts a job whose tasks have been released into the round of `latest`, the state of its most advanced host.
void enter_round(wire::JobRecordT& record, wire::JobRuntimeT& runtime, const wire::TaskGroupStateT& latest) {
  runtime.is_stopped = runtime.is_yielded = runtime.needs_launch = runtime.needs_checkpoint = false;
  runtime.must_repeat_assignment = runtime.are_callbacks_running = record.is_moving = false;
  runtime.round = latest.last_release->round;
  runtime.stop_round = latest.step_round - 1;
  runtime.has_neighbors = latest.has_neighbors;
  const bool has_step_limit = runtime.has_neighbors || runtime.hosts.size() == 1;
  runtime.end_step_index = has_step_limit ? UINT64_MAX : 0;
  record.step_index = std::max(latest.last_release->step_index, has_step_limit ? record.step_index : 0);
  for (wire::TaskRecord& task : record.tasks) {
    if (task.progress() == wire::TaskProgress::kFinishedStep) {
      set_task_progress(task, wire::TaskProgress::kPending);
    }
  }
}

}  // namespace

JobReplicaStore::JobReplicaStore(wire::Router& router, JobCluster& cluster, const TaskHost& host, Generation generation)
    : messenger_(router, generation), clock_(router.get_clock()), cluster_(cluster), host_(host) {
  messenger_.serve<wire::ReplicateJobRequestT>(
      [this](NodeId home, auto request) -> Future<> { return update_replica(home, std::move(*request.job)); });
  messenger_.serve<wire::StageReplicaOutputRequestT>(
      [this](NodeId home, auto request) -> Future<wire::StageOutputReplyT> {
        return staged_outputs_.append_piece(home, request.job_id, std::move(request.output));
      });
  messenger_.receive<wire::DiscardJobReplicaT>([this](NodeId home, const auto& message) {
    const auto found = replica_by_name_.find(message.name);
    if (found != replica_by_name_.end() && found->second.runtime.replica_version <= message.version &&
        !cluster_.is_node_dropped(home)) {
      replica_by_name_.erase(found);
    }
  });
}

Result<> JobReplicaStore::update_replica(NodeId home, wire::AdoptJobRequestT job) {
  FLOE_RETURN_IF_ERROR(validate_record(*job.record));
  if (cluster_.is_node_dropped(home) || !cluster_.may_add_job()) {
    return make_error(ErrorCode::kUnavailable, "node {} takes no replica from node {} now", messenger_.get_self(),
                      home);
  }
  const std::unique_ptr<wire::StoredOutputT> output = std::move(job.record->output);
  JobReplica& replica = replica_by_name_[job.record->request->name];
  if (!output || job.runtime->replica_version <= replica.runtime.replica_version) {
    return make_error(ErrorCode::kConflict, "replica version {} is outdated or has no output",
                      job.runtime->replica_version);
  }
  if (replica.record.id != job.record->id) {
    replica.output = {};
  }
  staged_outputs_.prepend_staged_output(home, job.record->id, *output);
  replica.output.append_stored(*output);
  replica.record = std::move(*job.record);
  replica.runtime = std::move(*job.runtime);
  replica.epoch = cluster_.get_epoch();
  return Ok{};
}

void JobReplicaStore::discard_saved_replicas() {
  absl::erase_if(replica_by_name_, [this](const auto& entry) {
    return cluster_.is_epoch_saved(entry.second.epoch) &&
           std::ranges::count(list_host_nodes(entry.second.runtime), messenger_.get_self()) == 0;
  });
}

std::vector<wire::JobReplicaSummaryT> JobReplicaStore::list_replicas() const {
  std::vector<wire::JobReplicaSummaryT> summaries;
  for (const auto& [name, replica] : replica_by_name_) {
    if (cluster_.is_epoch_saved(replica.epoch) && !host_.has_group(replica.record.id)) {
      continue;  // Its DiscardJobReplica was lost with a home.
    }
    summaries.push_back(
        {.name = name, .version = replica.runtime.replica_version, .hosts = list_host_nodes(replica.runtime)});
  }
  return summaries;
}

std::vector<wire::JobSummaryT> JobReplicaStore::list_unsaved_jobs() const {
  std::vector<wire::JobSummaryT> jobs;
  for (const auto& [name, replica] : replica_by_name_) {
    if (replica.record.request && !cluster_.is_epoch_saved(replica.epoch)) {
      jobs.push_back(summarize_record(replica.record));
    }
  }
  return jobs;
}

Future<> JobReplicaStore::send_replicas_to_homes(std::vector<std::string> names) {
  std::vector<Future<>> recoveries;
  for (const std::string& name : names) {
    const auto found = replica_by_name_.find(name);
    if (found == replica_by_name_.end()) {
      co_return make_error(ErrorCode::kConflict, "node {} has no replica of job '{}'", messenger_.get_self(), name);
    }
    recoveries.push_back(send_replica_to_home(name, found->second));
  }
  co_await wait_for_all(std::move(recoveries));
  co_return Ok{};
}

Future<> JobReplicaStore::send_replica_to_home(std::string name, JobReplica replica) {
  const NodeId home = cluster_.get_job_home(name);
  Future<uint64_t> staging = stage_output_at_home(*this, messenger_, clock_, cluster_, home, replica.record.id,
                                                  [&replica] { return &replica.output; });
  const uint64_t offset = co_await std::move(staging);
  wire::RecoverJobRequestT request;
  request.job = std::make_unique<wire::AdoptJobRequestT>();
  request.job->record = std::make_unique<wire::JobRecordT>(replica.record);
  request.job->record->output =
      std::make_unique<wire::StoredOutputT>(replica.output.to_stored(OutputLog::kMaxSpoolSize, offset));
  request.job->runtime = std::make_unique<wire::JobRuntimeT>(replica.runtime);
  request.job->runtime->backup = messenger_.get_self();
  co_await call_until_served(*this, messenger_, clock_, home, std::move(request), Lane::kBulk);
  co_return Ok{};
}

Future<wire::AdoptJobRequestT> reconcile_with_hosts(const AsyncScope& scope, wire::Messenger& messenger, Clock& clock,
                                                    wire::AdoptJobRequestT job) {
  wire::JobRecordT& record = *job.record;
  wire::JobRuntimeT& runtime = *job.runtime;
  const std::vector<wire::HostRecord> possible_hosts = std::exchange(runtime.hosts, {});
  std::vector<Future<wire::TaskGroupStateT>> calls;
  calls.reserve(possible_hosts.size());
  for (const wire::HostRecord& host : possible_hosts) {
    calls.push_back(call_until_served<wire::TaskGroupStateT>(scope, messenger, clock, host.node(),
                                                             wire::GetTaskGroupStateRequestT{.job_id = record.id}));
  }
  std::vector<wire::TaskGroupStateT> states = co_await wait_for_all(std::move(calls));
  for (size_t index = 0; index < states.size(); ++index) {
    if (states[index].last_release) {
      runtime.hosts.push_back(possible_hosts[index]);
    }
    runtime.yield_sequence = std::max(runtime.yield_sequence, states[index].yield_sequence);
    runtime.limit_sequence = std::max(runtime.limit_sequence, states[index].limit_sequence);
  }
  std::erase_if(states, [](const wire::TaskGroupStateT& state) { return !state.last_release; });
  count_probe<"jobs.recovered_from_replica">();

  const auto get_round = [](const wire::TaskGroupStateT& state) { return state.last_release->round; };
  const auto latest = std::ranges::max_element(states, {}, get_round);
  if (states.empty() || runtime.next_state != wire::JobState::kRunning ||
      (runtime.is_stopped && get_round(*latest) <= runtime.round)) {
    co_return std::move(job);
  }
  wire::BarrierReleaseT& release = *latest->last_release;
  if (!runtime.is_stopped && release.round <= runtime.stop_round) {  // No host got the release that ended a stop.
    release = {.job_id = record.id, .round = runtime.stop_round + 1, .step_index = record.step_index};
    latest->step_round = release.round;
  }
  enter_round(record, runtime, *latest);
  // The home had stopped the job. The same stop is repeated, and waits for the callbacks.
  runtime.is_rebalance_requested |= std::ranges::any_of(states, &wire::TaskGroupStateT::is_in_cut_callback);
  Result<std::vector<wire::NeighborEdge>> edges = std::vector<wire::NeighborEdge>();
  if (release.has_neighbors && !std::ranges::all_of(states, &wire::TaskGroupStateT::has_neighbors)) {
    edges = build_neighbor_edges(merge_neighbor_pairs(states), record.tasks);
  }
  if (!edges) {
    record.reason = edges.error().message;
    runtime.next_state = wire::JobState::kFailed;
    co_return std::move(job);
  }

  const std::vector<NodeId> hosts = list_host_nodes(runtime);
  const wire::YieldRequestT withdrawal{
      .job_id = record.id, .round = runtime.round, .sequence = ++runtime.yield_sequence};
  for (const std::span<const NodeId> subtree : split_into_subtrees(hosts)) {
    release.neighbor_edges = select_neighbor_edges(*edges, subtree.front(), subtree.back());
    messenger.send(subtree.front(), release);
    for (const NodeId host : subtree) {
      messenger.send(host, withdrawal);
    }
  }
  co_return std::move(job);
}

}  // namespace floe
