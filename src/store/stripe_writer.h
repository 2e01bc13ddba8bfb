#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "store/flush_trace.h"
#include "store/holder_selector.h"
#include "store/link_prober.h"
#include "store/store.h"
#include "store/stripe_compressor.h"
#include "store/stripe_scatter.h"
#include "store/write_window.h"

namespace floe::store {

/// Makes stripes durable. Each attempt has its own stripe id and placement group; the fragments of a failed attempt are
/// garbage for the next sweep.
class StripeWriter : public AsyncScope {
 public:
  StripeWriter(HolderClient& client, const wire::Router& router, Random& random, ComputePool& compute,
               const Placement& placement, const FragmentStorage& storage, Generation generation);

  /// Call after each change of the placement. Returns the nodes that a flush writes to first.
  std::vector<NodeId> update_placement();
  void set_epoch(Epoch epoch);
  /// Whether only a sixth of the stripe ids of the epoch are left.
  bool needs_new_epoch() const { return epoch_ && sequence_ > get_max_sequence(*epoch_) / 6 * 5; }
  WriteWindow& get_window() { return window_; }

  void set_pending_page_count(uint64_t page_count);
  /// `observer` gets the stored blocks of each stripe of pages, once they are durable.
  void set_stripe_observer(Function<void(const wire::Location&, Buffer)> observer) {
    on_written_ = std::move(observer);
  }
  void set_compression_enabled(bool is_enabled) { is_compression_enabled_ = is_enabled; }
  /// Returns null if compression is disabled.
  StripeCompressor* find_compressor() { return is_compression_enabled_ ? &compressor_ : nullptr; }
  /// In stored bytes.
  uint64_t get_full_stripe_size() const;
  /// The pages that are expected to make a full stripe.
  uint32_t get_stripe_capacity() const;
  /// Stores `blocks` as they are. The stripe stays open until `close_stripe`. `raw_page_count` is the number of pages
  /// that they hold, if they are compressed.
  Future<wire::Location> write_blocks(Buffer blocks, uint64_t raw_page_count = 0);
  /// The same, but compresses `pages` first.
  Future<wire::Location> write_pages(Buffer pages);
  /// The two halves of `write_pages`, as PageStore describes them.
  Future<std::optional<Buffer>> compress_pages(Buffer pages, std::shared_ptr<ArenaAllocator> allocator);
  Future<wire::Location> write_compressed_pages(Buffer blocks, uint64_t page_count);
  void close_stripe(const wire::Location& stripe) { open_stripes_.erase(stripe.stripe()); }
  std::vector<wire::Location> get_open_stripes() const;

  double get_drain_rate() const;
  double get_shared_drain_rate() const;
  Future<> probe_drain_rate();
  Future<> refine_drain_rate(bool is_simultaneous);
  Future<> verify_drain_rate(double required_rate, bool is_retry);
  void set_checkpoint_active(bool is_active);

 private:
  Future<wire::Location> write_page_blocks(Buffer blocks, uint64_t raw_page_count = 0);
  /// Asks each holder of the own set for its status.
  Future<> ping_own_holders();
  /// Begins the trace if there is none.
  FlushTrace& get_trace();
  bool is_holder() const;
  double get_disk_rate() const;
  /// 0 until a probe has succeeded.
  double get_probed_link_rate() const;
  std::optional<wire::Location> open_stripe(uint32_t page_count);
  Future<WriteWindow::Completion> attempt_write(wire::Location stripe, Buffer pages, uint32_t attempt_index);
  double get_straggler_seconds(bool is_relayed) const;
  std::optional<NodeId> choose_relay(const ScatterRequest& request);
  Future<wire::ScatterReportT> relay_stripe(NodeId relay, StripePlacement target, ScatterRequest request);
  /// Waits until a stripe that `relay` got at `start` may be overdue, and fails if it is to be written again.
  Future<> check_relay_progress(NodeId relay, TimePoint start, Duration min_delay, std::weak_ptr<void> open_call);
  /// Lowers the path rate to that of a slow flush, once a probe has shown that the link is slow and did not just stall.
  Future<> adopt_slow_rate();
  void start_requested_probe();
  /// Gives the window the probe that it has requested, beside any stripes.
  Future<> probe_link_for_window();
  std::vector<NodeId> list_probe_peers(size_t max_count);
  /// The holders that a stripe can do without, if they straggle.
  size_t count_spare_holders() const;
  /// The bytes that cross this node's link for each byte that it stores without a relay.
  double get_link_amplification() const;

  HolderClient& client_;
  Clock& clock_;
  const wire::Router& router_;
  Random& random_;
  ComputePool& compute_;
  const Placement& placement_;
  const FragmentStorage& storage_;
  Generation generation_;
  HolderSelector selector_;
  WriteWindow window_;
  LinkProber prober_;
  StripeCompressor compressor_;
  std::optional<FlushTrace> trace_;
  Function<void(const wire::Location&, Buffer)> on_written_ = [](const wire::Location&, const Buffer&) {};
  bool is_compression_enabled_ = true;
  /// The best result of any probe, and that of the probe that all nodes ran at once.
  std::optional<double> probed_link_rate_;
  std::optional<double> shared_link_rate_;
  size_t lone_probe_count_ = 0;
  double sustained_link_rate_ = 0;  ///< The highest sample of a verification.
  /// Whether a bottleneck seems to be shared, so that only verifications and stripes may raise the path rate.
  bool is_path_shared_ = false;
  /// Whether the last stripe spent most of its time elsewhere than at the disks.
  bool has_waited_for_link_ = false;
  /// A decaying maximum over the completed stripes.
  Duration stripe_latency_{};
  /// Whether a relay's stripe was abandoned after the last completion. Until the next, this node's own link may be the
  /// cause, and a further rewrite would only load it more.
  bool has_abandoned_relay_ = false;
  bool is_confirming_slowdown_ = false;
  bool is_probing_for_window_ = false;
  bool is_checkpoint_active_ = false;
  /// The rate of the last probe that confirmed a slow flush, and until when that holds.
  double slow_link_rate_ = 0;
  TimePoint slowdown_end_time_;
  std::optional<Epoch> epoch_;
  uint32_t sequence_ = 0;
  absl::btree_map<StripeId, wire::Location> open_stripes_;
};

}  // namespace floe::store
