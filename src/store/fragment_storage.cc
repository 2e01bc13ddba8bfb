#include "store/fragment_storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "store/holder_space.h"

namespace floe {

using store::BlockRange;
using store::Blocks;
using store::SegmentNumber;

namespace {

constexpr uint64_t kSegmentsPerDisk = 32;
/// Closing a segment costs the disk three syncs.
constexpr uint64_t kMaxSegmentSize = uint64_t{512} << 20;
/// The backlog may reach the larger of these.
constexpr double kMaxBacklogBytes = 32 << 20;
constexpr double kMaxBacklogSeconds = 2;
/// Longer than a fragment waits in the backlog, and than the gaps between the fragments of a flush.
constexpr Duration kFlushIdleTime = 1s;
constexpr Duration kCompactionPollPeriod = 100ms;
constexpr Duration kMaxCompactionDeferral = 1min;
/// A batch takes longer only if it has a fragment from a time at which the disk was much faster.
constexpr double kWritePieceSeconds = 1.5;
constexpr uint64_t kMinWritePieceSize = 256 << 10;
/// Writers wait no longer than this for a disk that frees no segment.
constexpr Duration kMaxSegmentReclaimTime = 5s;
/// Longer than a heartbeat period, and than the delay until a migration is retried.
constexpr Duration kRefusalLifetime = 3s;
constexpr size_t kMaxDamagedCount = size_t{1} << 16;

uint64_t get_size(const FragmentStorage::Entry& entry) { return entry.stored.checksums.size() * kPageSize; }
uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) { return minuend - std::min(minuend, subtrahend); }

}  // namespace

FragmentStorage::FragmentStorage(Clock& clock, Disk& disk, uint64_t size_limit)
    : clock_(clock), disk_(disk), size_limit_(size_limit == 0 ? UINT64_MAX : size_limit), rate_meter_(clock) {}

Future<> FragmentStorage::open() {
  const std::vector<FileInfo> files = co_await monitored_disk_.list_files();
  absl::btree_map<SegmentNumber, std::pair<uint64_t, uint64_t>> sizes;
  for (const FileInfo& file : files) {
    if (const auto segment = store::parse_segment_number(file.name)) {
      auto& [data_size, index_size] = sizes[*segment];
      (file.name == store::get_segment_name(*segment) ? data_size : index_size) = file.size;
      open_segment_ = std::max(open_segment_, *segment + 1);
    }
  }
  // In ascending order, so that the newest copy of a fragment wins.
  for (const auto& segment : sizes) {
    co_await recover_segment(segment.first, segment.second.first, segment.second.second);
  }
  update_max_batch_size();
  co_return co_await rate_meter_.probe_disk(monitored_disk_, subtract_saturating(get_total_bytes(), used_bytes_));
}

Future<> FragmentStorage::recover_segment(SegmentNumber segment, uint64_t size, uint64_t index_size) {
  store::SegmentContents contents = co_await store::load_segment(*this, monitored_disk_, segment, size);
  add_file_bytes(segment, size);
  segments_.at(segment).has_read_error = contents.has_read_error;
  if (contents.has_index) {
    add_file_bytes(segment, index_size);
  } else if (!contents.fragments.empty()) {
    // If only the process died, the last batch is readable but may not be durable.
    const Result<> synced = co_await monitored_disk_.sync(store::get_segment_name(segment)).as_result();
    if (synced && !contents.has_read_error) {
      co_await write_index(segment, contents.fragments);
    }
  }
  const std::vector<uint64_t> header_offsets = store::derive_header_offsets(contents.fragments);
  for (size_t index = 0; index < header_offsets.size(); ++index) {
    add_entry(
        {.stored = std::move(contents.fragments[index]), .segment = segment, .header_offset = header_offsets[index]});
  }
  co_return Ok{};
}

Future<> FragmentStorage::erase_all() {
  while (is_writing_ || is_reclaiming_) {
    co_await progress_.wait();
  }
  damaged_fragments_.clear();
  Future<> deletion = delete_fragments([](const store::FragmentKey& /*key*/) { return true; });
  co_return co_await std::move(deletion);
}

