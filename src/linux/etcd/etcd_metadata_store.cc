#include "linux/etcd/etcd_metadata_store.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "linux/network/revocation_list.h"

namespace floe {
namespace {

constexpr size_t kMaxRequestCount = 256;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kCompactionInterval = 1s;
/// A read that was forwarded to a failed leader may get no answer. The timeout doubles, for large values.
constexpr Duration kFirstAttemptTimeout = 1s;

/// Serializes the exports of the revocation list, so that an older list never replaces a newer one.
std::mutex export_mutex;

/// With this prefix, a delayed write that reaches a later member on the same port changes nothing that is read.
std::string qualify_key(uint64_t ensemble_id, const std::string& key) { return fmt::format("{}/{}", ensemble_id, key); }

}  // namespace

/// The workers read it while they hold `export_mutex`, for which the event loop must not wait.
class EtcdMetadataStore::SharedRevocationList {
 public:
  explicit SharedRevocationList(const CredentialPaths& credentials) : list_(RevocationList::load(credentials)) {}

  Result<RevocationList> copy_list() {
    const std::scoped_lock lock(mutex_);
    return list_;
  }
  Result<> update_list(const std::string& text) {
    const std::scoped_lock lock(mutex_);
    FLOE_RETURN_IF_ERROR(list_);
    if (!text.empty()) {
      FLOE_RETURN_IF_ERROR(list_->update(text));
    }
    return Ok{};
  }
  Result<> export_list(const std::filesystem::path& path) {
    const Result<RevocationList> list = copy_list();
    return list ? list->export_file(path) : list.error();
  }

 private:
  std::mutex mutex_;
  Result<RevocationList> list_;
};

EtcdMetadataStore::EtcdMetadataStore(EventLoop& loop, NodeId self, std::filesystem::path directory,
                                     const CredentialPaths& credentials)
    : loop_(loop),
      self_(self),
      directory_(std::move(directory)),
      revocation_list_(std::make_shared<SharedRevocationList>(credentials)),
      slots_{Slot(loop), Slot(loop)} {
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    if (const Result<> removed = remove_directory(get_slot_directory(slot)); !removed) {
      spdlog::warn("{}", removed.error().message);
    }
  }
}

Future<> EtcdMetadataStore::start_member(Ensemble ensemble) {
  if (is_member_running(ensemble.id)) {
    return Ok{};
  }
  const std::filesystem::path directory = get_slot_directory(ensemble.slot);
  const CredentialPaths member_credentials = get_credential_paths(directory);
  auto command = make_etcd_command(ensemble, self_, EtcdMember::get_data_directory(directory), member_credentials);
  FLOE_RETURN_IF_ERROR(command);
  if (!started_ensemble_ids_.insert(ensemble.id).second) {
    const Result<size_t> slot = find_slot(ensemble.id);
    return make_error(ErrorCode::kUnavailable, "an etcd member cannot restart: {}", slot.error().message);
  }
  stop_member(ensemble.slot);
  Slot& slot = slots_[ensemble.slot];
  slot.ensemble_id = ensemble.id;
  slot.client = std::make_shared<EtcdClient>(command->client_endpoint, member_credentials);
  slot.member = std::make_unique<EtcdMember>(loop_, slot.workers, directory);
  auto write_credentials = [=, self = self_, list = revocation_list_,
                            host = command->client_endpoint.host]() -> Result<> {
    const Result<RevocationList> loaded = list->copy_list();
    if (!loaded) {  // A fault of this machine, which the other members can do without.
      return Error{ErrorCode::kSystem, loaded.error().message};
    }
    FLOE_RETURN_IF_ERROR(
        issue_member_credentials(ensemble.authority, loaded->get_authority_text(), self, host, directory));
    const std::scoped_lock lock(export_mutex);
    return list->export_list(member_credentials.revocation_list);
  };
  return slot.member->start(*std::move(command), std::move(write_credentials), wait_for_retirements(ensemble.slot));
}

// etcd reads the file at each handshake.
Result<> EtcdMetadataStore::reload_revocation_list(const std::string& text) {
  FLOE_RETURN_IF_ERROR(revocation_list_->update_list(text));
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    const std::filesystem::path path = get_credential_paths(get_slot_directory(slot)).revocation_list;
    const auto export_list = [path, list = revocation_list_]() -> Result<> {
      const std::scoped_lock lock(export_mutex);
      if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
        if (const Result<> result = list->export_list(path); !result) {
          spdlog::error("{}", result.error().message);
        }
      }
      return Ok{};
    };
    if (slots_[slot].member) {
      slots_[slot].workers.run<Ok>(export_list).detach();
    }
  }
  return Ok{};
}

void EtcdMetadataStore::stop_member(uint8_t slot) {
  if (slot < slots_.size() && slots_[slot].member) {
    retire_member(slot).detach();
  }
}

Future<> EtcdMetadataStore::retire_member(size_t slot) {
  auto& retiring_members = slots_[slot].retiring_members;
  const auto member = retiring_members.insert(retiring_members.end(), std::move(slots_[slot].member));
  if (const Result<> stopped = co_await (*member)->stop().as_result(); !stopped) {
    spdlog::warn("{}", stopped.error().message);
  }
  retiring_members.erase(member);
  slots_[slot].member_retired.notify_all();
  co_return Ok{};
}

