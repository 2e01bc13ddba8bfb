#include "control/replica.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/disk_identity.h"
#include "control/lineage.h"
#include "control/record_validation.h"
#include "control/term.h"

namespace floe {
namespace {

constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFetchRetryDelay = 100ms;
constexpr Duration kSealRetryDelay = 1s;

}  // namespace

Replica::Replica(wire::Router& router, Random& random, Disk& disk, CreationToken& creation_token, SeedList& seeds,
                 const NodeOptions& options, Callback on_change)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      disk_(disk),
      creation_token_(creation_token),
      seeds_(seeds),
      options_(options),
      on_change_(std::move(on_change)),
      process_id_(random() | 1) {
  seal_.cluster_id = options.cluster_id;
  seal_.node = options.id;
  seal_.disk_id = random() | 1;
  seal_.record = std::make_unique<ClusterRecord>();
}

template <typename Request>
Future<> Replica::adopt_from_leader(NodeId sender, Request request) {
  if (request.record->leader != sender) {
    co_return make_error(ErrorCode::kInvalidArgument, "node {} sent a record whose leader is node {}", sender,
                         request.record->leader);
  }
  const uint64_t term = request.record->term;
  const uint64_t version = request.record->version;
  // A leader that is still creating the cluster must not destroy tokens, so only an unrelated lineage counts here.
  if (const wire::Lineage lineage = get_lineage(*request.record); are_unrelated(get_own_lineage(), lineage)) {
    co_return check_peer_lineage(lineage);
  }
  co_await record_leader_contact(sender, term);
  if (!adopt_update(std::move(*request.record), request.delta.get())) {
    count_probe<"control.record_delta_missed">();
    co_await wait_for_version(sender, term, version);
  }
  co_return Ok{};
}

Future<> Replica::open() {
  DiskIdentity identity = co_await load_disk_identity(*this, disk_, options_);
  marked_lineage_id_ = identity.lineage_id;
  had_fragments_at_start_ = identity.has_fragments;
  has_seal_read_failed_ = identity.is_seal_unreadable;
  if (marked_lineage_id_) {
    co_await creation_token_.destroy();
  }
  if (identity.seal) {
    seal_.disk_id = identity.seal->disk_id;
    seal_.promised_term = identity.seal->promised_term;
    seal_.published_version = identity.seal->published_version;
    if (ClusterRecord* record = identity.seal->record.get()) {
      has_sealed_creation_ = is_created(*record);
      add_implicit_ancestry(*record);
      adopt(std::move(*record));
    }
  }
  restart_when_seal_is_readable().detach();

  messenger_.serve<wire::FetchRecordRequestT>(
      [this](NodeId /*sender*/, auto request) -> Future<wire::FetchRecordReplyT> {
        return make_update<wire::FetchRecordReplyT>(request.known_version);
      });
  messenger_.serve<wire::PublishRequestT>(
      [this](NodeId sender, auto request) { return handle_publish(sender, std::move(request)); });
  messenger_.serve<wire::SyncRecordRequestT>(
      [this](NodeId sender, auto request) { return adopt_from_leader(sender, std::move(request)); });
  co_return Ok{};
}

const wire::MemberT* Replica::find_own_member() const {
  const wire::MemberT* member = find_member(get_record(), seal_.node);
  return member != nullptr &&
                 (member->process_id == process_id_ || is_rejoin_forbidden(*member, options_.detached_process_id))
             ? member
             : nullptr;
}

bool Replica::has_detached() const {
  const wire::MemberT* member = find_own_member();
  return member != nullptr && member->state == wire::MemberState::kDetached;
}

Future<> Replica::restart_when_seal_is_readable() {
  while (is_seal_unreadable()) {
    const Result<Buffer> bytes = co_await disk_.read_file(kSealFileName).as_result();
    if ((bytes || bytes.has_error(ErrorCode::kNotFound)) && is_seal_unreadable()) {
      restart_.set(Ok{});
    }
    co_await sleep_for(clock_, kSealRetryDelay);
  }
  co_return Ok{};
}

bool Replica::can_create_cluster() const {
  return creation_token_.is_present() && get_own_lineage().rank() <= wire::LineageRank::kProvisional &&
         !had_fragments_at_start_ && !is_seal_unreadable();
}

wire::Lineage Replica::get_own_lineage() const {
  return marked_lineage_id_ && !is_created(get_record())
             ? wire::Lineage(*marked_lineage_id_, wire::LineageRank::kMarker)
             : get_lineage(get_record());
}

wire::Lineage Replica::get_sealed_lineage() const {
  const wire::Lineage lineage = get_own_lineage();
  return has_sealed_creation_ || marked_lineage_id_
             ? lineage
             : wire::Lineage(lineage.id(), std::min(lineage.rank(), wire::LineageRank::kProvisional));
}

Result<> Replica::check_peer_lineage(const wire::Lineage& lineage) {
  if (lineage.rank() > wire::LineageRank::kProvisional) {
    if (const Result<> result = creation_token_.destroy(); !result) {
      restart_.set(result);
    }
  }
  const wire::Lineage own_lineage = get_own_lineage();
  if (!are_unrelated(own_lineage, lineage)) {
    return Ok{};
  }
  if (is_superseded_by(own_lineage, lineage) && !std::exchange(is_superseded_, true)) {
    count_probe<"control.lineage_superseded">();
    spdlog::error("stopping: the cluster was created twice, and lineage {:016x} supersedes this node's lineage {:016x}",
                  lineage.id(), own_lineage.id());
    write_superseded_marker(disk_, lineage.id()).then(guard([this](Result<> result) {
      restart_.set(std::move(result));
    }));
  }
  return make_error(ErrorCode::kConflict, "node {} is of lineage {:016x}, not {:016x}", seal_.node, own_lineage.id(),
                    lineage.id());
}

bool Replica::is_fork(uint64_t term, std::span<const wire::Ancestor> ancestry) const {
  return seal_.published_version != 0 && !is_of_later_formation(get_record().term, term) &&
         have_diverged(get_record().ancestry, ancestry, seal_.published_version);
}

bool Replica::is_refused_by(const wire::ProbeReplyT& reply) const {
  return reply.published_version != 0 && have_diverged(reply.ancestry, get_record().ancestry, reply.published_version);
}

Future<> Replica::abandon_failed_formation(NodeId node, wire::ProbeReplyT reply) {
  if (is_generation_member() || !is_refused_by(reply) ||
      (seal_.published_version != 0 && have_diverged(get_record().ancestry, reply.ancestry, seal_.published_version))) {
    co_return Ok{};
  }
  const uint64_t change_count = change_count_;
  const wire::FetchRecordRequestT request;
  auto update = co_await messenger_.call<wire::FetchRecordReplyT>(node, request, kFetchTimeout);
  co_await validate_record(*update.record);
  if (change_count == change_count_ && update.record->ancestry == reply.ancestry) {
    // The promise protects nothing, since the other branch has run in spite of it.
    seal_.promised_term = seal_.record->term = 0;
    adopt(std::move(*update.record));
  }
  co_return make_error(ErrorCode::kUnavailable, "replacing the record of a failed power-on with that of node {}", node);
}

void Replica::record_publication(uint64_t term, uint64_t version) {
  // A history whose restore has not committed has nothing that another could replace.
  if (term != get_record().term || get_record().mode == wire::Mode::kRestoring) {
    return;
  }
  seal_.published_version = std::max(seal_.published_version, std::min(version, get_record().version));
  // No record follows a freeze, so no other write would seal its publication.
  if (unpublished_cut_version_ != 0 && seal_.published_version >= unpublished_cut_version_) {
    unpublished_cut_version_ = 0;
    ++change_count_;
    write_seal().detach();
  }
}

Result<> Replica::adopt_update(ClusterRecord record, const wire::RecordDeltaT* delta) {
  if (is_fork(record.term, record.ancestry)) {
    return make_error(ErrorCode::kConflict, "node {} has cuts that the record of node {} lacks", seal_.node,
                      record.leader);
  }
  if (delta != nullptr && is_behind(record.term, record.version)) {
    Result<ClusterRecord> complete = apply_record_delta(get_record(), std::move(record), *delta);
    FLOE_RETURN_IF_ERROR(complete);
    record = *std::move(complete);
  }
  adopt(std::move(record));
  return Ok{};
}

Future<> Replica::handle_publish(NodeId sender, wire::PublishRequestT request) {
  const uint64_t published_version = request.is_published ? request.record->version : 0;
  co_await adopt_from_leader(sender, std::move(request));
  if (published_version != 0) {
    seeds_.record_publication(published_version);
    co_return co_await seeds_.write_file();
  }
  const SealVersion seal{get_record().lineage_id, get_record().term, get_record().version};
  // Until a restore or a join has admitted this process, the member file keeps its evidence of a later record.
  const bool is_admitted = find_own_member() != nullptr && get_record().mode != wire::Mode::kRestoring;
  co_await write_seal();
  if (is_admitted) {
    co_await with_timeout(clock_, seeds_.record_seal(seal), kMemberFileTimeout).as_result();
  }
  co_return Ok{};
}

void Replica::adopt(ClusterRecord record) {
  if (are_unrelated(get_own_lineage(), get_lineage(record)) || !is_behind(record.term, record.version)) {
    return;
  }
  if (const Result<> validity = validate_record(record); !validity) {
    spdlog::error("ignored a record: {}", validity.error().message);
    return;
  }
  // The seeds' addresses serve only until this process is admitted, and an address from a peer's handshake only until
  // that peer's process is. Either may be that of a second node with the same id.
  const wire::MemberT* own_member = find_member(record, seal_.node);
  const bool is_admitted = own_member != nullptr && own_member->process_id == process_id_;
  const bool was_admitted = find_own_member() != nullptr;
  for (const auto& member : record.members) {
    const wire::MemberT* known = find_member(get_record(), member->id);
    const bool is_new_process = known == nullptr || known->process_id != member->process_id;
    if (member->id != seal_.node && is_admitted && (!was_admitted || is_new_process) && is_participant(*member)) {
      network_.set_member_address(member->id, member->address);
    } else if (member->id != seal_.node && (known == nullptr || known->address != member->address)) {
      network_.set_address(member->id, member->address);
    }
  }
  if (!record.revocation_list.empty() && record.revocation_list != get_record().revocation_list) {
    if (const Result<> result = network_.set_revocation_list(record.revocation_list); !result) {
      spdlog::error("{}", result.error().message);
    }
  }
  seal_.promised_term = std::max(seal_.promised_term, record.term);
  if (list_last_cuts(record) != list_last_cuts(get_record())) {
    unpublished_cut_version_ = record.version;
  }
  history_.record_change(get_record(), record);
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
    const wire::Lineage lineage = get_lineage(get_record());
    co_await disk_.replace_file(kSealFileName, encode_seal(seal_));
    // In this order, a power cut leaves the node with its token or with a record.
    if (lineage.rank() >= wire::LineageRank::kRecord) {
      has_sealed_creation_ = true;
      co_await creation_token_.destroy();
      if (!marked_lineage_id_) {
        co_await write_lineage_marker(disk_, lineage.id());
        marked_lineage_id_ = lineage.id();
      }
    }
    sealed_change_count_ = written_count;
  }
  co_return Ok{};
}