bool FragmentStorage::add_damaged_fragment(const wire::FragmentId& id) {
  if (damaged_fragments_.size() < kMaxDamagedCount) {
    damaged_fragments_.emplace(store::get_key(id), id);
  }
  return damaged_fragments_.contains(store::get_key(id));
}

uint64_t FragmentStorage::get_total_bytes(uint64_t withheld_bytes) const {
  uint64_t reported_bytes = 0;
  if (clock_.now() >= unreported_shortage_end_time_) {
    reported_bytes = disk_.get_free_bytes();
    // The running batch still counts as backlog, so the blocks that it has already taken must not count again.
    reported_bytes += std::min(running_batch_bytes_, subtract_saturating(free_bytes_before_batch_, reported_bytes));
  }
  const uint64_t free_bytes = subtract_saturating(reported_bytes, withheld_bytes) / sharing_count_;
  return std::min(size_limit_, used_bytes_ + std::min(free_bytes, UINT64_MAX - used_bytes_));
}

void FragmentStorage::set_sharing_count(uint32_t count) {
  if (std::exchange(sharing_count_, count) != count) {
    max_batch_size_ = 0;
    update_max_batch_size();
  }
}

// The file system may have been nearly full when this storage was opened.
void FragmentStorage::update_max_batch_size() {
  max_batch_size_ = std::clamp(get_total_bytes() / kSegmentsPerDisk, max_batch_size_, store::kMaxBatchSize);
}

uint64_t FragmentStorage::get_segment_size_limit(uint64_t total_bytes) const {
  return std::clamp(total_bytes / kSegmentsPerDisk, max_batch_size_, kMaxSegmentSize);
}

// Compaction needs room for a copy of any segment, whose last batch may pass the limit.
uint64_t FragmentStorage::subtract_compaction_reserve(uint64_t total_bytes) const {
  return subtract_saturating(total_bytes,
                             std::max(get_segment_size_limit(total_bytes) + max_batch_size_, largest_segment_size_));
}

uint64_t FragmentStorage::get_free_bytes(Source source) const {
  const bool is_flush = is_reservation_open_ && source == Source::kNewStripe;
  const uint64_t withheld_bytes =
      is_flush ? 0 : std::max(reserved_bytes_, source == Source::kMigration ? migration_reserved_bytes_ : 0);
  // Each queued fragment may get a batch header of its own.
  return subtract_saturating(is_flush ? subtract_compaction_reserve(get_total_bytes()) : get_capacity_bytes(),
                             used_bytes_ + withheld_bytes + backlog_bytes_ + (queue_.size() + 1) * kPageSize);
}

void FragmentStorage::reserve_free_space(double fraction) {
  const auto free_bytes = static_cast<double>(subtract_saturating(get_capacity_bytes(), used_bytes_));
  reserved_bytes_ = fraction > 0 ? static_cast<uint64_t>(std::min(fraction, 1.0) * free_bytes) : 0;
}

void FragmentStorage::reserve_from_migrations(uint64_t flush_bytes, uint64_t credit_bytes) {
  const auto fill_limit = static_cast<uint64_t>(kMaxFillFraction * static_cast<double>(get_capacity_bytes()));
  // The manifests and the root of a cut are padded to whole pages, and each has a batch header.
  constexpr uint64_t kFlushPaddingBytes = 32 * kPageSize;
  migration_reserved_bytes_ = std::max(flush_bytes == 0 ? 0 : flush_bytes + kFlushPaddingBytes,
                                       std::min(credit_bytes, subtract_saturating(fill_limit, used_bytes_)));
  // Writers avoid a holder that reports no room, so it may have no fragment to refuse.
  constexpr uint64_t kMinFlushFreeBytes = uint64_t{4} << 20;
  if (is_reservation_open_ && get_total_bytes() < size_limit_ &&
      get_free_bytes(Source::kNewStripe) < kMinFlushFreeBytes) {
    migration_blocked_until_ = clock_.now() + kRefusalLifetime;
  }
}

void FragmentStorage::add_file_bytes(SegmentNumber segment, uint64_t byte_count) {
  segments_[segment].file_bytes += byte_count;
  used_bytes_ += byte_count;
  if (segments_[segment].file_bytes > store::kMaxBatchSize) {
    largest_segment_size_ = std::max(largest_segment_size_, segments_[segment].file_bytes);
  }
}

