#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "store/congestion_window.h"
#include "store/decaying_sum.h"
#include "wire/router.h"
#include "wire/store.fbs.h"

namespace floe::store {

/// Calls holders, and records what this node knows of each.
///
/// A timeout cannot tell a silent holder from one with a long disk queue. So a holder that leaves a call unanswered for
/// a while is pinged on the control lane, and its calls fail early only if the ping is not answered either. It is then
/// suspected until it answers again. On a congested path the ping's timeout grows with the round trip, since a repeated
/// call would only lengthen the queue.
class HolderClient : public AsyncScope {
 public:
  struct Report {
    wire::HolderStatus status;
    TimePoint time;
  };

  /// The fragments that this node has sent to a holder, and that it has not acknowledged.
  struct OpenWrites {
    uint64_t byte_count = 0;
    Duration longest_wait{};
  };

  explicit HolderClient(wire::Router& router);

  NodeId get_self() const { return router_.get_self(); }
  Clock& get_clock() const { return clock_; }

  /// Their callers pass the transfers of whole fragments and stripes through these.
  CongestionWindow& get_upload_window() { return upload_window_; }
  CongestionWindow& get_download_window() { return download_window_; }
  /// The pages, after compression, of the stripes that this node has recently begun. Its holder status reports them.
  DecayingSum& get_submitted_pages() { return submitted_pages_; }
  /// See CongestionWindow::get_round_trip.
  Duration get_round_trip() const {
    return std::max(upload_window_.get_round_trip(), download_window_.get_round_trip());
  }

  /// Calls `holder` on `lane`; a request with a payload is answered on the control lane.
  /// Fails with kTimeout if it is silent, or after `timeout`.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call(NodeId holder, const Request& request, Generation generation, Duration timeout,
                     Lane lane = Lane::kBulk) {
    return decode_reply<Reply>(call_holder(holder, wire::encode(request), generation, timeout, lane));
  }

  /// A `call` that reads the disk of `holder`, and is repeated for as long as that fails with kBusy.
  template <typename Reply = Ok, typename Request>
  Future<Reply> request_read(NodeId holder, Request request, Duration timeout) {
    while (true) {
      Result<Reply> reply = co_await call<Reply>(holder, request, kAnyGeneration, timeout).as_result();
      if (!reply.has_error(ErrorCode::kBusy)) {
        co_return std::move(reply);
      }
      co_await sleep_for(clock_, 500ms);
    }
  }

  /// A `call` that waits for the upload window, counts as an open write until it completes, and records the status in
  /// its reply. Once the window admits it, `should_send` is called, and may withdraw it. A relay does not wait,
  /// since its stripe has passed the window of the writer.
  Future<wire::HolderReplyT> write_fragment(NodeId holder, wire::WithPayload<wire::WriteFragmentRequestT> request,
                                            Generation generation, Duration timeout, Function<bool()> should_send);
  OpenWrites get_open_writes(NodeId holder) const;

  /// Asking about a suspected holder also pings it, so that its recovery is noticed.
  bool is_suspected(NodeId holder);
  /// For how long a suspected holder has been so.
  Duration get_silence(NodeId holder) const;
  /// Lowers every `get_silence` to at most `max_silence`.
  void limit_silences(Duration max_silence);
  void suspect_holder(NodeId holder);
  /// Fails the open calls to `holder` with kTimeout.
  void cancel_calls(NodeId holder, const std::string& reason);
  /// See Store::set_departed_nodes. They also count as suspected.
  void set_departed_nodes(std::vector<NodeId> nodes);
  bool has_departed(NodeId holder) const { return std::ranges::binary_search(departed_nodes_, holder); }
  /// Whether `holder` departed less than `max_age` ago, and has not joined again.
  bool has_departed_within(NodeId holder, Duration max_age) const;

  /// See Store::permit_reads.
  std::shared_ptr<void> permit_reads(const std::vector<NodeId>& holders);
  bool has_read_permit(NodeId holder) const;

  std::optional<Report> find_report(NodeId holder) const;
  void record_status(NodeId holder, const wire::HolderStatus& status);
  /// Asks for the holder's status, unless that was done a moment ago. It does not fail.
  Future<> ping_holder(NodeId holder);
  /// Pings `holder` however recent its last ping was, unless that is still open.
  void refresh_status(NodeId holder);

 private:
  struct Peer {
    absl::btree_map<uint64_t, Promise<Packet>> calls;
    std::multiset<TimePoint> write_start_times;
    uint64_t open_write_bytes = 0;
    std::optional<Report> report;
    TimePoint last_reply_time;
    TimePoint next_ping_time;
    /// Of the last ping that was answered, however late, and when that was.
    Duration round_trip{};
    TimePoint round_trip_time;
    std::optional<TimePoint> suspicion_time;
    bool is_watched = false;
    /// A StandbyHolder answered the last ping. It is suspected, since it takes no writes, but is not silent.
    bool is_standby = false;
    std::weak_ptr<void> read_permit;
  };

  template <typename Reply>
  static Future<Reply> decode_reply(Future<Packet> reply) {
    const Packet packet = co_await std::move(reply);
    co_return wire::decode<Reply>(packet);
  }

  Future<Packet> call_holder(NodeId holder, Packet request, Generation generation, Duration timeout, Lane lane);
  Future<> watch_holder(NodeId holder);
  Future<> send_ping(NodeId holder);
  Duration get_ping_timeout(NodeId holder) const;
  /// Waits until the ping that began at `start` may have timed out, and fails if it has.
  Future<> check_ping_timeout(NodeId holder, TimePoint start);

  wire::Router& router_;
  Clock& clock_;
  CongestionWindow upload_window_;
  CongestionWindow download_window_;
  DecayingSum submitted_pages_{1s};
  /// Entries are never erased, so references to them stay valid.
  std::map<NodeId, Peer> peers_;
  std::vector<NodeId> departed_nodes_;
  std::map<NodeId, TimePoint> departure_time_by_node_;
  uint64_t call_count_ = 0;
};

}  // namespace floe::store
