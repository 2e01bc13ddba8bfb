#include "backup/backup_worker.h"

#include <deque>

#include "backup/backup_directory.h"
#include "base/probe.h"
#include "coherence/pages/extents.h"

namespace floe::backup {
namespace {

constexpr Duration kFreezePollInterval = 100ms;
/// The reads of one file, and of all files of a node. A freeze may wait behind those that have started.
constexpr size_t kMaxOpenReadCount = 2;
constexpr size_t kMaxReadLimit = 8;
/// The store repeats a read that waits for several seconds, so longer queues at the disks only add load. A node opens
/// more reads while they take under half of this time, and fewer while they take longer than it.
constexpr Duration kMaxReadLatency = 1500ms;

/// Returns one run for each stripe of `extents`, from its first to its last listed page. One read, dead pages
/// included, costs a disk less than a seek for each extent.
Result<std::vector<StoredRun>> list_spans(const std::vector<wire::OwnedExtent>& extents) {
  FLOE_RETURN_IF_ERROR(validate_extents(extents));
  std::vector<StoredRun> spans;
  uint64_t page_count = 0;
  for (const wire::OwnedExtent& extent : extents) {
    const wire::Location& location = extent.location();
    if (spans.empty() || spans.back().first.stripe() != location.stripe()) {
      spans.push_back({location, 0});
    }
    StoredRun& span = spans.back();
    page_count += extent.page_count();
    if (location.page_offset() < span.first.page_offset() || page_count > kMaxFilePageCount) {
      return make_error(ErrorCode::kInvalidArgument, "the extents of a backup's file are out of order or too many");
    }
    span.page_count =
        std::max<uint64_t>(span.page_count, location.page_offset() - span.first.page_offset() + extent.page_count());
  }
  return spans;
}

/// Collects the pages of a data file in ascending order, from the spans of their stripes.
class PageGatherer {
 public:
  explicit PageGatherer(std::vector<wire::OwnedExtent> extents) : extents_(std::move(extents)) {
    std::vector<wire::OwnedExtent> sorted_extents = extents_;
    std::ranges::sort(sorted_extents, {}, &wire::OwnedExtent::first_page);
    size_t size = 0;
    for (const wire::OwnedExtent& extent : sorted_extents) {
      offset_by_page_[extent.first_page()] = std::exchange(size, size + get_run(extent).get_byte_count());
      if (!runs_.empty() && get_run(runs_.back()).end() == extent.first_page() &&
          extent.first_page() % kChunkPageCount != 0) {
        runs_.back() = {runs_.back().first_page(), runs_.back().page_count() + extent.page_count()};
      } else {
        runs_.emplace_back(extent.first_page(), extent.page_count());
      }
    }
    pages_ = Buffer::allocate_aligned(size);
  }

  const Buffer& get_pages() const { return pages_; }
  const std::vector<wire::BackupRun>& get_runs() const { return runs_; }

  /// Takes the spans in the order of `list_spans`.
  void add_span(const StoredRun& span, const Buffer& source) {
    for (; next_index_ < extents_.size() && extents_[next_index_].location().stripe() == span.first.stripe();
         ++next_index_) {
      const wire::OwnedExtent& extent = extents_[next_index_];
      const size_t offset = (extent.location().page_offset() - span.first.page_offset()) * kPageSize;
      const size_t size = get_run(extent).get_byte_count();
      std::ranges::copy(source.slice(offset, size).span(),
                        pages_.slice(offset_by_page_.at(extent.first_page()), size).data());
    }
  }