uint64_t FragmentStorage::sum_live_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [number, segment] : segments_) {
    byte_count += segment.live_bytes;
  }
  return byte_count;
}

void FragmentStorage::add_entry(Entry entry) {
  const store::FragmentKey key = store::get_key(entry.stored.id);
  if (const auto previous = index_.find(key); previous != index_.end()) {
    segments_.at(previous->second.segment).live_bytes -= get_size(previous->second);
  }
  Segment& segment = segments_.at(entry.segment);
  segment.fragment_bytes += get_size(entry);
  segment.live_bytes += get_size(entry);
  highest_epoch_ = std::max(highest_epoch_, store::get_epoch(key.stripe_id));
  index_.insert_or_assign(key, std::move(entry));
}

Future<> FragmentStorage::append_fragment(const wire::FragmentId& id, Blocks blocks, uint64_t layout_version,
                                          Source source) {
  const bool is_full = blocks.bytes.size() > get_free_bytes(source);
  // The leader also needs to know of a refused flush, before it excludes this disk at an alarm.
  if (source == Source::kMigration || (is_full && is_reservation_open_)) {
    migration_blocked_until_ = is_full ? clock_.now() + kRefusalLifetime : TimePoint();
  }
  if (is_full) {
    count_probe<"store.disk_full">();
    return make_error(ErrorCode::kNoSpace, "no space for {} bytes: {} of {} bytes are used", blocks.bytes.size(),
                      used_bytes_ + backlog_bytes_, get_capacity_bytes());
  }
  if (static_cast<double>(backlog_bytes_) > std::max(kMaxBacklogBytes, get_write_rate() * kMaxBacklogSeconds)) {
    return make_error(ErrorCode::kUnavailable, "the disk has a backlog of {} bytes", backlog_bytes_);
  }
  FLOE_RETURN_IF_ERROR(check_not_hung());
  last_append_time_ = clock_.now();
  return enqueue_append(id, std::move(blocks), layout_version);
}

Future<> FragmentStorage::enqueue_append(const wire::FragmentId& id, Blocks blocks, uint64_t layout_version) {
  backlog_bytes_ += blocks.bytes.size();
  queue_.push_back({id, std::move(blocks), layout_version});
  Future<> completion = queue_.back().completion.get_future();
  write_queued_batches().detach();
  return completion;
}

bool FragmentStorage::is_append_pending(const wire::FragmentId& id) const {
  const auto has_key = [&id](const Append& append) { return store::get_key(append.id) == store::get_key(id); };
  return std::ranges::any_of(queue_, has_key) || std::ranges::any_of(batch_, has_key);
}

Result<> FragmentStorage::check_not_hung() const {
  if (monitored_disk_.is_hung()) {
    return make_error(ErrorCode::kUnavailable, "the disk hangs: {}", monitored_disk_.describe_failure());
  }
  return Ok{};
}

// The fragments may still be stored later, like those of any stripe that its writer has abandoned.
void FragmentStorage::handle_hang() {
  const auto fail_append = [this](Append& append) { append.completion.set(check_not_hung()); };
  std::ranges::for_each(batch_, fail_append);
  std::ranges::for_each(queue_, fail_append);
  progress_.notify_all();
}

Future<> FragmentStorage::write_queued_batches() {
  if (std::exchange(is_writing_, true)) {
    co_return Ok{};
  }
  while (is_close_requested_ || !queue_.empty()) {
    if (is_close_requested_) {
      co_await close_segment();
      continue;
    }
    update_max_batch_size();
    const uint64_t size_limit = std::min(rate_meter_.get_batch_size_limit(), max_batch_size_);
    for (uint64_t size = 0; !queue_.empty() && size <= size_limit; queue_.pop_front()) {
      size += queue_.front().blocks.bytes.size();
      batch_.push_back(std::move(queue_.front()));
    }
    co_await write_batch();
    batch_.clear();
    if (const auto is_idle = [this] { return queue_.empty() && !is_close_requested_; };
        is_idle() && rate_meter_.is_stall_unconfirmed()) {
      co_await rate_meter_.recheck_stall(monitored_disk_, get_free_bytes() / 2, is_idle);
    }
  }
  is_writing_ = false;
  progress_.notify_all();
  co_return Ok{};
}

