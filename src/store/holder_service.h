#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "env/compute_pool.h"
#include "store/fragment_storage.h"
#include "store/layout.h"
#include "store/read_scheduler.h"
#include "store/stripe_scatter.h"
#include "store/write_window.h"

namespace floe::store {

/// Serves this node's FragmentStorage to writers and readers, and relays stripes.
///
/// A write is acknowledged only if its layout is not older than this node's once the fragment is in the index. So the
/// index at the adoption of a map contains every acknowledged fragment of older layouts, and a migration misses none.
class HolderService : public AsyncScope {
 public:
  /// `window` belongs to this node's writer.
  HolderService(wire::Messenger& messenger, HolderClient& client, ComputePool& compute, const Placement& placement,
                FragmentStorage& storage, const WriteWindow& window);

  /// Whether fragments of a flush are queued at this node's link or disk.
  bool is_flush_active() const { return !backlog_by_writer_.empty() || window_.get_in_flight_bytes() != 0; }
  bool has_recent_reads() const { return client_.get_clock().now() - last_read_time_ < 500ms; }

  void set_reads_paused(bool are_reads_paused) { are_reads_paused_ = are_reads_paused; }
  /// Fails with kBusy while reads are paused and fragments keep arriving. A flush that is stuck thus delays no read.
  Result<> check_read_admission() const;

 private:
  using ReadReply = wire::WithPayload<wire::ReadFragmentReplyT>;
  /// The reader, the fragment, the first block, the block count, and whether the read is in the background.
  using ReadKey = std::tuple<NodeId, FragmentKey, uint32_t, uint32_t, bool>;
  struct Read {
    TimePoint start_time;
    std::optional<Result<ReadReply>> result;
    /// Owned by the disk operation, since a waiter owns this object and would otherwise keep itself alive.
    std::weak_ptr<Condition> ended;
  };

  wire::HolderReplyT make_reply(NodeId writer, Duration disk_latency) const;
  /// The bytes of the fragments that have arrived, each decayed exponentially by its age.
  Result<> check_layout(const wire::Location& stripe, uint64_t layout_version) const;
  Future<wire::HolderReplyT> write_fragment(wire::WithPayload<wire::WriteFragmentRequestT> request);
  Future<wire::ScatterReportT> relay_stripe(ScatterRequest request);
  Future<wire::ScatterReportT> encode_and_scatter(ScatterRequest request);
  Result<> check_presence(const wire::ReadFragmentRequestT& request) const;
  /// Fails with kBusy if the read is slow but the disk does not hang. The read continues, and the repeated request
  /// takes it over. So a long queue causes no timeouts, whose retries would keep the disk busy with abandoned reads.
  Future<ReadReply> serve_read(NodeId reader, wire::ReadFragmentRequestT request);
  /// Keeps `read` for a repeated request, and forgets it if none arrives.
  Future<> defer_read(ReadKey key, std::shared_ptr<Read> read);
  Future<ReadReply> read_fragment(NodeId reader, wire::ReadFragmentRequestT request);

  HolderClient& client_;
  ComputePool& compute_;
  const Placement& placement_;
  FragmentStorage& storage_;
  const WriteWindow& window_;
  Generation generation_;
  ReadScheduler reads_;
  /// The number in the key is the value of `deferral_count_`, which distinguishes equal requests.
  std::map<std::pair<ReadKey, uint64_t>, std::shared_ptr<Read>> deferred_reads_;
  uint64_t deferral_count_ = 0;
  absl::btree_map<NodeId, uint64_t> backlog_by_writer_;
  uint64_t relayed_bytes_ = 0;
  DecayingSum received_bytes_;
  TimePoint last_write_time_;
  TimePoint last_read_time_;
  bool are_reads_paused_ = false;
};

}  // namespace floe::store
