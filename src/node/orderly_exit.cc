#include "node/orderly_exit.h"

#include <spdlog/spdlog.h>

#include "control/timing.h"

namespace floe {
namespace {

/// Whether the node holds nothing that a restore would not bring back, and no leader is left to confirm that.
bool can_exit_unasked(const Replica& replica) {
  const ClusterRecord& record = replica.get_record();
  return replica.find_own_member() == nullptr || replica.has_detached() || record.mode == wire::Mode::kRestoring ||
         (record.mode == wire::Mode::kFrozen &&
          replica.get_leader_silence() > get_election_timeout(record.members.size()));
}

}  // namespace

Future<> prepare_exit(const AsyncScope& scope, const NodeOptions& options, Clock& clock, Replica& replica,
                      LeaderClient& leader) {
  if (can_exit_unasked(replica)) {
    co_return Ok{};
  }
  spdlog::info("exiting once this node is detached or the cluster is frozen");
  const wire::PrepareExitRequestT request;
  Future<> permission = leader.call(request, kAnyGeneration, 2 * options.deadline);
  while (!permission.is_ready() && !can_exit_unasked(replica)) {
    co_await sleep_for(clock, kRetryDelay / 5);
  }
  const bool is_permitted = !can_exit_unasked(replica);
  if (is_permitted) {
    if (const Result<> result = permission.take_result(); !result) {
      co_return make_error(result.error().code, "exiting without a detach or a freeze: {}", result.error().message);
    }
  }
  co_await replica.write_seal();
  // Replies to other nodes and to clients may still be queued.
  co_await sleep_for(clock, kRetryDelay);
  if (is_permitted) {
    co_return Ok{};
  }
  // A restore may have ended meanwhile, and clients may have written since.
  co_return co_await prepare_exit(scope, options, clock, replica, leader);
}

}  // namespace floe