// Only a completed write shows that a slow disk does not hang.
Future<> FragmentStorage::write_in_pieces(std::string name, uint64_t offset, std::vector<Buffer> parts) {
  const uint64_t piece_size = std::max(
      kMinWritePieceSize, static_cast<uint64_t>(get_write_rate() * kWritePieceSeconds) / kPageSize * kPageSize);
  std::vector<Buffer> piece;
  uint64_t size = 0;
  for (Buffer& part : parts) {
    while (size + part.size() > piece_size) {
      const uint64_t head_size = piece_size - std::exchange(size, 0);
      if (head_size > 0) {
        piece.push_back(part.slice(0, head_size));
        part = part.slice(head_size, part.size() - head_size);
      }
      co_await monitored_disk_.write(name, std::exchange(offset, offset + piece_size), std::move(piece));
      piece.clear();
    }
    size += piece.emplace_back(std::move(part)).size();
  }
  co_return co_await monitored_disk_.write(name, offset, std::move(piece));
}

Future<> FragmentStorage::write_batch() {
  store::StoredFragments fragments(batch_.size());
  std::vector<Buffer> parts(1);
  uint64_t data_size = 0;
  for (size_t index = 0; index < batch_.size(); ++index) {
    fragments[index].id = batch_[index].id;
    fragments[index].offset = data_size;
    fragments[index].checksums = std::move(batch_[index].blocks.checksums);
    data_size += parts.emplace_back(std::move(batch_[index].blocks.bytes)).size();
  }
  const uint64_t offset = segments_[open_segment_].file_bytes;
  parts.front() = store::encode_batch_header(open_segment_, offset, fragments);
  const uint64_t header_size = parts.front().size();

  free_bytes_before_batch_ = disk_.get_free_bytes();
  running_batch_bytes_ = data_size;
  rate_meter_.begin_batch(data_size);
  const std::string name = store::get_segment_name(open_segment_);
  Result<> result = co_await write_in_pieces(name, offset, std::move(parts)).as_result();
  if (result) {
    rate_meter_.begin_sync();
    result = co_await monitored_disk_.sync(name).as_result();
  }
  rate_meter_.end_batch(static_cast<bool>(result));
  if (result.has_error(ErrorCode::kNoSpace) && disk_.get_free_bytes() > header_size + data_size) {
    unreported_shortage_end_time_ = clock_.now() + kRefusalLifetime;
  }
  backlog_bytes_ -= std::exchange(running_batch_bytes_, 0);
  add_file_bytes(open_segment_, header_size + data_size);

  for (size_t index = 0; index < batch_.size(); ++index) {
    if (result) {
      fragments[index].offset += offset + header_size;
      open_fragments_.push_back(fragments[index]);
      add_entry({std::move(fragments[index]), open_segment_, batch_[index].layout_version, offset});
    }
    batch_[index].completion.set(result);
  }
  if (!result) {
    count_probe<"store.failed_batch">();
    spdlog::warn("cannot append {} bytes to {}: {}", data_size, name, result.error().message);
  }
  // After an error the state of the file's tail is unknown, so nothing more is appended to it.
  is_close_requested_ |= !result || offset + header_size + data_size >= get_segment_size_limit(get_total_bytes());
  co_return Ok{};
}

Future<> FragmentStorage::close_segment() {
  store::StoredFragments fragments = std::exchange(open_fragments_, {});
  if (std::ranges::none_of(index_, [this](const auto& item) { return item.second.segment == open_segment_; })) {
    static_cast<void>(co_await remove_segment(open_segment_).as_result());
  } else {
    co_await write_index(open_segment_, std::move(fragments));
  }
  ++open_segment_;
  is_close_requested_ = false;
  progress_.notify_all();
  co_return Ok{};
}

// An error is ignored: without its index file a segment only loads more slowly.
Future<> FragmentStorage::write_index(SegmentNumber segment, store::StoredFragments fragments) {
  const Buffer record = store::encode_index(segment, fragments);
  const Result<> result = co_await monitored_disk_.replace_file(store::get_index_name(segment), record).as_result();
  add_file_bytes(segment, result ? record.size() : 0);
  co_return Ok{};
}

