#pragma once

#include "coherence/pages/page_access.h"
#include "leader/cuts/freeze_state.h"
#include "leader/leader_context.h"
#include "leader/operation_scheduler.h"

namespace floe {

/// A stop point that is not a cut gives up after this long, since it stalls every writer.
inline constexpr Duration kMaxStopTime = 5s;

/// Whether the nodes write their dirty pages back before the stop point of a freeze.
enum class EarlyFlush : uint8_t { kOff, kExceptOnHosts, kWithWritesRunning, kWithWritesStopped };

/// Owns the directive that every node applies and the freeze state that it follows, and runs one stop point at a time.
class StopController : public AsyncScope {
 public:
  /// The right to stop the cluster, once it has its turn. Destroying it then resumes the cluster, unless it is frozen.
  using Permit = std::shared_ptr<OperationScheduler::Operation>;

  /// Nodes keep their previous directive until `activate`.
  explicit StopController(const LeaderContext& context);
  Future<> activate();
  bool is_active() const { return is_active_; }

  /// Returns what every node must be doing now.
  std::unique_ptr<wire::DirectiveT> get_directive() const;
  /// The same for a caller that broadcasts it now, so that a change is not also sent separately.
  std::unique_ptr<wire::DirectiveT> take_directive();

  Permit enqueue(OperationPriority priority) { return operations_.submit(priority); }
  /// Completes once `permit` has its turn and an unused epoch is committed.
  Future<> wait_for_turn(const Permit& permit) { return commit_unused_epoch(permit->wait_for_turn()); }
  /// Does both.
  Future<Permit> acquire(OperationPriority priority = OperationPriority::kRoutine);
  /// Begins that epoch, and completes once all of `nodes` are stopped at `level`. Call it once for each Permit.
  /// Nodes keep a capture of this epoch until the Permit is destroyed.
  /// With `keeps_write_access`, pages that are already writable stay so, and only faults wait.
  /// With `is_image`, the stop point becomes no cut, so the writes that nodes have had recorded stay valid.
  /// Unless `range` is empty, transfers of pages outside it may still be in flight. So may those of the groups
  /// outside `saved_groups`.
  Future<Epoch> stop(std::vector<NodeId> nodes, StopLevel level, Duration timeout, bool keeps_write_access = false,
                     PageRun range = {}, bool is_image = false, GroupScope saved_groups = {});
  /// When the last stop began.
  TimePoint get_stop_time() const { return stop_time_; }
  /// Ends the stop while keeping the Permit.
  void resume();
  /// A freeze has captured the nodes, and leaves them stopped until its Permit is destroyed.
  void record_freeze_capture() { freeze_epoch_ = epoch_; }
  /// The epoch of that stop, while it lasts.
  std::optional<Epoch> find_freeze_epoch() const {
    return freeze_epoch_ == capture_epoch_ ? freeze_epoch_ : std::nullopt;
  }

  /// Whether writes are stopped now, by a stop point or a freeze.
  bool are_writes_stopped() const { return get_level() >= StopLevel::kWritesStopped; }
  bool is_frozen() const { return keeps_writes_stopped(freeze_state_); }
  FreezeState get_freeze_state() const { return freeze_state_; }
  /// Completes after the next change of the directive or of the freeze state.
  Future<> wait_for_change() { return changed_.wait(); }

  // Each of these changes the directive and sends it.
  /// Aborts if `event` cannot occur in the current freeze state.
  void apply_freeze_event(FreezeEvent event);
  /// Replaces the hold of `groups`. That of all groups also replaces the others. If `names` is not empty, only these
  /// jobs
  /// are held.
  void set_holding_jobs(const GroupScope& groups, bool is_holding_jobs, std::vector<std::string> names = {});
  void set_early_flush(EarlyFlush early_flush);
  /// For the holder of the Permit. The pause ends with its turn.
  void set_reads_paused(bool are_reads_paused);
  void set_closed_nodes(std::vector<NodeId> nodes);
  void set_yielding_nodes(std::vector<NodeId> nodes);
  void set_suspected_nodes(std::vector<NodeId> nodes);
  /// Lets the nodes that a stop point left out have pages again, once they have answered a later heartbeat.
  void admit_returned_nodes();
  void set_departing_nodes(std::vector<NodeId> nodes);

  /// Completes once every reachable node has the current directive.
  Future<> send_directive();

 private:
  Future<> commit_unused_epoch(Future<> turn);
  void end_turn();
  StopLevel get_level() const;
  template <typename Value>
  void change(Value& field, Value value);

  const LeaderContext& context_;
  OperationScheduler operations_{[this] { end_turn(); }};
  Condition changed_;
  bool is_active_ = false;
  /// Starts from the clock, and so above that of any earlier controller of the same term.
  uint64_t sequence_ = context_.clock.now().time_since_epoch().count();
  uint64_t sent_sequence_ = 0;
  Epoch epoch_;
  Epoch cut_epoch_ = epoch_;
  bool is_saving_image_ = false;
  Epoch capture_epoch_ = 0;
  std::optional<Epoch> freeze_epoch_;
  StopLevel level_ = StopLevel::kRunning;
  FreezeState freeze_state_;
  std::map<GroupScope, std::vector<std::string>> holds_;
  GroupScope saved_groups_;
  EarlyFlush early_flush_ = EarlyFlush::kOff;
  bool keeps_write_access_ = false;
  bool are_reads_paused_ = false;
  TimePoint stop_time_;
  std::vector<NodeId> closed_nodes_;
  std::vector<NodeId> yielding_nodes_;
  std::vector<NodeId> suspected_nodes_;
  /// They do not know of the last cut, so the homes defer their requests as they do those of suspected nodes.
  std::vector<NodeId> omitted_nodes_;
  uint64_t omission_round_ = 0;
  std::vector<NodeId> departing_nodes_;
};

}  // namespace floe
