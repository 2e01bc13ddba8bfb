#include "leader/cuts/stop_controller.h"

#include "control/timing.h"

namespace floe {
namespace {

/// From this epoch on, each turn but that of an alarm takes kPacedTurnDelay, so that the epochs last for decades.
constexpr Epoch kFirstPacedEpoch = Epoch{1} << 31;
constexpr Duration kPacedTurnDelay = 1s;

FreezeState get_inherited_state(const ClusterRecord& record) {
  if (record.mode == wire::Mode::kFrozen) {
    return FreezeState::kFrozen;
  }
  if (!record.is_alarmed) {
    return FreezeState::kRunning;
  }
  return record.preparing_cut != kNoCut && record.is_first_attempt ? FreezeState::kAlarmInherited
                                                                   : FreezeState::kUnresolved;
}

}  // namespace

StopController::StopController(const LeaderContext& context)
    : context_(context), epoch_(context.get_record().epoch), freeze_state_(get_inherited_state(context.get_record())) {}

Future<> StopController::activate() {
  is_active_ = true;
  return send_directive();
}

std::unique_ptr<wire::DirectiveT> StopController::get_directive() const {
  std::vector<NodeId> deferred_nodes;
  std::ranges::set_union(suspected_nodes_, omitted_nodes_, std::back_inserter(deferred_nodes));
  const bool is_freezing = freeze_state_ != FreezeState::kRunning;
  std::vector<std::string> held_jobs;
  std::vector<std::string> held_groups;
  if (const auto all = holds_.find({}); !is_freezing && (all == holds_.end() || !all->second.empty())) {
    for (const auto& [groups, names] : holds_) {
      std::ranges::copy(names.empty() ? groups : names, std::back_inserter(names.empty() ? held_groups : held_jobs));
    }
  }
  return std::make_unique<wire::DirectiveT>(wire::DirectiveT{
      .term = context_.get_record().term,
      .sequence = sequence_,
      .record_version = context_.broadcaster.get_published_version(),
      .epoch = epoch_,
      .stop_level = static_cast<uint8_t>(get_level()),
      .must_hold_jobs = !holds_.empty() || is_freezing,
      .must_flush_eagerly = early_flush_ != EarlyFlush::kOff,
      .capture_epoch = capture_epoch_,
      .closed_nodes = closed_nodes_,
      .cut_epoch = cut_epoch_,
      .suspected_nodes = std::move(deferred_nodes),
      .departing_nodes = departing_nodes_,
      .keeps_write_access = keeps_write_access_ && !is_frozen() && early_flush_ != EarlyFlush::kWithWritesStopped,
      .hold_scope = std::move(held_jobs),
      .yielding_nodes = yielding_nodes_,
      .must_pause_reads = are_reads_paused_,
      .is_freezing = is_freezing,
      .is_saving_image = is_saving_image_,
      .held_groups = std::move(held_groups),
      .saved_groups = saved_groups_,
      .do_hosts_defer_flush = early_flush_ == EarlyFlush::kExceptOnHosts});
}

std::unique_ptr<wire::DirectiveT> StopController::take_directive() {
  sent_sequence_ = sequence_;
  return get_directive();
}

Future<StopController::Permit> StopController::acquire(OperationPriority priority) {
  Permit permit = enqueue(priority);
  co_await wait_for_turn(permit);
  co_return std::move(permit);
}

Future<> StopController::commit_unused_epoch(Future<> turn) {
  co_await std::move(turn);
  const TimePoint end_time = context_.clock.now() + kPacedTurnDelay;
  while (epoch_ >= kFirstPacedEpoch && context_.clock.now() < end_time && !context_.monitor.is_alarmed()) {
    co_await sleep_for(context_.clock, kRetryDelay);
  }
  if (context_.get_record().epoch <= epoch_) {
    RecordWriter::Mutation begin_epoch = [](ClusterRecord& record) -> Result<> {
      ++record.epoch;
      return Ok{};
    };
    co_await context_.writer.update_unreplicated(std::move(begin_epoch));
  }
  co_return Ok{};
}

void StopController::end_turn() {
  change(capture_epoch_, Epoch{0});
  change(saved_groups_, {});
  set_reads_paused(false);
  resume();
}

Future<Epoch> StopController::stop(std::vector<NodeId> nodes, StopLevel level, Duration timeout,
                                   bool keeps_write_access, PageRun range, bool is_image, GroupScope saved_groups) {
  FLOE_CHECK(context_.get_record().epoch > epoch_, "epoch {} has had its stop point", epoch_);
  epoch_ = context_.get_record().epoch;
  capture_epoch_ = epoch_;
  omitted_nodes_.clear();
  std::ranges::set_difference(list_participants(context_.get_record()), nodes, std::back_inserter(omitted_nodes_));
  omission_round_ = context_.monitor.get_round();
  cut_epoch_ = level >= StopLevel::kWritesStopped && !keeps_write_access && !is_image ? epoch_ : cut_epoch_;
  is_saving_image_ = is_image;
  saved_groups_ = std::move(saved_groups);
  level_ = level;
  keeps_write_access_ = keeps_write_access;
  stop_time_ = context_.clock.now();
  ++sequence_;
  is_active_ = true;
  changed_.notify_all();

  const Epoch epoch = epoch_;
  wire::StopRequestT request;
  request.first_page = range.first;
  request.page_count = range.count;
  request.directive = take_directive();
  co_await context_.broadcaster.gather(std::move(nodes), request, timeout);
  co_return epoch;
}

void StopController::resume() { change(level_, StopLevel::kRunning); }

void StopController::apply_freeze_event(FreezeEvent event) {
  const std::optional<FreezeState> next_state = find_next_state(freeze_state_, event);
  FLOE_CHECK(next_state.has_value(), "freeze event {} cannot occur in state {}", static_cast<int>(event),
             static_cast<int>(freeze_state_));
  if (keeps_writes_stopped(*next_state) != is_frozen() ||
      (*next_state == FreezeState::kRunning) != (freeze_state_ == FreezeState::kRunning)) {
    change(freeze_state_, *next_state);
  } else if (std::exchange(freeze_state_, *next_state) != *next_state) {
    changed_.notify_all();
  }
}

void StopController::set_holding_jobs(const GroupScope& groups, bool is_holding_jobs, std::vector<std::string> names) {
  auto holds = holds_;
  std::erase_if(holds, [&](const auto& hold) { return groups.empty() || hold.first == groups; });
  if (is_holding_jobs) {
    holds[groups] = std::move(names);
  }
  change(holds_, std::move(holds));
}
void StopController::set_early_flush(EarlyFlush early_flush) { change(early_flush_, early_flush); }
void StopController::set_reads_paused(bool are_reads_paused) { change(are_reads_paused_, are_reads_paused); }

void StopController::admit_returned_nodes() {
  std::vector<NodeId> nodes = omitted_nodes_;
  std::erase_if(nodes, [this](NodeId node) { return context_.monitor.get_health(node).last_round > omission_round_; });
  change(omitted_nodes_, std::move(nodes));
}

void StopController::set_suspected_nodes(std::vector<NodeId> nodes) { change(suspected_nodes_, std::move(nodes)); }
void StopController::set_closed_nodes(std::vector<NodeId> nodes) { change(closed_nodes_, std::move(nodes)); }

void StopController::set_yielding_nodes(std::vector<NodeId> nodes) { change(yielding_nodes_, std::move(nodes)); }
void StopController::set_departing_nodes(std::vector<NodeId> nodes) { change(departing_nodes_, std::move(nodes)); }

Future<> StopController::send_directive() {
  wire::DirectiveRequestT request;
  request.directive = take_directive();
  std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::erase_if(nodes, [this](NodeId node) { return !context_.monitor.is_reachable(node); });
  // A node that misses it gets it with a heartbeat.
  co_await context_.broadcaster.gather(std::move(nodes), request, kAnswerTimeout).as_result();
  co_return Ok{};
}

StopLevel StopController::get_level() const {
  return is_frozen() || early_flush_ == EarlyFlush::kWithWritesStopped ? std::max(level_, StopLevel::kWritesStopped)
                                                                       : level_;
}

// Changes that are made together are sent together.
template <typename Value>
void StopController::change(Value& field, Value value) {
  if (field == value) {
    return;
  }
  field = std::move(value);
  ++sequence_;
  changed_.notify_all();
  post(guard([this] {
    if (is_active_ && sent_sequence_ < sequence_) {
      send_directive().detach();
    }
  }));
}

}  // namespace floe
