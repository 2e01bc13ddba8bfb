#include "control/election.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr Duration kPreVoteTimeout = 400ms;
/// Controllers try in the order of their ids, this far apart.
constexpr Duration kCampaignSpacing = 150ms;

}  // namespace

Election::Election(wire::Router& router, Replica& replica, EnsembleHost& ensembles,
                   Function<void(StoredRecord)> on_elected)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      replica_(replica),
      ensembles_(ensembles),
      on_elected_(std::move(on_elected)) {
  messenger_.serve<wire::CampaignRequestT>([this](NodeId /*sender*/, auto /*request*/) { return campaign(); });
}

Future<> Election::run() {
  while (true) {
    if (!ensembles_.is_member_running()) {
      co_await with_timeout(clock_, replica_.wait_for_change(), kLeaderlessTimeout).as_result();
      continue;
    }
    const ClusterRecord& record = replica_.get_record();
    const auto rank = std::ranges::find(record.controllers, messenger_.get_self()) - record.controllers.begin();
    const Duration timeout = get_election_timeout(record.members.size()) + rank * kCampaignSpacing;
    if (replica_.get_leader_silence() < timeout) {
      co_await sleep_for(clock_, timeout - replica_.get_leader_silence());
      continue;
    }
    const bool has_support = co_await collect_pre_votes();
    if (has_support && replica_.get_leader_silence() >= timeout) {
      const Result<> result = co_await campaign().as_result();
      if (!result) {
        spdlog::info("campaign failed: {}", result.error().message);
      }
    }
    co_await sleep_for(clock_, timeout / 2);
  }
}

// A controller that was itself paused or cut off must not depose a leader that the others hear, even if its etcd member
// can still reach theirs.
Future<bool> Election::collect_pre_votes() {
  std::vector<Future<wire::ProbeReplyT>> calls;
  for (const NodeId node : replica_.get_record().controllers) {
    calls.push_back(messenger_.call<wire::ProbeReplyT>(node, wire::ProbeRequestT{}, kPreVoteTimeout));
  }
  size_t reply_count = 0;
  size_t witness_count = 0;
  for (Future<wire::ProbeReplyT>& call : calls) {
    const Result<wire::ProbeReplyT> reply = co_await call.as_result();
    reply_count += reply ? 1 : 0;
    witness_count += reply && reply->leader != NodeId::kNone ? 1 : 0;
  }
  co_return witness_count == 0 && 2 * reply_count > calls.size();
}

Future<> Election::campaign() {
  const uint64_t known_term = replica_.get_record().term;
  const uint64_t ensemble_id = replica_.get_record().ensemble_id;
  StoredRecord stored = co_await ensembles_.read_record(ensemble_id);
  replica_.adopt(stored.record);
  if (stored.record.term != known_term || stored.record.ensemble_id != ensemble_id) {
    co_return make_error(ErrorCode::kConflict, "node {} has taken over", stored.record.leader);
  }
  // A leader with no part in the generation could neither lead it nor be admitted to it.
  if (const wire::MemberT* member = find_member(stored.record, messenger_.get_self());
      member == nullptr || (is_dropped(*member) && stored.record.generation != kAnyGeneration)) {
    co_return make_error(ErrorCode::kConflict, "this node was left out of generation {}", stored.record.generation);
  }
  if (replica_.get_promised_term() > stored.record.term) {
    co_return make_error(ErrorCode::kConflict, "this node has promised a later term");
  }
  ++stored.record.term;
  stored.record.leader = messenger_.get_self();
  ++stored.record.version;
  stored.revision = co_await ensembles_.write_record(ensemble_id, stored.revision, stored.record);
  co_await ensembles_.replicate_to_majority(stored.record);
  count_probe<"control.election">();
  on_elected_(std::move(stored));
  co_return Ok{};
}

}  // namespace floe