 private:
  const std::vector<wire::OwnedExtent> extents_;
  absl::btree_map<PageIndex, size_t> offset_by_page_;
  std::vector<wire::BackupRun> runs_;
  Buffer pages_;
  size_t next_index_ = 0;
};

/// Returns the extents of `runs`, whose pages `stripes` hold in that order. It omits those of stripe 0.
std::vector<wire::OwnedExtent> locate_runs(const std::vector<wire::BackupRun>& runs, std::vector<StoredRun> stripes) {
  std::vector<wire::OwnedExtent> extents;
  auto stripe = stripes.begin();
  for (const wire::BackupRun& run : runs) {
    for (PageIndex page = run.first_page(); page < get_run(run).end();) {
      const uint64_t count = std::min(get_run(run).end() - page, stripe->page_count);
      if (stripe->first.stripe() != 0) {
        extents.emplace_back(page, count, stripe->first);
      }
      page += count;
      *stripe = {advance_location(stripe->first, count), stripe->page_count - count};
      stripe += stripe->page_count == 0 ? 1 : 0;
    }
  }
  return extents;
}

}  // namespace

bool is_freeze_running(const Participant& participant, const ClusterRecord& record) {
  return (participant.get_directive().is_freezing || record.is_alarmed) && record.mode != wire::Mode::kFrozen;
}

BackupWorker::BackupWorker(wire::Router& router, const Replica& replica, Participant& participant, SharedFiles& files)
    : messenger_(router, participant.get_generation()),
      clock_(router.get_clock()),
      replica_(replica),
      participant_(participant),
      store_(participant.get_store()),
      files_(files) {
  messenger_.serve<wire::WriteBackupFileRequestT>(
      [this](NodeId /*coordinator*/, auto request) { return write_file(std::move(request)); });
  messenger_.serve<wire::LoadBackupFileRequestT>(
      [this](NodeId /*leader*/, auto request) { return load_file(std::move(request)); });
}

Future<> BackupWorker::yield_to_freeze() {
  while (is_freeze_running(participant_, replica_.get_record())) {
    count_probe<"backup.yielded_to_freeze">();
    co_await sleep_for(clock_, kFreezePollInterval);
  }
  co_return Ok{};
}

Future<Buffer> BackupWorker::read_span(StoredRun span) {
  AsyncMutex::Lock lock = co_await read_mutex_.lock();
  while (open_read_count_ >= read_limit_) {
    co_await read_finished_.wait();
  }
  co_await yield_to_freeze();
  const TimePoint start_time = clock_.now();
  if (open_read_count_++ == 0 && start_time - last_read_time_ > kMaxReadLatency) {
    read_limit_ = 1;
  }
  lock.reset();
  Result<Buffer> pages =
      co_await store_.read_pages_from_disks(span.first, static_cast<uint32_t>(span.page_count)).as_result();
  --open_read_count_;
  last_read_time_ = clock_.now();
  if (last_read_time_ - start_time > kMaxReadLatency) {
    read_limit_ = std::max<size_t>(read_limit_ / 2, 1);
  } else if (last_read_time_ - start_time < kMaxReadLatency / 2) {
    read_limit_ = std::min(read_limit_ + 1, kMaxReadLimit);
  }
  read_finished_.notify_all();
  co_return std::move(pages);
}

Future<wire::BackupFileT> BackupWorker::write_file(wire::WriteBackupFileRequestT request) {
  const std::vector<StoredRun> spans = co_await list_spans(request.extents);
  const auto gatherer = std::make_shared<PageGatherer>(std::move(request.extents));
  std::deque<Future<Buffer>> reads;
  for (size_t index = 0; index < spans.size(); ++index, reads.pop_front()) {
    while (reads.size() < kMaxOpenReadCount && index + reads.size() < spans.size()) {
      reads.push_back(read_span(spans[index + reads.size()]));
    }
    Buffer source = co_await std::move(reads.front());
    const size_t size = source.size();
    Function<Result<>()> gather = [gatherer, span = spans[index], source = std::move(source)]() -> Result<> {
      gatherer->add_span(span, source);
      return Ok{};
    };
    co_await store_.get_compute().run_if_large(size, std::move(gather));
  }
  co_await yield_to_freeze();
  Function<Result<EncodedFile>()> encode = [gatherer, backup_id = request.backup_id]() -> Result<EncodedFile> {
    return encode_data_file({.backup_id = backup_id, .runs = gatherer->get_runs()}, gatherer->get_pages());
  };
  EncodedFile file = co_await store_.get_compute().run<EncodedFile>(std::move(encode));
  co_await yield_to_freeze();
  co_await create_data_file(*this, files_, request.directory, request.marker_name, request.name, std::move(file.parts));
  co_return wire::BackupFileT{.name = request.name,
                              .size = file.size,
                              .checksum = file.checksum,
                              .page_count = gatherer->get_pages().size() / kPageSize};
}

Future<wire::LoadBackupFileReplyT> BackupWorker::load_file(wire::LoadBackupFileRequestT request) {
  if (!participant_.is_serving()) {
    co_return make_error(ErrorCode::kUnavailable, "the node has no epoch for its stripes yet");
  }
  co_await yield_to_freeze();
  DataFile file =
      co_await read_data_file(*this, files_, store_.get_compute(), request.directory, request.backup_id, *request.file);
  std::vector<StoredRun> stripes;
  std::vector<Future<wire::Location>> writes;
  for (Buffer& block : file.blocks) {
    while (!block.empty()) {
      co_await yield_to_freeze();
      co_await store_.wait_for_write_capacity();
      const uint64_t remaining_count = block.size() / kPageSize;
      const uint64_t stripe_count = divide_rounding_up(remaining_count, store_.get_stripe_capacity());
      stripes.emplace_back().page_count = divide_rounding_up(remaining_count, stripe_count);
      const size_t size = stripes.back().page_count * kPageSize;
      writes.push_back(store_.write_stripe(block.slice(0, size)));
      block = size == block.size() ? Buffer() : block.slice(size, block.size() - size);
    }
  }
  for (size_t index = 0; index < stripes.size(); ++index) {
    stripes[index].first = co_await std::move(writes[index]);
  }
  co_return wire::LoadBackupFileReplyT{.extents = locate_runs(file.metadata.runs, std::move(stripes))};
}

}  // namespace floe::backup
