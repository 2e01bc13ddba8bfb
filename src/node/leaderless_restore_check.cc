#include "node/leaderless_restore_check.h"

#include "control/cut_format.h"
#include "control/lineage.h"
#include "control/record_validation.h"
#include "control/timing.h"
#include "leader/restore/restore_check.h"

namespace floe {
namespace {

/// Returns the nodes that have their memory of the generation of `record`, and so a store.
std::vector<NodeId> list_cut_readers(const ClusterRecord& record, const std::map<NodeId, wire::ProbeReplyT>& replies) {
  return list_members(record, [&](const wire::MemberT& member) {
    const auto reply = replies.find(member.id);
    return is_participant(member) && reply != replies.end() && reply->second.disk_id == member.disk_id &&
           reply->second.is_generation_member;
  });
}

}  // namespace

LeaderlessRestoreCheck::LeaderlessRestoreCheck(wire::Router& router, const NodeOptions& options, const Replica& replica,
                                               Function<Store*()> find_store)
    : router_(router),
      options_(options),
      replica_(replica),
      find_store_(std::move(find_store)),
      messenger_(router, kAnyGeneration) {
  messenger_.serve<wire::CheckCutRequestT>(
      [this](NodeId leader, auto request) { return check_for_leader(leader, std::move(request)); });
}

Future<> LeaderlessRestoreCheck::check_for_leader(NodeId leader, wire::CheckCutRequestT request) {
  const Replies replies = co_await probe_members(request.absent_nodes, leader);
  const ClusterRecord record = co_await fetch_newest_record(replies);
  co_return co_await check_cuts(record, request.cut, replies, leader);
}

Future<wire::RestoreReplyT> LeaderlessRestoreCheck::validate_restore(wire::RestoreRequestT request) {
  const Replies replies = co_await probe_members(request.absent_nodes, NodeId::kNone);
  const ClusterRecord record = co_await fetch_newest_record(replies);
  co_await check_restore_arguments(record, request, options_);

  // Otherwise there is no live space to lose.
  if (const std::vector<NodeId> readers = list_cut_readers(record, replies);
      record.mode != wire::Mode::kRestoring && (replica_.is_generation_member() || !readers.empty())) {
    std::vector<NodeId> silent_nodes = subtract_nodes(list_attached_nodes(record), request.absent_nodes);
    std::erase_if(silent_nodes, [&](NodeId node) { return replies.contains(node); });
    co_await check_silent_count(record, silent_nodes);
    Future<> check = replica_.is_generation_member()
                         ? check_cuts(record, request.cut, replies, NodeId::kNone)
                         : delegate_check(readers, {.cut = request.cut, .absent_nodes = request.absent_nodes});
    co_await std::move(check);
  }
  co_return make_dry_run_reply(record, request.cut);
}

Future<> LeaderlessRestoreCheck::delegate_check(std::vector<NodeId> readers, const wire::CheckCutRequestT& request) {
  readers.resize(1);
  return supervise_future(*this, messenger_.call(readers.front(), request, kForever), [this, readers, request] {
    return check_readers(readers, request.absent_nodes, NodeId::kNone);
  });
}

Future<LeaderlessRestoreCheck::Replies> LeaderlessRestoreCheck::probe_members(std::vector<NodeId> absent_nodes,
                                                                              NodeId leader) {
  const wire::ProbeRequestT probe;
  std::vector<NodeId> nodes = list_members(replica_.get_record(), [this](const wire::MemberT& member) {
    return member.state != wire::MemberState::kDetached || is_awaiting_rebuild(replica_.get_record(), member);
  });
  if (!replica_.is_generation_member()) {  // Its disk may be old or empty.
    std::ranges::transform(options_.seeds, std::back_inserter(nodes), &NodeAddress::id);
  }
  std::erase(absent_nodes, router_.get_self());
  std::map<NodeId, Future<wire::ProbeReplyT>> calls;
  for (const NodeId node : subtract_nodes(std::move(nodes), absent_nodes)) {
    if (!calls.contains(node)) {
      calls.emplace(node,
                    wire::Messenger(router_, kAnyGeneration).call<wire::ProbeReplyT>(node, probe, kAnswerTimeout));
    }
  }
  Replies replies;
  for (auto& call : calls) {
    const Result<wire::ProbeReplyT> reply = co_await call.second.as_result();
    if (reply && reply->leader != NodeId::kNone && reply->leader != leader) {
      co_return make_error(ErrorCode::kUnavailable, "node {} leads the cluster", reply->leader);
    }
    if (reply && !are_unrelated(replica_.get_sealed_lineage(), reply->lineage) &&
        !replica_.is_fork(reply->record_term, reply->ancestry)) {
      replies.emplace(call.first, *reply);
    }
  }
  co_return std::move(replies);
}

Future<ClusterRecord> LeaderlessRestoreCheck::fetch_newest_record(Replies replies) {
  const auto newest = std::ranges::max_element(
      replies, {}, [](const auto& entry) { return std::pair(entry.second.record_term, entry.second.record_version); });
  if (newest == replies.end()) {
    co_return make_error(ErrorCode::kUnavailable, "node {} has no cluster record", router_.get_self());
  }
  Future<wire::FetchRecordReplyT> call =
      wire::Messenger(router_, kAnyGeneration)
          .call<wire::FetchRecordReplyT>(newest->first, wire::FetchRecordRequestT(), kAnswerTimeout);
  const Result<wire::FetchRecordReplyT> reply = co_await call.as_result();
  if (!reply) {
    co_return Error{ErrorCode::kUnavailable, reply.error().message};
  }
  co_await validate_record(*reply->record);
  co_return *reply->record;
}

Future<> LeaderlessRestoreCheck::check_cuts(ClusterRecord record, CutId cut, Replies replies, NodeId leader) {
  const std::vector<wire::StoredCutT> parts = co_await select_parts_to_restore(record, cut);
  for (const wire::StoredCutT& part : parts) {
    co_await check_cut(record, part, replies, leader);
  }
  co_return Ok{};
}

Future<> LeaderlessRestoreCheck::check_cut(ClusterRecord record, wire::StoredCutT cut, Replies replies, NodeId leader) {
  const auto has_disk = [&](const wire::MemberT& member) {
    return replies.contains(member.id) && replies.at(member.id).disk_id == member.disk_id;
  };
  const std::vector<NodeId> intact_disks = list_members(record, has_disk);
  const std::vector<NodeId> readers = list_cut_readers(record, replies);
  const std::vector<NodeId> attached_nodes = list_attached_nodes(record);
  const std::vector<NodeId> lost_disks = subtract_nodes(attached_nodes, intact_disks);
  co_await request_fragment_service(router_, record, subtract_nodes(intact_disks, readers));
  const std::vector<NodeId> other_nodes =
      list_members(record, [&](const wire::MemberT& member) { return !contains_node(intact_disks, member.id); });
  Future<bool> reading =
      supervise_future(*this, read_cut(cut, readers, other_nodes, subtract_nodes(intact_disks, attached_nodes)),
                       [this, readers, other_nodes, leader] { return check_readers(readers, other_nodes, leader); });
  const Result<bool> is_readable = co_await reading.as_result();
  if (!is_readable) {
    co_return Error{ErrorCode::kUnavailable, is_readable.error().message};
  }
  if (!*is_readable) {
    const wire::VerifyReplyT verdict{.problems = {"the other disks have too few intact fragments"}};
    co_return make_error(ErrorCode::kDataLoss, "cut {} cannot be restored: {}", cut.id,
                         describe_unreadable_cut(verdict, lost_disks));
  }
  co_return Ok{};
}

Future<> LeaderlessRestoreCheck::check_readers(std::vector<NodeId> readers, std::vector<NodeId> other_nodes,
                                               NodeId leader) {
  co_await sleep_for(router_.get_clock(), kAnswerTimeout);
  const Replies replies = co_await probe_members(std::move(other_nodes), leader);
  for (const NodeId node : readers) {
    if (!replies.contains(node) || !replies.at(node).is_generation_member) {
      co_return make_error(ErrorCode::kUnavailable, "node {} failed while it checked the cut", node);
    }
  }
  co_return Ok{};
}

Future<bool> LeaderlessRestoreCheck::read_cut(wire::StoredCutT cut, std::vector<NodeId> readers,
                                              std::vector<NodeId> unreadable_disks,
                                              std::vector<NodeId> former_holders) {
  const auto get_store = [&]() -> Result<Store*> {
    if (find_store_() == nullptr || readers.empty()) {
      return make_error(ErrorCode::kUnavailable, "node {} has left its generation", router_.get_self());
    }
    return find_store_();
  };
  co_await get_store();
  const std::shared_ptr<void> read_permit = find_store_()->permit_reads(former_holders);
  find_store_()->retry_silent_holders();
  for (const wire::Location& stripe : cut.root->stripes) {
    Store* const store = co_await get_store();
    const StripeHealth health = co_await store->verify_stripe(stripe, unreadable_disks);
    if (health.redundancy < 0) {
      co_return false;
    }
  }
  Store* const store = co_await get_store();
  const wire::CutRootT root = co_await read_cut_root(*store, *cut.root);
  std::map<NodeId, wire::VerifyManifestsRequestT> requests;
  assign_manifests(root, readers, requests);
  std::vector<Future<wire::VerifyManifestsReplyT>> calls;
  for (auto& [node, request] : requests) {
    request.absent_nodes = unreadable_disks;
    request.former_holders = former_holders;
    calls.push_back(wire::Messenger(router_, replica_.get_record().generation)
                        .call<wire::VerifyManifestsReplyT>(node, request, kForever));
  }
  const std::vector<wire::VerifyManifestsReplyT> verdicts = co_await wait_for_all(std::move(calls));
  co_return std::ranges::all_of(verdicts, [](const auto& verdict) { return verdict.redundancy >= 0; });
}

}  // namespace floe
