#include "control/replica.h"

#include <spdlog/spdlog.h>

#include "control/cut_format.h"
#include "control/record_validation.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFetchRetryDelay = 100ms;

}  // namespace

Replica::Replica(wire::Router& router, Random& random, Disk& disk, const NodeOptions& options, Callback on_change)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      disk_(disk),
      on_change_(std::move(on_change)),
      process_id_(random() | 1) {
  seal_.cluster_id = options.cluster_id;
  seal_.node = options.id;
  seal_.disk_id = random() | 1;
  seal_.record = std::make_unique<ClusterRecord>();
}

Future<> Replica::open() {
  const Result<Buffer> bytes = co_await disk_.read_file(kSealFileName).as_result();
  Result<wire::SealT> stored = bytes ? decode_seal(*bytes) : bytes.error();
  if (stored.has_error(ErrorCode::kInvalidArgument)) {
    co_return stored.error();
  }
  if (!stored) {
    spdlog::log(stored.has_error(ErrorCode::kNotFound) ? spdlog::level::info : spdlog::level::warn,
                "starting as with an empty disk: {}", stored.error().message);
  } else if (stored->cluster_id != seal_.cluster_id || stored->node != seal_.node) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the disk belongs to node {} of cluster {}, but this is node {} of cluster {}", stored->node,
                         stored->cluster_id, seal_.node, seal_.cluster_id);
  } else {
    seal_.disk_id = stored->disk_id;
    seal_.promised_term = stored->promised_term;
    if (stored->record) {
      adopt(std::move(*stored->record));
    }
  }

  messenger_.serve<wire::FetchRecordRequestT>(
      [this](NodeId /*sender*/, auto /*request*/) -> Future<ClusterRecord> { return get_record(); });
  messenger_.serve<wire::PublishRequestT>([this](NodeId sender, wire::PublishRequestT request) -> Future<> {
    FLOE_RETURN_IF_ERROR(add_omitted_members(request));
    FLOE_RETURN_IF_ERROR(adopt_from_leader(sender, std::move(*request.record)));
    return write_seal();
  });
  messenger_.serve<wire::SyncRecordRequestT>([this](NodeId sender, wire::SyncRecordRequestT request) -> Future<> {
    return adopt_from_leader(sender, std::move(*request.record));
  });
  co_return Ok{};
}

const wire::MemberT* Replica::find_own_member() const {
  const wire::MemberT* member = find_member(get_record(), seal_.node);
  return member != nullptr && member->process_id == process_id_ ? member : nullptr;
}

bool Replica::has_detached() const {
  const wire::MemberT* member = find_own_member();
  return member != nullptr && member->state == wire::MemberState::kDetached;
}

Result<> Replica::add_omitted_members(wire::PublishRequestT& request) const {
  if (request.members_version == 0) {
    return Ok{};
  }
  // A newer record of the term may have other members, but it is not replaced by that of the request.
  if (get_record().term != request.record->term || get_record().version < request.members_version) {
    return make_error(ErrorCode::kNotFound, "node {} lacks version {} of the cluster record", seal_.node,
                      request.members_version);
  }
  request.record->members = ClusterRecord(get_record()).members;
  return Ok{};
}

Result<> Replica::adopt_from_leader(NodeId sender, ClusterRecord record) {
  if (record.leader != sender) {
    return make_error(ErrorCode::kInvalidArgument, "node {} sent a record whose leader is node {}", sender,
                      record.leader);
  }
  FLOE_RETURN_IF_ERROR(record_leader_contact(sender, record.term));
  adopt(std::move(record));
  return Ok{};
}

void Replica::adopt(ClusterRecord record) {
  if (std::pair(record.term, record.version) <= std::pair(get_record().term, get_record().version)) {
    return;
  }
  if (const Result<> validity = validate_record(record); !validity) {
    spdlog::error("ignored a record: {}", validity.error().message);
    return;
  }
  for (const auto& member : record.members) {
    const wire::MemberT* known = find_member(get_record(), member->id);
    if (member->id != seal_.node && (known == nullptr || known->address != member->address)) {
      network_.set_address(member->id, member->address);
    }
  }
  if (!record.revocation_list.empty() && record.revocation_list != get_record().revocation_list) {
    if (const Result<> result = network_.set_revocation_list(record.revocation_list); !result) {
      spdlog::error("{}", result.error().message);
    }
  }
  seal_.promised_term = std::max(seal_.promised_term, record.term);
  *seal_.record = std::move(record);
  ++change_count_;
  write_seal().detach();
  on_change_();
  changed_.notify_all();
}

Future<> Replica::write_seal() {
  const uint64_t required_count = change_count_;
  const AsyncMutex::Lock lock = co_await seal_mutex_.lock();
  if (sealed_change_count_ < required_count) {
    const uint64_t written_count = change_count_;
    co_await disk_.replace_file(kSealFileName, encode_seal(seal_));
    sealed_change_count_ = written_count;
  }
  co_return Ok{};
}

Future<> Replica::wait_for_version(NodeId leader, uint64_t term, uint64_t version) {
  const auto is_behind = [&] { return std::pair(get_record().term, get_record().version) < std::pair(term, version); };
  if (is_behind()) {
    const AsyncMutex::Lock lock = co_await fetch_mutex_.lock();
    if (is_behind()) {
      co_await fetch_record(leader);
    }
  }
  if (is_behind()) {
    co_return make_error(ErrorCode::kUnavailable, "node {} lacks version {} of the cluster record", seal_.node,
                         version);
  }
  co_return Ok{};
}

Future<> Replica::refresh() {
  while (true) {
    if (leader_ != NodeId::kNone) {
      const Result<> result = co_await fetch_record(leader_).as_result();
      if (result) {
        co_return Ok{};
      }
    }
    co_await sleep_for(clock_, kFetchRetryDelay);
  }
}

Future<> Replica::fetch_record(NodeId leader) {
  const wire::FetchRecordRequestT request;
  ClusterRecord record = co_await messenger_.call<ClusterRecord>(leader, request, kFetchTimeout);
  adopt(std::move(record));
  co_return Ok{};
}

Future<> Replica::promise_term(uint64_t term) {
  seal_.promised_term = std::max(seal_.promised_term, term);
  ++change_count_;
  return write_seal();
}

Result<> Replica::record_leader_contact(NodeId leader, uint64_t term) {
  if (term < seal_.promised_term) {
    return make_error(ErrorCode::kConflict, "node {} obeys term {}, not term {}", seal_.node, seal_.promised_term,
                      term);
  }
  if (leader == leader_ && get_leader_silence() >= kLeaderlessTimeout) {
    record_return();
  }
  seal_.promised_term = term;
  leader_contact_time_ = clock_.now();
  if (std::exchange(leader_, leader) != leader) {
    changed_.notify_all();
  }
  return Ok{};
}

Duration Replica::get_leader_silence() const {
  return leader_ == NodeId::kNone ? kForever : clock_.now() - leader_contact_time_;
}

}  // namespace floe
