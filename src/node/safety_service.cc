#include "node/safety_service.h"

#include <spdlog/spdlog.h>

#include "base/async_select.h"
#include "control/timing.h"

namespace floe {
namespace {

/// Long enough for the controllers that remain to elect a leader.
constexpr Duration kLeaderHaltTimeout = 5s;
/// How long a halt waits for a seal that no cut depends on. The leader's publication waits as long for a hung disk.
constexpr Duration kOptionalSealTimeout = kAnswerTimeout;

}  // namespace

SafetyService::SafetyService(wire::Router& router, wire::ClientDispatcher& clients, const NodeOptions& options,
                             Replica& replica, Bootstrap& bootstrap, Callback on_permit_change,
                             Function<Future<bool>()> poll_for_outage)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      handlers_(clients, kAnyGeneration),
      options_(options),
      replica_(replica),
      bootstrap_(bootstrap),
      on_permit_change_(std::move(on_permit_change)),
      poll_for_outage_(std::move(poll_for_outage)),
      contacts_(router, options, replica),
      start_time_(clock_.now()) {
  if (!options.ups_urls.empty()) {
    contacts_.run().detach();
  }
  messenger_.serve<wire::SafetyRequestT>(
      [this](NodeId /*sender*/, auto /*request*/) -> Future<wire::SafetyReplyT> { return assess(); });
  handlers_.serve<wire::SafetyRequestT>([this](ClientId /*client*/, auto request) { return answer_client(request); });
}

void SafetyService::handle_record_change() {
  const ClusterRecord& record = replica_.get_record();
  update_unsaved_groups();
  if (record.mode != mode_ || get_newest_base_cut(record) != base_cut_) {
    change_version_ = record.version;
    mode_ = record.mode;
    base_cut_ = get_newest_base_cut(record);
  }
  if (record.preparing_cut > preparing_cut_) {
    preparing_cut_ = record.preparing_cut;
    preparation_time_ = clock_.now();
  }
  changed_.notify_all();
}

// The record shows a write before it is admitted, so a group without unsaved state is saved up to the present.
void SafetyService::update_unsaved_groups() {
  const ClusterRecord& record = replica_.get_record();
  const std::map<std::string, UnsavedGroup> previous_groups = std::exchange(unsaved_groups_, {});
  for (const std::string& group : record.mode == wire::Mode::kRunning ? list_groups(record) : GroupScope()) {
    const GroupState state = get_group(record, group);
    if (!may_differ_from_base_cut(record, group)) {
      continue;
    }
    TimePoint saved_time = clock_.now();
    if (const auto previous = previous_groups.find(group);
        previous != previous_groups.end() && previous->second.rollback_version == state.rollback_version) {
      if (previous->second.base_cut == state.base_cut) {
        saved_time = previous->second.saved_time;
      } else if (state.base_cut == preparing_cut_) {
        saved_time = preparation_time_;
      }
    }
    unsaved_groups_[group] = {state.base_cut, state.rollback_version, saved_time};
  }
}

void SafetyService::handle_heartbeat(const wire::HeartbeatT& heartbeat) {
  if (const std::pair sequence(heartbeat.term, heartbeat.round); sequence > heartbeat_sequence_) {
    heartbeat_sequence_ = sequence;
    min_halt_cut_ = heartbeat.min_halt_cut;
    // A leader that was elected while the machines halt may have too few nodes left to publish anything.
    published_version_ = heartbeat.record_version != 0 ? heartbeat.record_version : published_version_;
    changed_.notify_all();
  }
}

Future<> SafetyService::wait_for_change() {
  const Duration remaining_time = kLeaderHaltTimeout - replica_.get_leader_silence();
  return when_any(changed_.wait(), sleep_for(clock_, remaining_time > 0s ? remaining_time : kLeaderHaltTimeout));
}

void SafetyService::set_halt_permit(bool has_halt_permit) {
  if (std::exchange(has_halt_permit_, has_halt_permit) != has_halt_permit) {
    spdlog::info(has_halt_permit ? "this machine may halt" : "the halt of this machine is cancelled");
    on_permit_change_();
    changed_.notify_all();
  }
  if (!has_halt_permit && !is_exiting_) {
    bootstrap_.resume_joining();
  }
}

Future<> SafetyService::begin_exit() {
  is_exiting_ = true;
  return stop_joining();
}

Future<> SafetyService::begin_rejoin() {
  while (has_halt_permit_) {
    co_await changed_.wait();
  }
  is_rejoining_ = true;
  co_return Ok{};
}

// A node that is safe because it is no member must not become one. A member does not wait for its request to join,
// whose reply may have been lost.
Future<> SafetyService::stop_joining() { return when_any(bootstrap_.stop_joining(), wait_for_membership()); }

Future<> SafetyService::wait_for_membership() {
  while (replica_.find_own_member() == nullptr || replica_.has_detached()) {
    co_await replica_.wait_for_change();
  }
  co_return Ok{};
}

void SafetyService::add_to_report(wire::PowerReportT& report) const {
  report.is_halting = has_halt_permit_;
  report.unsaved_seconds = 0;
  for (const auto& [name, group] : unsaved_groups_) {
    report.unsaved_seconds = std::max(report.unsaved_seconds, to_seconds(clock_.now() - group.saved_time));
  }
}

Future<> SafetyService::check_cluster_safe() {
  const bool has_outage = co_await poll_for_outage_();
  if (!has_outage) {
    co_return Ok{};
  }
  const wire::SafetyRequestT request;
  // A node that has left answers that it is safe, but may name later members.
  std::vector<NodeId> asked_nodes;
  for (std::vector<NodeId> nodes = contacts_.list_contacts(); !nodes.empty();
       nodes = subtract_nodes(contacts_.list_contacts(), asked_nodes)) {
    std::vector<Future<wire::SafetyReplyT>> calls;
    std::vector<Future<>> refreshes;
    for (const NodeId node : nodes) {
      asked_nodes.push_back(node);
      calls.push_back(messenger_.call<wire::SafetyReplyT>(node, request, kAnswerTimeout));
      refreshes.push_back(contacts_.refresh_contacts(node));
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      const Result<wire::SafetyReplyT> reply = co_await calls[index].as_result();
      if (reply && !reply->is_safe) {
        co_return make_error(ErrorCode::kConflict, "the halt of this machine may switch the UPS off, and {}",
                             reply->reason);
      }
      co_await refreshes[index].as_result();
    }
  }
  co_return Ok{};
}

// The upsmon primary switches the UPS off when it halts, and it need not be a member.
Future<wire::SafetyReplyT> SafetyService::answer_client(wire::SafetyRequestT request) {
  if (request.will_halt && !replica_.is_generation_member() && is_safe()) {
    const Result<> result = co_await check_cluster_safe().as_result();
    if (!result) {
      wire::SafetyReplyT reply{.reason = result.error().message};
      co_return std::move(reply);
    }
  }
  co_return co_await answer(request);
}

Future<> SafetyService::write_seal_before_halt() {
  const Result<> result = co_await with_timeout(clock_, replica_.write_seal(), kOptionalSealTimeout).as_result();
  // Until a freeze is published, this node's seal may be the only one.
  if (!result && replica_.is_generation_member() && mode_ == wire::Mode::kFrozen &&
      published_version_ < change_version_) {
    co_await replica_.write_seal();
  }
  co_return Ok{};
}

Future<wire::SafetyReplyT> SafetyService::answer(wire::SafetyRequestT request) {
  if (request.cancels_halt) {
    set_halt_permit(false);
  }
  if (is_safe()) {
    co_await write_seal_before_halt();
    if (request.will_halt) {
      co_await stop_joining();
    }
  }
  wire::SafetyReplyT reply = assess();
  reply.is_leader = replica_.get_leader() == options_.id && replica_.get_record().leader == options_.id;
  if (request.will_halt) {
    set_halt_permit(has_halt_permit_ || reply.is_safe);
  }
  co_return std::move(reply);
}

wire::SafetyReplyT SafetyService::assess() const {
  const ClusterRecord& record = replica_.get_record();
  const bool has_leader = std::min(replica_.get_leader_silence(), clock_.now() - start_time_) < kLeaderHaltTimeout;
  if (is_rejoining_) {
    return {.reason = "the node is about to rejoin"};
  }
  if (replica_.has_detached()) {
    return {.is_safe = true, .reason = "the node is detached"};
  }
  if (replica_.find_own_member() == nullptr && !has_leader) {
    return {.is_safe = true, .reason = "the node holds no memory, and no cluster is running"};
  }
  const std::vector<std::string> unsaved_groups = list_unsaved_groups(record);
  const std::string exception =
      unsaved_groups.empty() ? "" : fmt::format(", except for the last writes of {}", describe_groups(unsaved_groups));
  if (record.mode == wire::Mode::kFrozen) {
    // A thaw or a restore fails on a permit that it finds.
    if (record.base_cut < min_halt_cut_ && !has_halt_permit_) {
      return {.reason = fmt::format("freeze {} is being thawed or restored", record.base_cut)};
    }
    const bool is_sealed = !has_leader || has_halt_permit_ || published_version_ >= change_version_;
    return {.is_safe = is_sealed,
            .reason =
                fmt::format("freeze {} is {}{}", record.base_cut, is_sealed ? "complete" : "being sealed", exception)};
  }
  if (record.mode == wire::Mode::kRestoring) {
    return {.reason = "the cluster is starting"};
  }
  if (record.is_alarmed && !record.omitted_groups.empty()) {
    return {.reason = fmt::format("the freeze is partial: it has not saved {}", describe_groups(unsaved_groups))};
  }
  return {.reason = !has_leader         ? "the cluster is not frozen, and has no leader"
                    : record.is_alarmed ? "the freeze has not completed"
                                        : "the cluster is not frozen"};
}

}  // namespace floe
