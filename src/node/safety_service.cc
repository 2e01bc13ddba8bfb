#include "node/safety_service.h"

namespace floe {
namespace {

/// Long enough for the controllers that remain to elect a leader.
constexpr Duration kLeaderHaltTimeout = 5s;

}  // namespace

SafetyService::SafetyService(Clock& clock, wire::ClientDispatcher& clients, const NodeOptions& options,
                             Replica& replica)
    : clock_(clock),
      handlers_(clients, kAnyGeneration),
      options_(options),
      replica_(replica),
      start_time_(clock.now()) {
  handlers_.serve<wire::SafetyRequestT>([this](ClientId /*client*/, auto request) { return answer(request); });
}

void SafetyService::handle_record_change() {
  const ClusterRecord& record = replica_.get_record();
  if (record.mode != mode_ || record.base_cut != base_cut_) {
    change_version_ = record.version;
    saved_time_ = record.mode == mode_ && record.base_cut == preparing_cut_ ? preparation_time_ : clock_.now();
    mode_ = record.mode;
    base_cut_ = record.base_cut;
  }
  if (record.preparing_cut > preparing_cut_) {
    preparing_cut_ = record.preparing_cut;
    preparation_time_ = clock_.now();
  }
}

void SafetyService::add_to_report(wire::PowerReportT& report) const {
  report.is_halting = is_halting_;
  report.unsaved_seconds = mode_ == wire::Mode::kRunning ? to_seconds(clock_.now() - saved_time_) : 0;
}

Future<wire::SafetyReplyT> SafetyService::answer(wire::SafetyRequestT request) {
  if (assess().is_safe) {
    co_await replica_.write_seal();
  }
  wire::SafetyReplyT reply = assess();
  reply.is_leader = replica_.get_leader() == options_.id && replica_.get_record().leader == options_.id;
  is_halting_ = is_halting_ || (reply.is_safe && request.will_halt);
  co_return std::move(reply);
}

wire::SafetyReplyT SafetyService::assess() const {
  const ClusterRecord& record = replica_.get_record();
  const bool has_leader = std::min(replica_.get_leader_silence(), clock_.now() - start_time_) < kLeaderHaltTimeout;
  if (replica_.has_detached()) {
    return {.is_safe = true, .reason = "the node is detached"};
  }
  if (replica_.find_own_member() == nullptr && !has_leader) {
    return {.is_safe = true, .reason = "the node holds no memory, and no cluster is running"};
  }
  if (record.mode == wire::Mode::kFrozen) {
    // A published version that this node lacks may be that of a thaw.
    const bool is_sealed =
        !has_leader || (published_version_ >= change_version_ && published_version_ <= record.version);
    return {.is_safe = is_sealed,
            .reason = fmt::format("freeze {} is {}", record.base_cut, is_sealed ? "complete" : "being sealed")};
  }
  if (record.mode == wire::Mode::kRestoring) {
    return {.reason = "the cluster is starting"};
  }
  return {.reason = !has_leader         ? "the cluster is not frozen, and has no leader"
                    : record.is_alarmed ? "the freeze has not completed"
                                        : "the cluster is not frozen"};
}

}  // namespace floe