Future<Blocks> FragmentStorage::read_blocks(wire::FragmentId id, BlockRange range) {
  while (true) {
    auto found = index_.find(store::get_key(id));
    if (found == index_.end()) {
      co_return make_error(ErrorCode::kNotFound, "{} is missing", store::describe_fragment(id));
    }
    const std::span<const uint32_t> checksums = found->second.stored.checksums;
    if (range.first >= checksums.size() || range.count > checksums.size() - range.first) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} blocks from block {} exceed the {} of {}", range.count,
                           range.first, checksums.size(), store::describe_fragment(id));
    }
    Blocks blocks{.checksums = {checksums.begin() + range.first, checksums.begin() + range.first + range.count}};
    const SegmentNumber segment = found->second.segment;
    const uint64_t offset = found->second.stored.offset + range.first * kPageSize;
    const Result<Buffer> bytes =
        co_await monitored_disk_.read(store::get_segment_name(segment), offset, range.count * kPageSize).as_result();
    if (bytes && bytes->size() == range.count * kPageSize) {
      rate_meter_.record_read(bytes->size());
      blocks.bytes = *bytes;
      co_return std::move(blocks);
    }
    if (bytes.has_error(ErrorCode::kUnavailable)) {
      co_return bytes.error();
    }
    // Retry if the fragment was relocated or deleted during the read.
    found = index_.find(store::get_key(id));
    if (found != index_.end() && found->second.segment == segment) {
      co_return make_error(ErrorCode::kDataLoss, "{} is unreadable in {}: {}", store::describe_fragment(id),
                           store::get_segment_name(segment), bytes ? "the file is truncated" : bytes.error().message);
    }
  }
}

Future<> FragmentStorage::verify_fragment(wire::FragmentId id) {
  co_await store::validate_fragment_id(id);
  const BlockRange range = store::get_all_blocks(id);
  const Blocks blocks = co_await read_blocks(id, range);
  co_await store::verify_blocks(id, range, blocks);
  // The loop repeats if the fragment was relocated or replaced during the reads.
  for (Entry entry; index_.contains(store::get_key(id));) {
    const Entry& current = index_.at(store::get_key(id));
    if (current.segment == entry.segment && current.stored == entry.stored) {
      co_return make_error(ErrorCode::kDataLoss, "{} has a corrupt batch header in {}", store::describe_fragment(id),
                           store::get_segment_name(entry.segment));
    }
    entry = current;
    const bool is_listed =
        co_await store::is_fragment_listed(*this, monitored_disk_, entry.segment, entry.header_offset, entry.stored);
    if (is_listed) {
      break;
    }
  }
  co_return Ok{};
}

Future<> FragmentStorage::delete_fragments(Function<bool(const store::FragmentKey&)> is_garbage) {
  for (auto entry = index_.begin(); entry != index_.end();) {
    if (is_garbage(entry->first)) {
      segments_.at(entry->second.segment).live_bytes -= get_size(entry->second);
      entry = index_.erase(entry);
    } else {
      ++entry;
    }
  }
  co_await wait_for_reclamation();
  run_reclamation().detach();
  co_await wait_for_reclamation();
  co_return reclaim_result_;
}

Future<> FragmentStorage::wait_for_reclamation() {
  while (is_reclaiming_ && !monitored_disk_.is_hung()) {
    co_await progress_.wait();
  }
  co_return Ok{};
}

Future<> FragmentStorage::run_reclamation() {
  if (std::exchange(is_reclaiming_, true)) {
    co_return Ok{};
  }
  reclaim_start_time_ = reclaim_progress_time_ = clock_.now();
  reclaim_result_ = co_await reclaim_segments().as_result();
  is_reclaiming_ = false;
  progress_.notify_all();
  co_return Ok{};
}

bool FragmentStorage::is_reclaiming() const {
  return is_reclaiming_ && clock_.now() - reclaim_progress_time_ < kMaxSegmentReclaimTime;
}

