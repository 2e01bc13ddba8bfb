#include "linux/mapping/userfault_mapping.h"

#include <fcntl.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/system_error.h"
#include "ipc/userfault.h"
#include "linux/mapping/client_page_table.h"
#include "linux/mapping/memory_limit.h"

namespace floe {
namespace {

/// The most pages that the answer to one fault usually maps.
constexpr uint64_t kFaultLookaheadPageCount = 128;

constexpr Duration kBlockedCallPollPeriod = 2ms;
/// A worker has its own descriptor table, so it cannot wake the event loop.
constexpr Duration kProtectionPollPeriod = 200us;

/// Protecting so many pages takes 1 ms, freeing them 5 ms, and copying them for a hung client 40 ms.
constexpr uint64_t kSlicePageCount = 8192;
/// So often all kept frames are freed.
constexpr Duration kKeptFrameLifetime = 5s;
constexpr Duration kMaxTurnTime = 2ms;

}  // namespace

Result<std::unique_ptr<UserfaultMapping>> UserfaultMapping::open(EventLoop& loop, ComputePool& compute) {
  if (const long page_size = ::sysconf(_SC_PAGESIZE); page_size != kPageSize) {
    return make_error(ErrorCode::kSystem, "this kernel's page size is {} bytes: Floe needs {}", page_size, kPageSize);
  }
  FLOE_RETURN_IF_ERROR(check_overcommit_policy());
  Result<std::unique_ptr<FrameFile>> frames = FrameFile::create(compute);
  FLOE_RETURN_IF_ERROR(frames);
  Result<std::unique_ptr<MappingLease>> lease = MappingLease::open();
  FLOE_RETURN_IF_ERROR(lease);
  return std::make_unique<UserfaultMapping>(loop, compute, *std::move(frames), *std::move(lease));
}

UserfaultMapping::UserfaultMapping(EventLoop& loop, ComputePool& compute, std::unique_ptr<FrameFile> frames,
                                   std::unique_ptr<MappingLease> lease)
    : loop_(loop), compute_(compute), frames_(std::move(frames)), lease_(std::move(lease)) {}

UserfaultMapping::~UserfaultMapping() = default;

void UserfaultMapping::reset(Generation generation) {
  halo_view_.unmap_frames();
  track_truncation(frames_->truncate()).detach();
  frames_.reset();
  frames_ = *FrameFile::create(compute_);
  stale_pages_ = {};
  kept_frames_ = {};
  generation_ = generation;
  if (generation != kAnyGeneration) {
    reserve_.stop_filling();  // It would lower the rates that the node now measures.
  }
  lease_->set_expiry({});
  for (const std::shared_ptr<ClientPageTable>& page_table : list_page_tables()) {
    page_table->retire();
  }
  for (const std::shared_ptr<ClientPageTable>& page_table : blocked_page_tables_) {
    page_table->retire();
  }
  if (reset_handler_) {
    reset_handler_(std::nullopt);
  }
}

Future<> UserfaultMapping::track_truncation(Future<> truncation) {
  ++truncation_count_;
  co_await truncation.as_result();
  --truncation_count_;
  truncation_completed_.notify_all();
  co_return Ok{};
}

Future<> UserfaultMapping::wait_for_reset() {
  while (truncation_count_ > 0) {
    co_await truncation_completed_.wait();
  }
  co_return Ok{};
}

uint64_t UserfaultMapping::get_slice_page_count() const { return kSlicePageCount; }

Future<> UserfaultMapping::yield_turn() {
  if (loop_.now() - yield_time_ >= kMaxTurnTime) {
    co_await sleep_for(loop_, 1us);
    yield_time_ = loop_.now();
  }
  co_return Ok{};
}

void UserfaultMapping::disconnect_clients(const Error& error) {
  if (reset_handler_) {
    reset_handler_(error);
  }
}

void UserfaultMapping::disconnect_client(ClientId client, const Error& error) {
  if (disconnect_handler_) {
    disconnect_handler_(client, error);
  }
}

void UserfaultMapping::extend_lease(Duration expiry) {
  const Duration previous_expiry = lease_->get_expiry();
  // The clients of earlier generations watch the same lease.
  if (expiry <= previous_expiry || truncation_count_ > 0) {
    return;
  }
  lease_->set_expiry(expiry);
  if (read_lease_clock() >= previous_expiry) {
    wake_all_clients();
  }
}

void UserfaultMapping::write_frames(uint64_t offset, const Buffer& source) {
  const PageRun run = get_covering_run(offset, source.size());
  bool are_frames_kept = false;
  if (source.size() == run.get_byte_count()) {
    are_frames_kept = std::ranges::count(kept_frames_.take_frames(run), run) == 1;
  } else {
    free_kept_frames(run);
  }
  clear_stale_frames(run);
  if (const auto bytes = are_frames_kept ? find_halo_bytes(run, Access::kWrite) : std::span<std::byte>();
      !bytes.empty()) {
    std::ranges::copy(source.span(), bytes.begin());
    return;
  }
  reserve_.release_bytes(source.size());
  frames_->write(offset, source);
  if (std::ranges::any_of(page_tables_, [run](const auto& entry) { return entry.second->maps_any_page(run); })) {
    frames_->complete_operations(run, Access::kRead);
  }
}

void UserfaultMapping::read_frames(uint64_t offset, std::span<std::byte> destination) {
  const PageRun run = get_covering_run(offset, destination.size());
  clear_stale_frames(run);
  if (const std::span<std::byte> bytes = find_halo_bytes(run, Access::kRead); !bytes.empty()) {
    std::ranges::copy(bytes.subspan(offset % kPageSize, destination.size()), destination.begin());
  } else {
    frames_->read(offset, destination);
  }
}

// Frames are hidden only while a page table is blocked.
std::span<std::byte> UserfaultMapping::find_halo_bytes(PageRun run, Access access) {
  const std::span<std::byte> bytes = blocked_page_tables_.empty() ? halo_view_.find_bytes(run) : std::span<std::byte>();
  if (!bytes.empty()) {
    frames_->complete_operations(run, access);
  }
  return bytes;
}

Future<> UserfaultMapping::copy_frames(std::vector<PageRun> runs, Buffer destination) {
  for (const PageRun run : runs) {
    clear_stale_frames(run);
  }
  return frames_->copy(runs, std::move(destination));
}

Future<> UserfaultMapping::consume_frames(std::vector<PageRun> runs, ByteConsumer consumer) {
  for (const PageRun run : runs) {
    clear_stale_frames(run);
  }
  return frames_->consume(runs, std::move(consumer));
}

void UserfaultMapping::allocate_frames(PageRun run) {
  stale_pages_.erase(run);
  free_kept_frames(run);
  reserve_.release_bytes(run.get_byte_count());
  frames_->allocate(run);
}

void UserfaultMapping::allocate_frames_in_background(std::vector<PageRun> runs) {
  for (const PageRun run : runs) {
    stale_pages_.clear(run);
    free_kept_frames(run);
    reserve_.release_bytes(run.get_byte_count());
  }
  frames_->allocate_in_background(std::move(runs));
}

void UserfaultMapping::zero_frames(PageRun run) {
  stale_pages_.insert(run);
  for (const auto& [client, page_table] : page_tables_) {
    for (const PageRun mapped_run : page_table->find_mapped_runs(run)) {
      clear_stale_frames(mapped_run);
    }
  }
}

void UserfaultMapping::clear_stale_frames(PageRun run) {
  for (const PageRun stale_run : stale_pages_.erase(run)) {
    kept_frames_.take_frames(stale_run);
    frames_->clear(stale_run);
  }
}

void UserfaultMapping::prepare_frames(PageRun run) {
  for (const PageRun stale_run : stale_pages_.erase(run)) {
    kept_frames_.take_frames(stale_run);
    frames_->clear_in_background(stale_run);
  }
}

void UserfaultMapping::free_frames(PageRun run) {
  stale_pages_.erase(run);
  bool is_mapped = false;
  for (const auto& [client, page_table] : page_tables_) {
    page_table->apply_revocations();
    is_mapped = is_mapped || page_table->maps_any_page(run);
  }
  if (!is_mapped && kept_frames_.try_keep_frames(run)) {
    return;
  }
  frames_->punch_hole(run);
  kept_frames_.record_freed_frames(run);
  for (const auto& [client, page_table] : page_tables_) {
    page_table->record_unmap(run);
  }
}

void UserfaultMapping::free_kept_frames(PageRun run) {
  for (const PageRun kept_run : kept_frames_.take_frames(run)) {
    frames_->punch_hole(kept_run);
  }
}

void UserfaultMapping::map_runs(std::span<const PageGrant> grants) {
  absl::btree_map<ClientId, std::vector<PageGrant>> grants_by_client;
  for (const PageGrant& grant : grants) {
    clear_stale_frames(grant.run);
    frames_->complete_operations(grant.run, grant.access);
    grants_by_client[grant.client].push_back(grant);
    if (grant.access == Access::kRead && grant.last_phase != 0) {
      kept_frames_.add_recurring_pages(grant.run);
    }
    if (grant.last_phase != 0 && blocked_page_tables_.empty()) {
      halo_view_.map_frames(frames_->get_descriptor(), grant.run);
    }
  }
  for (const auto& [client, client_grants] : grants_by_client) {
    if (ClientPageTable* page_table = find_page_table(client)) {
      page_table->map_runs(client_grants);
    }
  }
  if (!kept_frame_timer_.is_pending()) {
    kept_frame_timer_.start(kKeptFrameLifetime, [this] {
      free_kept_frames(ipc::kAllPages);
      kept_frames_.forget_tracked_pages();
      halo_view_.unmap_frames();
    });
  }
}

void UserfaultMapping::map(ClientId client, PageRun run, Access access) {
  if (ClientPageTable* page_table = find_page_table(client)) {
    clear_stale_frames(run);
    frames_->complete_operations(run, access);
    page_table->map(run, access);
  }
}

void UserfaultMapping::write_protect(PageRun run) {
  for (const auto& [client, page_table] : page_tables_) {
    page_table->write_protect(run);
  }
  for (const std::shared_ptr<ClientPageTable>& page_table : closing_page_tables_) {
    page_table->write_protect(run);
  }
}

Future<> UserfaultMapping::write_protect_gradually(PageRun run) { return protect_page_tables(list_page_tables(), run); }

UserfaultMapping::PageTables UserfaultMapping::list_page_tables() const {
  PageTables page_tables = closing_page_tables_;
  std::ranges::copy(std::views::values(page_tables_), std::back_inserter(page_tables));
  return page_tables;
}

Future<> UserfaultMapping::protect_page_tables(PageTables page_tables, PageRun range) {
  // A page table that has been removed meanwhile has no writable page.
  std::deque<std::pair<std::weak_ptr<ClientPageTable>, PageRun>> remaining_ranges;
  for (const std::shared_ptr<ClientPageTable>& page_table : std::exchange(page_tables, {})) {
    remaining_ranges.emplace_back(page_table, range);
  }
  while (true) {
    const size_t thread_count = compute_.get_thread_limit() / std::max<size_t>(remaining_ranges.size(), 1);
    for (size_t index = 0; index < std::min(remaining_ranges.size(), compute_.get_thread_limit());) {
      auto& [weak_page_table, remaining_range] = remaining_ranges[index];
      if (const auto page_table = weak_page_table.lock();
          page_table && !page_table->advance_protection(remaining_range, std::max<size_t>(thread_count, 1))) {
        ++index;
      } else {
        remaining_ranges.erase(remaining_ranges.begin() + static_cast<ptrdiff_t>(index));
      }
    }
    if (remaining_ranges.empty()) {
      co_return Ok{};
    }
    co_await sleep_for(loop_, kProtectionPollPeriod);
  }
}

void UserfaultMapping::fail(const PageFault& fault) {
  ClientPageTable* page_table = find_page_table(fault.client);
  if (page_table == nullptr || page_table->allows(fault.page, fault.access)) {
    return;
  }
  if (page_table->allows(fault.page, Access::kRead)) {
    frames_->unmap_frames({fault.page, 1});  // The kernel poisons only an empty entry.
    page_table->record_unmap({fault.page, 1});
  }
  page_table->poison(fault.page);
}

Result<ipc::Descriptors> UserfaultMapping::share_frames(Generation generation) const {
  if (generation == kAnyGeneration || generation != generation_) {
    return make_error(ErrorCode::kUnavailable, "the node does not map generation {} now", generation);
  }
  ipc::Descriptors copies;
  for (const int file : {frames_->get_descriptor(), lease_->get_file().get()}) {
    if (!copies.emplace_back(::fcntl(file, F_DUPFD_CLOEXEC, 0))) {
      return make_system_error("the node cannot duplicate its memfd");
    }
  }
  return copies;
}

Result<> UserfaultMapping::add_client(ClientId client, FileDescriptor userfault, FileDescriptor notice_socket,
                                      std::shared_ptr<ipc::RevocationQueue> revocation_queue) {
  if (page_tables_.contains(client)) {
    return make_error(ErrorCode::kInvalidArgument, "client {} has already registered a mapping", client);
  }
  if (!ipc::wake_threads(userfault.get(), ipc::kAllPages)) {
    return make_error(ErrorCode::kInvalidArgument, "the descriptor from client {} is not a userfaultfd", client);
  }
  Result<std::unique_ptr<PageTableWorker>> worker = PageTableWorker::start(userfault, wait_budget_);
  FLOE_RETURN_IF_ERROR(worker);
  page_tables_[client] =
      std::make_shared<ClientPageTable>(loop_.get_context(), *lease_, *frames_, client, *std::move(worker),
                                        std::move(userfault), std::move(notice_socket), std::move(revocation_queue));
  page_tables_[client]->set_block_handler(
      [this, page_table = std::weak_ptr(page_tables_[client])] { add_blocked_page_table(page_table.lock()); });
  wait_for_faults(client);
  return Ok{};
}

Future<> UserfaultMapping::remove_client(ClientId client) {
  const auto removed = page_tables_.extract(client);
  if (!removed) {
    co_return Ok{};
  }
  const std::shared_ptr<ClientPageTable>& page_table = removed.mapped();
  kept_frames_.forget_tracked_pages();
  if (page_table->get_writable_count() <= kSlicePageCount) {
    page_table->write_protect(ipc::kAllPages);
    co_return Ok{};
  }
  closing_page_tables_.push_back(page_table);
  Future<> protection = protect_page_tables({page_table}, ipc::kAllPages);
  co_await std::move(protection);
  std::erase(closing_page_tables_, page_table);
  co_return Ok{};
}

ClientPageTable* UserfaultMapping::find_page_table(ClientId client) {
  const auto found = page_tables_.find(client);
  return found != page_tables_.end() && !found->second->is_retired() ? found->second.get() : nullptr;
}

void UserfaultMapping::wait_for_faults(ClientId client) {
  page_tables_.at(client)->get_userfault().async_wait(asio::posix::descriptor_base::wait_read,
                                                      guard([this, client](std::error_code error) {
                                                        if (!error && page_tables_.contains(client)) {
                                                          handle_faults(client);
                                                          wait_for_faults(client);
                                                        }
                                                      }));
}

void UserfaultMapping::handle_faults(ClientId client) {
  for (const PageFault& fault : page_tables_.at(client)->read_faults()) {
    // Mapping frames that are still being written or consumed would block the event loop.
    const PageRun chunk{get_chunk(fault.page) * kChunkPageCount, kChunkPageCount};
    if (const PageRun run{fault.page, kFaultLookaheadPageCount}; frames_->has_pending_operations(run, Access::kRead)) {
      frames_->wait_for_writes(run).then(guard([this, fault](const Result<>& /*result*/) { queue_fault(fault); }));
    } else if (fault.access == Access::kWrite && frames_->has_pending_consumers(chunk)) {
      frames_->wait_for_consumers(chunk).then(
          guard([this, fault, stall = begin_stall_()](const Result<>& /*result*/) { queue_fault(fault); }));
    } else {
      queue_fault(fault);
    }
  }
}

void UserfaultMapping::queue_fault(const PageFault& fault) {
  queued_faults_.push_back(fault);
  if (!fault_timer_.is_pending()) {
    handle_queued_faults();
  }
}

// A fault may map several MiB, and after a stop point all tasks fault at once.
void UserfaultMapping::handle_queued_faults() {
  while (!queued_faults_.empty() && fault_time_ < kMaxTurnTime) {
    const PageFault fault = queued_faults_.front();
    queued_faults_.pop_front();
    const TimePoint start_time = loop_.now();
    handle_fault(fault);
    fault_time_ += loop_.now() - start_time;
  }
  if (fault_time_ >= kMaxTurnTime) {
    fault_timer_.start(1us, [this] {
      fault_time_ = {};
      handle_queued_faults();
    });
  }
}

void UserfaultMapping::handle_fault(const PageFault& fault) {
  const auto found = page_tables_.find(fault.client);
  if (found == page_tables_.end()) {
    return;
  }
  ClientPageTable& page_table = *found->second;
  if (page_table.is_retired()) {
    return page_table.wake({fault.page, 1});  // The fault raced with `reset`. Its retry raises SIGBUS.
  }
  const bool is_allowed = page_table.allows(fault.page, fault.access);
  if (page_table.is_blocked()) {
    return;  // `poll_blocked_page_tables` wakes the thread.
  }
  if (is_allowed) {
    page_table.restore(fault.page);
  } else if (fault_handler_) {
    fault_handler_(fault);
  }
}

void UserfaultMapping::wake_all_clients() {
  for (const auto& [client, page_table] : page_tables_) {
    page_table->wake(ipc::kAllPages);
  }
}

void UserfaultMapping::add_blocked_page_table(std::shared_ptr<ClientPageTable> page_table) {
  blocked_page_tables_.push_back(std::move(page_table));
  if (!poll_timer_.is_pending()) {
    poll_timer_.start(kBlockedCallPollPeriod, [this] { poll_blocked_page_tables(); });
  }
}

void UserfaultMapping::poll_blocked_page_tables() {
  for (std::shared_ptr<ClientPageTable>& page_table : std::exchange(blocked_page_tables_, {})) {
    if (page_table->try_unblock()) {
      wake_all_clients();
    } else {
      add_blocked_page_table(std::move(page_table));
    }
  }
}

}  // namespace floe