Future<> Replica::wait_for_version(NodeId leader, uint64_t term, uint64_t version) {
  if (is_behind(term, version)) {
    const AsyncMutex::Lock lock = co_await fetch_mutex_.lock();
    if (is_behind(term, version)) {
      co_await fetch_record(leader);
    }
  }
  if (is_behind(term, version)) {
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
  wire::FetchRecordRequestT request{.known_version = get_record().version};
  while (true) {
    auto reply = co_await messenger_.call<wire::FetchRecordReplyT>(leader, request, kFetchTimeout);
    const Result<> adoption = adopt_update(std::move(*reply.record), reply.delta.get());
    if (adoption || std::exchange(request.known_version, 0) == 0) {
      co_return adoption;
    }
  }
}

Future<> Replica::promise_term(uint64_t term) {
  seal_.promised_term = std::max(seal_.promised_term, term);
  ++change_count_;
  return write_seal();
}

Future<> Replica::mark_disk_as_old(uint64_t term) {
  const SealVersion seal{get_record().lineage_id, term, get_record().version};
  co_await seeds_.record_seal(seal);
  if (seeds_.has_write_failed()) {
    co_return make_error(ErrorCode::kSystem, "node {} cannot write its member file", seal_.node);
  }
  co_return Ok{};
}

Result<> Replica::record_leader_contact(NodeId leader, uint64_t term) {
  if (term < seal_.promised_term) {
    return make_error(ErrorCode::kConflict, "node {} has promised term {}, not term {}", seal_.node,
                      seal_.promised_term, term);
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
