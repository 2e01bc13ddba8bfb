#pragma once

#include <future>

#include "jobs/steps/boundary_estimator.h"
#include "mpi/launch.h"
#include "mpi/output_filters.h"
#include "mpi/rank_process.h"
#include "mpi/save_signal.h"
#include "mpi/save_store.h"
#include "mpi/signal_verdict.h"
#include "wire/mpi.fbs.h"

namespace floe::mpi {

/// As in RunJobRequest.
struct AgentOptions {
  std::string launcher;
  uint64_t state_size = 0;
  int save_signal = 0;
  std::string save_check;
  bool replaces_processes = false;
  std::string program;
  std::vector<std::string> arguments;
};

/// The task of one MPI rank. Each of its steps lets the rank run until Floe asks for a yield, and ends with an attempt
/// to save. The rank continues when the next step begins, or for a checkpoint as soon as all have written their files.
///
/// The agents decide everything in *rounds*: reductions that each enters when its rank's state changes, or else
/// periodically. A round needs every node of the job, so the loss of a node never appears as the failure of a rank.
class Agent {
 public:
  Agent(floe_client* client, uint32_t rank, uint32_t rank_count, AgentOptions options)
      : client_(client), options_(std::move(options)), store_(client, options_.state_size, rank, rank_count) {}

  floe_step_result run_step(const floe_task& task);
  void handle_stop() { store_.discard_previous_save(); }
  const PipeNames& get_closed_pipes() const { return closed_pipes_; }

 private:
  /// The maximum of each field over the agents, after a round. A minimum is negated.
  struct Round {
    double is_stop_requested;
    double has_failed;
    double is_unpacking;
    double has_daemon_commands;
    double is_starting;
    /// The rank has neither exited nor called floe_complete_save.
    double is_running;
    double has_completed_save;
    /// The rank, mpirun or its daemon has not finished.
    double is_unfinished;
    /// The rank has exited, and has not finished.
    double has_exited_early;
    double has_exited;
    /// With a `save_signal`: the rank has not exited in time, or its launcher has failed during the save.
    double must_abandon_save;
    /// With a `save_signal` that has been sent: the time since the rank's directory last changed, if it has.
    double negated_min_idle_seconds;
    /// With a `save_signal` that has been sent, and no `save_check`.
    double has_entered_finalize;
    double has_unchanged_files;
    double max_call_count;
    double negated_min_call_count;
    double negated_min_step_index;
  };

  void prepare_launch(const AgentGroup& group, uint64_t job_step);
  /// A collective. The path depends on the job's id and the save's `directory_number`, so it is the same at each start.
  /// That number changes only if a copy of the job in another cluster has the path, and the save does not contain it.
  Result<> create_directory(const AgentGroup& group);
  /// The directory that has this host's copy of the shared files.
  std::filesystem::path get_shared_copy() const;
  /// Returns none if the listing fails.
  std::vector<RestartFile> list_rank_files() const;
  /// Whether the rank has written its restart files since it got the `save_signal`.
  bool has_written_files() const;
  /// Copies the restart directory of a finished rank to the working directory, if the rank has changed it. If that
  /// fails, it copies it to /var/tmp, and prints the path.
  Result<> keep_final_files(const AgentGroup& group) const;
  void release_rank(const Result<>& result);
  /// Updates this agent's state from its processes. Does not block.
  void poll_processes();
  /// Returns why mpirun does not run the rank any more, as for `record_failure`, or "".
  std::string find_launcher_failure();
  std::vector<SignalReceiver> list_signal_receivers() const;
  void handle_rank_exit(int status);
  void record_failure(std::string failure, bool is_own);
  bool has_completed_save() const;
  uint64_t get_call_count() const;
  Round describe_state(const floe_task& task);
  /// Returns once this agent's state differs from that of the last round, or the next round is due.
  Round wait_for_round(const floe_task& task, const Round& last_state, const Round& last_round);
  /// Returns false if there is nothing to save.
  bool request_save(const AgentGroup& group);
  /// Sends the `save_signal`, if this rank gets it. Unless `is_new_request`, it sends it only if the last may have been
  /// lost.
  void signal_rank(const AgentGroup& group, bool is_new_request);
  /// Whether ranks that were sent the `save_signal` have stopped writing, and are not expected to exit.
  static bool is_signal_save_stalled(const Round& round);
  SaveStore::Attempt describe_attempt();
  /// Tells the node which open files lack no data.
  void report_written_files(bool continues_ranks);
  Result<> store_save(const AgentGroup& group);
  floe_step_result end_step(const floe_task& task, wire::SaveOutcome outcome, const Result<>& result);
  [[noreturn]] void fail_job(const AgentGroup& group);
  void update_save_time(const Round& round);
  void send_report(wire::ReportRanksRequestT report);

  floe_client* client_;
  const AgentOptions options_;
  SaveStore store_;
  std::optional<Launch> launch_;
  RankProcess rank_;
  /// Valid until `poll_processes` has taken its result.
  std::future<Result<>> unpacking_;
  bool is_launched_ = false;
  std::vector<RestartFile> files_at_start_;

  /// What has failed first, as in "exited with status 1", and its order for `select_text`.
  std::string failure_;
  uint64_t failure_order_ = 0;
  /// Set once the rank has exited.
  std::optional<Verdict> verdict_;
  /// With a `save_signal`: the rank handles it. It is read again in each round in which it is false or a stop is
  /// requested.
  bool can_receive_signal_ = false;
  /// Since when a stop has been requested.
  std::optional<TimePoint> stop_time_;
  /// The processes that last got the `save_signal`, and when.
  std::vector<SignalReceiver> signaled_receivers_;
  TimePoint signal_time_;
  /// The rank's files when it first got the signal.
  std::vector<RestartFile> files_at_signal_;
  /// With a `save_signal` that has been sent: the rank's present files, and when they last changed.
  std::vector<RestartFile> polled_files_;
  std::optional<TimePoint> file_change_time_;
  /// With a `save_signal`: the time by which all ranks must exit, since one has.
  std::optional<TimePoint> exit_deadline_;

  /// As of the last request of a save by signal, or the last save by call.
  PipeNames closed_pipes_;

  /// Set while a save is requested.
  std::optional<TimePoint> request_time_;
  /// As in the last ReportRanksReply.
  bool may_rank_continue_ = false;
  /// What the rank learns at the next step. Absent if it has already continued.
  std::optional<Result<>> save_result_;

  BoundaryEstimator call_estimator_;
  uint64_t last_call_count_ = 0;
  TimePoint round_time_;
  double round_call_count_ = 0;
  /// The time that the slowest rank needs to reach the call of the fastest.
  Duration drift_time_{};
};

/// Kills the rank, mpirun and all other descendants of this process, and waits for its children.
void kill_descendants();

}  // namespace floe::mpi