// Compaction costs a read and a write of the live bytes, so it tolerates more garbage while space is plentiful, and
// almost none once writers are about to stall.
bool FragmentStorage::is_reclaimable(const Segment& segment) const {
  const uint64_t garbage_bytes = segment.fragment_bytes - segment.live_bytes;
  const uint64_t capacity_bytes = get_capacity_bytes();
  const uint64_t tolerance_divisor = is_short_of_space_ || used_bytes_ > capacity_bytes / 6 * 5 ? 64
                                     : used_bytes_ > capacity_bytes / 2                         ? 8
                                                                                                : 2;
  return !segment.has_read_error && garbage_bytes * tolerance_divisor >= segment.fragment_bytes;
}

Future<> FragmentStorage::reclaim_segments() {
  if (const auto open = segments_.find(open_segment_); open != segments_.end() && is_reclaimable(open->second)) {
    const SegmentNumber segment = open_segment_;
    is_close_requested_ = true;
    write_queued_batches().detach();
    while (open_segment_ == segment) {
      co_await progress_.wait();
    }
  }
  std::vector<std::pair<uint64_t, SegmentNumber>> candidates;
  for (const auto& [number, segment] : segments_) {
    if (number != open_segment_ && is_reclaimable(segment)) {
      candidates.emplace_back(segment.live_bytes, number);
    }
  }
  // The emptiest segments go first: they free the space that the relocation of the others needs.
  std::ranges::sort(candidates);
  Result<> result = Ok{};
  for (const auto& candidate : candidates) {
    if (candidate.first != 0) {
      co_await relocate_fragments(candidate.second);
    }
    if (segments_.at(candidate.second).live_bytes == 0) {
      const Result<> removal = co_await remove_segment(candidate.second).as_result();
      result = result ? removal : result;
    }
  }
  co_return result;
}

bool FragmentStorage::must_pause_compaction() const {
  const TimePoint now = clock_.now();
  if (is_flush_urgent_) {
    return now - last_append_time_ < kFlushIdleTime;
  }
  return now < foreground_read_end_time_ && now - reclaim_start_time_ < kMaxCompactionDeferral && !is_short_of_space_ &&
         get_free_bytes() > get_capacity_bytes() / 2;
}

// A fragment that cannot be read or appended stays where it is, and so does its segment.
Future<> FragmentStorage::relocate_fragments(SegmentNumber segment) {
  count_probe<"store.compaction">();
  absl::btree_map<uint64_t, wire::FragmentId> ids_by_offset;
  for (const auto& [key, entry] : index_) {
    if (entry.segment == segment) {
      ids_by_offset.emplace(entry.stored.offset, entry.stored.id);
    }
  }
  std::vector<Future<>> appends;
  for (const auto& item : ids_by_offset) {
    const wire::FragmentId& id = item.second;
    while (must_pause_compaction()) {
      co_await sleep_for(clock_, kCompactionPollPeriod);
    }
    rate_meter_.begin_compaction_read();
    Result<Blocks> blocks = co_await read_blocks(id, store::get_all_blocks(id)).as_result();
    rate_meter_.end_compaction_read();
    const auto found = index_.find(store::get_key(id));
    // A pending append may be the repair of these blocks, and the later append wins.
    if (blocks && found != index_.end() && found->second.segment == segment && !is_append_pending(id) &&
        used_bytes_ + backlog_bytes_ + blocks->bytes.size() + 2 * kPageSize <= get_total_bytes()) {
      appends.push_back(enqueue_append(id, *std::move(blocks), found->second.layout_version));
    }
    if (backlog_bytes_ >= rate_meter_.get_batch_size_limit()) {
      static_cast<void>(co_await wait_for_all(std::exchange(appends, std::vector<Future<>>())).as_result());
    }
  }
  static_cast<void>(co_await wait_for_all(std::move(appends)).as_result());
  co_return Ok{};
}

Future<> FragmentStorage::remove_segment(SegmentNumber segment) {
  const std::array names{store::get_segment_name(segment), store::get_index_name(segment)};
  for (const std::string& name : names) {
    const Result<> result = co_await monitored_disk_.remove_file(name).as_result();
    if (!result && !result.has_error(ErrorCode::kNotFound)) {
      co_return result;
    }
  }
  used_bytes_ -= segments_[segment].file_bytes;
  segments_.erase(segment);
  reclaim_progress_time_ = clock_.now();
  co_return Ok{};
}

}  // namespace floe
