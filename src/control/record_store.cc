#include "control/record_store.h"

#include "control/timing.h"
#include "wire/fanout_relay.h"
#include "wire/proxy.fbs.h"

namespace floe {
namespace {

constexpr const char* kRecordKey = "floe/record";
/// Longer than an election in etcd, during which no member answers.
constexpr Duration kProxyReadDelay = 1s;

Future<wire::ProxyReadReplyT> make_read_reply(Future<VersionedValue> read) {
  const VersionedValue stored = co_await std::move(read);
  wire::ProxyReadReplyT reply;
  reply.value = wire::copy_to_vector(stored.value);
  reply.revision = stored.revision;
  co_return std::move(reply);
}

Future<wire::ProxyWriteReplyT> make_write_reply(Future<uint64_t> write) {
  const uint64_t revision = co_await std::move(write);
  co_return wire::ProxyWriteReplyT{.revision = revision};
}

}  // namespace

RecordStore::RecordStore(wire::Router& router, MetadataStore& metadata, const Replica& replica)
    : messenger_(router, kAnyGeneration), clock_(router.get_clock()), metadata_(metadata), replica_(replica) {
  messenger_.serve<wire::ProxyReadRequestT>([this](NodeId /*leader*/, const auto& request) {
    return make_read_reply(metadata_.get(request.ensemble_id, kRecordKey, kMetadataTimeout));
  });
  messenger_.serve<wire::ProxyWriteRequestT>(
      [this](NodeId /*leader*/, const auto& request) -> Future<wire::ProxyWriteReplyT> {
        if (request.value.size() > kMaxMetadataValueSize) {
          return make_error(ErrorCode::kInvalidArgument, "the record has {} bytes, and the limit is {}",
                            request.value.size(), kMaxMetadataValueSize);
        }
        return make_write_reply(metadata_.compare_and_swap(request.ensemble_id, kRecordKey, request.expected_revision,
                                                           wire::copy_to_buffer(request.value), kMetadataTimeout));
      });
}

void RecordStore::set_remote_ensemble(uint64_t ensemble_id, std::vector<NodeId> members) {
  remote_ensemble_ = ensemble_id;
  remote_members_ = std::move(members);
  proxy_ = remote_members_.empty() ? proxy_ : remote_members_.front();
}

bool RecordStore::may_use_proxy(uint64_t ensemble_id) const {
  const ClusterRecord& record = replica_.get_record();
  return is_remote_ensemble(ensemble_id) ||
         (record.leader == messenger_.get_self() && record.ensemble_id == ensemble_id &&
          metadata_.is_member_running(ensemble_id));
}

NodeId RecordStore::choose_member(uint64_t ensemble_id) const {
  return (proxy_ensemble_ == ensemble_id || is_remote_ensemble(ensemble_id)) && may_use_proxy(ensemble_id)
             ? proxy_
             : messenger_.get_self();
}

Future<VersionedValue> RecordStore::read_value(uint64_t ensemble_id, Duration timeout) {
  const auto reply = std::make_shared<Promise<VersionedValue>>();
  Future<VersionedValue> value = reply->get_future();
  const NodeId member = choose_member(ensemble_id);
  read_through(member, ensemble_id, timeout).then(guard([this, member, reply](Result<VersionedValue> result) {
    if (!result && member == proxy_) {
      clear_proxy();
      if (const auto next = std::ranges::upper_bound(remote_members_, member); !remote_members_.empty()) {
        proxy_ = next == remote_members_.end() ? remote_members_.front() : *next;
      }
    }
    reply->set(std::move(result));
  }));
  read_through_others(member, ensemble_id, timeout, reply).detach();
  return value;
}

Future<VersionedValue> RecordStore::read_through(NodeId member, uint64_t ensemble_id, Duration timeout) {
  if (member == messenger_.get_self()) {
    co_return co_await metadata_.get(ensemble_id, kRecordKey, timeout);
  }
  const wire::ProxyReadRequestT request{.ensemble_id = ensemble_id};
  const auto reply = co_await messenger_.call<wire::ProxyReadReplyT>(member, request, timeout);
  co_return VersionedValue{wire::copy_to_buffer(reply.value), reply.revision};
}

Future<> RecordStore::read_through_others(NodeId slow_member, uint64_t ensemble_id, Duration timeout,
                                          std::shared_ptr<Promise<VersionedValue>> reply) {
  co_await sleep_for(clock_, kProxyReadDelay);
  if (!reply->is_pending() || !may_use_proxy(ensemble_id)) {
    co_return Ok{};
  }
  const auto& members = is_remote_ensemble(ensemble_id) ? remote_members_ : replica_.get_record().controllers;
  for (const NodeId member : subtract_nodes(members, {slow_member})) {
    read_through(member, ensemble_id, timeout)
        .then(guard([this, member, ensemble_id, reply](Result<VersionedValue> result) {
          if (result && reply->is_pending()) {
            proxy_ = member;
            proxy_ensemble_ = ensemble_id;
            reply->set(std::move(result));
          }
        }));
  }
  co_return Ok{};
}

Future<uint64_t> RecordStore::compare_and_swap(uint64_t ensemble_id, uint64_t expected_revision, Buffer value) {
  const NodeId member = choose_member(ensemble_id);
  if (member == messenger_.get_self()) {
    co_return co_await metadata_.compare_and_swap(ensemble_id, kRecordKey, expected_revision, value, kMetadataTimeout);
  }
  wire::ProxyWriteRequestT request;
  request.ensemble_id = ensemble_id;
  request.expected_revision = expected_revision;
  request.value = wire::copy_to_vector(value);
  const auto reply = co_await messenger_.call<wire::ProxyWriteReplyT>(member, request, kMetadataTimeout);
  co_return reply.revision;
}

}  // namespace floe
