#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "env/disk.h"
#include "store/disk_rate_meter.h"
#include "store/monitored_disk.h"
#include "store/segment_file.h"

namespace floe {

/// This node's disk as a holder of fragments. It lives as long as the node process, across generations.
///
/// It is a log: fragments are appended to segment files in batches, with one sync for each batch and one batch at the
/// disk at a time. A fragment is in the index only once it is synced. Space returns when a segment file is deleted,
/// after its remaining fragments have been appended again. Deletion is not recorded, so a deleted fragment may
/// reappear after a restart; it is still correct, and the next sweep deletes it.
class FragmentStorage : public AsyncScope {
 public:
  struct Entry {
    wire::StoredFragmentT stored;
    store::SegmentNumber segment = 0;
    /// The version of the layout under which the fragment was written. 0 after a restart.
    uint64_t layout_version = 0;
    /// Of the batch header that lists the fragment.
    uint64_t header_offset = 0;
  };
  using DamagedFragments = absl::btree_map<store::FragmentKey, wire::FragmentId>;
  enum class Source : uint8_t { kNewStripe, kMigration };
  using Index = absl::btree_map<store::FragmentKey, Entry>;

  /// `size_limit` is the quota for the store's files; 0 leaves only the file system's limit.
  FragmentStorage(Clock& clock, Disk& disk, uint64_t size_limit);

  /// Loads the index of the stored fragments and measures the disk's rate. Call once, before anything else.
  Future<> open();
  /// Deletes every fragment.
  Future<> erase_all();

  /// Other users of the disk go through it too, so that their errors count.
  store::MonitoredDisk& get_disk() { return monitored_disk_; }
  /// The size of the fragments in the index.
  uint64_t sum_live_bytes() const;