Future<> EtcdMetadataStore::wait_for_retirements(size_t slot) {
  while (!slots_[slot].retiring_members.empty()) {
    co_await slots_[slot].member_retired.wait();
  }
  co_return Ok{};
}

Result<size_t> EtcdMetadataStore::find_slot(uint64_t ensemble_id) const {
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].member && slots_[slot].ensemble_id == ensemble_id) {
      if (const std::optional<Error>& failure = slots_[slot].member->get_failure()) {
        return Error{ErrorCode::kUnavailable, failure->message};
      }
      return slot;
    }
  }
  return make_error(ErrorCode::kUnavailable, "node {} runs no member of ensemble {}", self_, ensemble_id);
}

template <typename T>
Future<T> EtcdMetadataStore::send_request(uint64_t ensemble_id, TimePoint deadline,
                                          Function<Result<T>(EtcdClient&, Duration)> request) {
  const size_t slot_index = co_await find_slot(ensemble_id);
  Slot& slot = slots_[slot_index];
  if (slot.request_count >= kMaxRequestCount) {
    co_return make_error(ErrorCode::kUnavailable, "{} requests are already waiting for etcd", slot.request_count);
  }
  ++slot.request_count;
  Future<T> response =
      slot.workers.run<T>([client = slot.client, deadline, request = std::move(request)]() mutable -> Result<T> {
        const Duration timeout = deadline - std::chrono::steady_clock::now();
        if (timeout <= 0s) {
          return make_error(ErrorCode::kTimeout, "the request to etcd expired in the queue");
        }
        return request(*client, timeout);
      });
  Result<T> result = co_await response.as_result();
  --slot.request_count;
  if (const Result<size_t> current = find_slot(ensemble_id); !current) {
    // The answer may have come from the member's successor.
    co_return Error{ErrorCode::kDisconnected, current.error().message};
  }
  co_return std::move(result);
}

Future<VersionedValue> EtcdMetadataStore::read_with_retries(uint64_t ensemble_id, std::string key, bool includes_value,
                                                            TimePoint deadline) {
  const auto read = [key = qualify_key(ensemble_id, key), includes_value](EtcdClient& client, Duration timeout) {
    return client.get(key, includes_value, timeout);
  };
  Duration attempt_timeout = kFirstAttemptTimeout;
  while (true) {
    const TimePoint attempt_deadline = std::min(deadline, loop_.now() + attempt_timeout);
    Result<VersionedValue> result =
        co_await with_timeout(loop_, send_request<VersionedValue>(ensemble_id, attempt_deadline, read),
                              attempt_deadline - loop_.now())
            .as_result();
    if (result) {
      co_return std::move(result);
    }
    co_await find_slot(ensemble_id);
    if (loop_.now() + kRetryInterval >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "ensemble {} did not serve key {} in time: {}", ensemble_id, key,
                           result.error().message);
    }
    if (loop_.now() >= attempt_deadline) {
      attempt_timeout *= 2;
    }
    co_await sleep_for(loop_, kRetryInterval);
  }
}

Future<VersionedValue> EtcdMetadataStore::get(uint64_t ensemble_id, std::string key, Duration timeout) {
  return read_with_retries(ensemble_id, std::move(key), /*includes_value=*/true, loop_.now() + timeout);
}

Future<uint64_t> EtcdMetadataStore::compare_and_swap(uint64_t ensemble_id, std::string key, uint64_t expected_revision,
                                                     Buffer value, Duration timeout) {
  if (value.size() > kMaxMetadataValueSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "the value of key {} has {} bytes, and the limit is {}", key,
                         value.size(), kMaxMetadataValueSize);
  }
  // The write is sent only once, since a repetition could conflict with the original. A read can be repeated, so it
  // waits for a leader first.
  const TimePoint deadline = loop_.now() + timeout;
  co_await read_with_retries(ensemble_id, key, /*includes_value=*/false, deadline);
  const auto write = [key = qualify_key(ensemble_id, key), expected_revision, value](EtcdClient& client,
                                                                                     Duration remaining_time) {
    return client.compare_and_swap(key, expected_revision, value, remaining_time);
  };
  const uint64_t revision =
      co_await with_timeout(loop_, send_request<uint64_t>(ensemble_id, deadline, write), deadline - loop_.now());
  compact_history_if_due(ensemble_id, revision);
  co_return revision;
}

// etcd's own periodic compaction crashes a member whose start takes longer than the period. A compaction that fails is
// made up for by the next one.
void EtcdMetadataStore::compact_history_if_due(uint64_t ensemble_id, uint64_t revision) {
  if (loop_.now() >= next_compaction_time_) {
    next_compaction_time_ = loop_.now() + kCompactionInterval;
    send_request<Ok>(ensemble_id, next_compaction_time_, [revision](EtcdClient& client, Duration timeout) {
      return client.compact_history(revision, timeout);
    }).detach();
  }
}

}  // namespace floe