  /// The highest epoch of any stored stripe, so that a restore can avoid reusing a stripe id.
  Epoch get_highest_epoch() const { return highest_epoch_; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  /// The bytes that fragments may occupy in all: the quota, or less if the file system is nearly full. It excludes a
  /// reserve for compaction of 1/16 of a small disk, and at most 576 MiB.
  uint64_t get_capacity_bytes() const { return subtract_compaction_reserve(get_size_bytes()); }
  /// The same with that reserve. Both exclude what a power-on needs, which only the flush of a cut may take.
  uint64_t get_size_bytes() const { return get_total_bytes(disk_.get_power_on_reserve_bytes(sharing_count_)); }
  /// The number of holders, this one included, that divide the file system's free space equally.
  uint32_t get_sharing_count() const { return sharing_count_; }
  void set_sharing_count(uint32_t count);
  /// Bytes per second of synced writes. It falls at once when the disk slows.
  double get_write_rate() const { return rate_meter_.get_rate(); }
  bool is_write_rate_confirmed() const { return rate_meter_.is_rate_confirmed(); }
  /// Withholds `fraction` of the space that is free now from `append_fragment`, in place of any earlier reservation.
  void reserve_free_space(double fraction);
  /// Withholds `flush_bytes` from migrations, or `credit_bytes` as far as they are below kMaxFillFraction.
  void reserve_from_migrations(uint64_t flush_bytes, uint64_t credit_bytes);
  /// While it is set, new stripes may use the reserved space. Migrations never may.
  void set_reservation_open(bool is_open) { is_reservation_open_ = is_open; }

  /// Whether the last fragment of a migration was refused for lack of space, and recently.
  bool is_migration_blocked() const { return clock_.now() < migration_blocked_until_; }

  /// The fragments that this process has found missing or corrupt, in any generation, and that are not repaired.
  DamagedFragments& get_damaged_fragments() { return damaged_fragments_; }
  /// Adds `id` to those. Returns false if there are too many.
  bool add_damaged_fragment(const wire::FragmentId& id);

  // The rest is for the Store.

  Duration get_batch_duration() const { return from_seconds(rate_meter_.get_efficient_batch_seconds()); }
  /// The bytes that are accepted but not yet synced.
  uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  uint64_t get_free_bytes(Source source = Source::kNewStripe) const;
  /// Whether `delete_fragments` is running, and has recently begun or freed a segment.
  bool is_reclaiming() const;
  /// Any suspension invalidates its iterators.
  const Index& get_index() const { return index_; }

  /// Completes once the whole fragment `id` is synced; it replaces an earlier copy. Fails with kNoSpace if the disk is
  /// full, and with kUnavailable if the backlog is or the disk hangs.
  Future<> append_fragment(const wire::FragmentId& id, store::Blocks blocks, uint64_t layout_version,
                           Source source = Source::kNewStripe);
  /// Does not verify the blocks. Fails with kNotFound if the index lacks `id`, kDataLoss if the disk fails, and
  /// kUnavailable if the process lacks a resource.
  Future<store::Blocks> read_blocks(wire::FragmentId id, store::BlockRange range);
  /// Reads the fragment and checks it against its checksums, and checks that the next process would find it.
  Future<> verify_fragment(wire::FragmentId id);
  /// Removes the fragments that `is_garbage` selects from the index at once, and completes when the space is reclaimed.
  /// It completes sooner if the disk hangs, and fails if a segment cannot be removed.
  Future<> delete_fragments(Function<bool(const store::FragmentKey&)> is_garbage);
  /// While it is set, compaction pauses until no fragment has arrived for some time. That cannot block a flush that
  /// needs the space, since a refused fragment does not count.
  void set_flush_urgent(bool is_urgent) { is_flush_urgent_ = is_urgent; }
  bool is_flush_urgent() const { return is_flush_urgent_; }
  /// Records a read for which a task may wait. While those continue and half of the disk is free, compaction pauses,
  /// until a minute after its start: the sweep that follows a restore would take a third of the disk from the reload.
  void record_foreground_read() { foreground_read_end_time_ = clock_.now() + kForegroundReadGap; }
  /// While it is set, `delete_fragments` rewrites segments even for little garbage.
  void set_short_of_space(bool is_short) { is_short_of_space_ = is_short; }

 private:
  static constexpr Duration kForegroundReadGap = 500ms;

  struct Segment {
    /// Of the segment file and its index file.
    uint64_t file_bytes = 0;
    /// Of all the fragments that were written to it, and of those that the index still names.
    uint64_t fragment_bytes = 0;
    uint64_t live_bytes = 0;
    /// It could not be listed completely, so it is kept for the next start.
    bool has_read_error = false;
  };
  struct Append {
    wire::FragmentId id;
    store::Blocks blocks;
    uint64_t layout_version = 0;
    Promise<> completion;
  };

  /// `withheld_bytes` of the file system's free space do not count.
  uint64_t get_total_bytes(uint64_t withheld_bytes = 0) const;
  uint64_t subtract_compaction_reserve(uint64_t total_bytes) const;
  void update_max_batch_size();
  uint64_t get_segment_size_limit(uint64_t total_bytes) const;
  void add_file_bytes(store::SegmentNumber segment, uint64_t byte_count);
  void add_entry(Entry entry);
  Future<> recover_segment(store::SegmentNumber segment, uint64_t size, uint64_t index_size);

  Future<> enqueue_append(const wire::FragmentId& id, store::Blocks blocks, uint64_t layout_version);
  bool is_append_pending(const wire::FragmentId& id) const;
  Result<> check_not_hung() const;
  /// Fails every pending append and deletion.
  void handle_hang();
  Future<> write_queued_batches();
  Future<> write_batch();
  Future<> write_in_pieces(std::string name, uint64_t offset, std::vector<Buffer> parts);
  Future<> close_segment();
  Future<> write_index(store::SegmentNumber segment, store::StoredFragments fragments);

  bool is_reclaimable(const Segment& segment) const;
  Future<> wait_for_reclamation();
  Future<> run_reclamation();
  Future<> reclaim_segments();
  bool must_pause_compaction() const;
  Future<> relocate_fragments(store::SegmentNumber segment);
  Future<> remove_segment(store::SegmentNumber segment);

  Clock& clock_;
  /// Only for its free space.
  Disk& disk_;
  store::MonitoredDisk monitored_disk_{clock_, disk_, [this] { handle_hang(); }};
  uint64_t size_limit_;
  store::DiskRateMeter rate_meter_;

  Index index_;
  DamagedFragments damaged_fragments_;
  absl::btree_map<store::SegmentNumber, Segment> segments_;
  uint64_t max_batch_size_ = 0;
  /// Of those above kMaxBatchSize, which exceed the limit once other files have filled the file system.
  uint64_t largest_segment_size_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t migration_reserved_bytes_ = 0;
  uint32_t sharing_count_ = 1;
  TimePoint migration_blocked_until_;
  /// Until then the disk counts as full: it has refused a batch despite free blocks, for lack of inodes or of quota.
  TimePoint unreported_shortage_end_time_;
  bool is_reservation_open_ = false;
  bool is_short_of_space_ = false;
  Epoch highest_epoch_ = 0;

  /// The segment that takes the next batch. Its file exists once it is in `segments_`.
  store::SegmentNumber open_segment_ = 1;
  /// Every fragment that was appended to `open_segment_`, deleted or not.
  store::StoredFragments open_fragments_;
  std::deque<Append> queue_;
  /// The appends that are at the disk.
  std::vector<Append> batch_;
  uint64_t backlog_bytes_ = 0;
  /// The part of the backlog that is at the disk, and the free bytes of the file system before that write.
  uint64_t running_batch_bytes_ = 0;
  uint64_t free_bytes_before_batch_ = 0;
  bool is_writing_ = false;
  bool is_close_requested_ = false;
  bool is_reclaiming_ = false;
  Result<> reclaim_result_ = Ok{};
  TimePoint reclaim_start_time_;
  TimePoint reclaim_progress_time_;
  TimePoint foreground_read_end_time_;
  bool is_flush_urgent_ = false;
  /// When `append_fragment` last accepted a fragment.
  TimePoint last_append_time_;
  /// Notified when a segment is closed and when a reclamation ends.
  Condition progress_;
};

}  // namespace floe
