#include "linux/mapping/client_page_table.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

#include "base/system_error.h"
#include "ipc/userfault.h"

namespace floe {
namespace {

// The kernel's ABI, which headers before Linux 6.6 lack.
constexpr uint64_t kContinueModeWriteProtect = uint64_t{1} << 1;
constexpr unsigned long kPoisonRequest = _IOWR(UFFDIO, 0x08, uffdio_continue);  // uffdio_poison has the same size.

/// 4 MiB of page tables. Keeping some spares a chunk that is emptied and mapped again at every step.
constexpr size_t kMaxEmptyChunkCount = 1024;

/// One ioctl takes about 0.2 ms for so many pages, and a copy of their frames 10 ms.
constexpr uint64_t kMaxIoctlPageCount = 2048;
/// The slices for each thread of one background call, which outlasts several polls of the event loop.
constexpr size_t kMaxQueuedSliceCount = 32;

/// Each ioctl costs a TLB shootdown, so one covers all runs of a chunk. The pages between them share their page table,
/// and protecting those allocates nothing.
std::vector<PageRun> merge_runs(const std::vector<PageRun>& runs) {
  std::vector<PageRun> merged_runs;
  for (const PageRun run : runs) {
    if (!merged_runs.empty() && get_chunk(run.first) <= get_chunk(merged_runs.back().end())) {
      merged_runs.back().count = run.end() - merged_runs.back().first;
    } else {
      merged_runs.push_back(run);
    }
  }
  return merged_runs;
}

constexpr PageRun get_chunk_pages(uint64_t chunk) { return {chunk * kChunkPageCount, kChunkPageCount}; }

}  // namespace

ClientPageTable::ClientPageTable(asio::io_context& context, const MappingLease& lease, FrameFile& frames,
                                 ClientId client, std::unique_ptr<PageTableWorker> worker, FileDescriptor userfault,
                                 FileDescriptor notice_socket, std::shared_ptr<ipc::RevocationQueue> revocation_queue)
    : lease_(lease),
      frames_(&frames),
      client_(client),
      worker_(std::move(worker)),
      userfault_(context, userfault.release()),
      notice_socket_(std::move(notice_socket)),
      revocations_(std::move(revocation_queue)) {
  userfault_.native_non_blocking(true);
}

bool ClientPageTable::try_unblock() {
  const std::optional<PageTableWorker::Outcome> outcome = worker_->take_late_outcome();
  if (!outcome) {
    return false;
  }
  if (!protecting_runs_.empty()) {
    record_protection(*outcome);
  } else if (blocked_call_.request == UFFDIO_CONTINUE && !is_retired()) {
    for (const PageRun run : blocked_call_.runs) {
      frames_->reveal_frames(run);
    }
  } else if (blocked_call_.request == kPoisonRequest && outcome->error_number == 0) {
    send_notice(blocked_call_.runs.front());
  }
  return true;
}

bool ClientPageTable::allows(PageIndex page, Access access) {
  interrupt_protection();
  apply_revocations();
  return (access == Access::kWrite ? writable_ : mapped_).contains(page);
}

std::vector<PageFault> ClientPageTable::read_faults() {
  std::array<uffd_msg, 64> messages;
  const ssize_t size = std::max<ssize_t>(0, ::read(userfault_.native_handle(), messages.data(), sizeof(messages)));
  std::vector<PageFault> faults;
  for (const uffd_msg& message : std::span(messages).first(static_cast<size_t>(size) / sizeof(uffd_msg))) {
    const PageIndex page = (message.arg.pagefault.address - kSpaceAddress) / kPageSize;
    const bool is_write = (message.arg.pagefault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0;
    if (message.event == UFFD_EVENT_PAGEFAULT && page < kSpacePageCount) {
      faults.push_back({client_, message.arg.pagefault.feat.ptid, page, is_write ? Access::kWrite : Access::kRead});
    }
  }
  return faults;
}

void ClientPageTable::map(PageRun run, Access access) {
  interrupt_protection();
  if (is_blocked()) {
    return;
  }
  apply_revocations();
  revocations_.cancel_requests(run);
  if (access == Access::kWrite) {
    for (const PageRun unwritable_run : writable_.find_gaps(run)) {
      for (const PageRun read_only_run : mapped_.find_runs(unwritable_run)) {
        change_protection({&read_only_run, 1}, 0);
      }
    }
    writable_.insert(run);
  }
  for (const PageRun absent_run : mapped_.find_gaps(run)) {
    install_entries(absent_run, access);
  }
  record_mapped_run(run);
}

void ClientPageTable::record_mapped_run(PageRun run) {
  empty_chunks_.erase(empty_chunks_.lower_bound(get_chunk(run.first)),
                      empty_chunks_.upper_bound(get_chunk(run.end() - 1)));
  mapped_.insert(run);
}

// An ioctl that fails leaves less access than is recorded, which the next fault restores.
void ClientPageTable::map_runs(std::span<const PageGrant> grants) {
  interrupt_protection();
  apply_revocations();
  PageTableWorker::Call call{.request = UFFDIO_CONTINUE, .mode = kContinueModeWriteProtect};
  for (const auto& [client, run, access, last_phase] : grants) {
    const bool is_usual = access == Access::kRead
                              ? !maps_any_page(run) && frames_->find_visible_runs(run) == std::vector{run}
                              : mapped_.count(run) == run.count;
    if (!is_usual) {
      map(run, access);
    } else if (access == Access::kRead) {
      call.runs.push_back(run);
    } else {
      call.unprotected_runs.push_back(run);
    }
  }
  if (is_blocked()) {
    return;
  }
  for (const PageRun run : call.runs) {
    revocations_.cancel_requests(run);
    unmapping_.erase(run);
    record_mapped_run(run);
  }
  for (const PageRun run : call.unprotected_runs) {
    revocations_.cancel_requests(run);
    writable_.insert(run);
  }
  call.lease_expiry = lease_.get_expiry();
  const std::optional<PageTableWorker::Outcome> outcome =
      call.runs.empty() && call.unprotected_runs.empty() ? PageTableWorker::Outcome() : run_call(call);
  if (!outcome) {
    for (const PageRun run : call.unprotected_runs) {
      frames_->unmap_frames(run);  // As in `change_protection`.
    }
    return;
  }
  if (outcome->error_number != 0) {
    wake(ipc::kAllPages);
  }
  for (const PageGrant& grant : grants) {
    if (grant.last_phase != 0) {
      revocations_.request_revocation(grant.run, grant.access, grant.last_phase);
    }
  }
}

void ClientPageTable::apply_revocations() {
  revocations_.take_confirmations([this](PageRun run, Access access) {
    if (access == Access::kWrite) {
      writable_.erase(run);
    } else {
      forget_entries(run);
    }
  });
}

void ClientPageTable::write_protect(PageRun run) {
  apply_revocations();
  revocations_.cancel_requests(run);
  if (const std::vector<PageRun> runs = merge_runs(writable_.find_spans(run)); !runs.empty()) {
    writable_.clear(run);
    change_protection(runs, UFFDIO_WRITEPROTECT_MODE_WP);
  }
}

bool ClientPageTable::advance_protection(PageRun& range, size_t thread_count) {
  if (!protecting_runs_.empty() && !is_blocked()) {
    if (const std::optional<PageTableWorker::Outcome> outcome = worker_->take_late_outcome()) {
      record_protection(*outcome);
    } else if (is_blocked()) {
      block_handler_();
    } else {
      return false;
    }
  }
  const bool was_queue_empty = queued_runs_.empty();
  for (size_t count = 0; was_queue_empty && range.count > 0 && count < kMaxQueuedSliceCount * thread_count; ++count) {
    const PageRun slice = writable_.find_slice(range, kMaxIoctlPageCount);
    std::ranges::copy(merge_runs(writable_.find_spans(slice)), std::back_inserter(queued_runs_));
    range = {slice.end(), range.count - slice.count};
  }
  if (is_blocked()) {
    // The call in progress may still have to protect its runs, so they are copied too.
    for (const PageRun run : protecting_runs_) {
      if (writable_.contains_any(run)) {
        write_protect(run);
        return false;
      }
    }
    if (!queued_runs_.empty()) {
      write_protect(queued_runs_.front());
      queued_runs_.pop_front();
    }
    return queued_runs_.empty() && range.count == 0;
  }
  if (queued_runs_.empty()) {
    return range.count == 0;
  }
  protecting_runs_.assign(queued_runs_.begin(), queued_runs_.end());
  queued_runs_.clear();
  worker_->start_call({.request = UFFDIO_WRITEPROTECT,
                       .runs = {protecting_runs_.begin(), protecting_runs_.end()},
                       .mode = UFFDIO_WRITEPROTECT_MODE_WP,
                       .thread_count = thread_count});
  return false;
}

void ClientPageTable::interrupt_protection() {
  if (protecting_runs_.empty() || is_blocked()) {
    return;
  }
  if (const std::optional<PageTableWorker::Outcome> outcome = worker_->interrupt_call()) {
    record_protection(*outcome);
  } else {
    block_handler_();
  }
}

void ClientPageTable::record_protection(const PageTableWorker::Outcome& outcome) {
  for (size_t index = 0; const PageRun run : std::exchange(protecting_runs_, {})) {
    if (index++ < outcome.run_count) {
      writable_.clear(run);
    } else if (!is_retired()) {
      queued_runs_.push_back(run);
    }
  }
}

void ClientPageTable::restore(PageIndex page) {
  const PageRun rest_of_chunk{page, get_chunk_end(page) - page};
  if (writable_.contains(page)) {
    // The client may have protected the entries for a request that has been cancelled.
    const PageRun run = writable_.find_runs(rest_of_chunk).front();
    revocations_.cancel_requests(run);
    change_protection({&run, 1}, 0);
    install_entries(run, Access::kWrite);
  } else {
    install_entries(writable_.find_gaps(mapped_.find_runs(rest_of_chunk).front()).front(), Access::kRead);
  }
}

void ClientPageTable::record_unmap(PageRun run) {
  revocations_.cancel_requests(run);
  forget_entries(run);
  if (empty_chunks_.size() > kMaxEmptyChunkCount) {
    reclaim_empty_chunks();
  }
}

void ClientPageTable::forget_entries(PageRun run) {
  writable_.clear(run);
  for (const PageRun removed_run : mapped_.erase(run)) {
    for (uint64_t chunk = get_chunk(removed_run.first); chunk <= get_chunk(removed_run.end() - 1); ++chunk) {
      if (!maps_any_page(get_chunk_pages(chunk))) {
        empty_chunks_.insert(chunk);
      }
    }
  }
}

void ClientPageTable::begin_unmap(PageRun run) {
  unmapping_ = {};
  for (const PageRun mapped_run : mapped_.find_runs(run)) {
    unmapping_.insert(mapped_run);
  }
}

void ClientPageTable::end_unmap() {
  for (const PageRun run : unmapping_.erase(ipc::kAllPages)) {
    record_unmap(run);
  }
}

void ClientPageTable::poison(PageIndex page) {
  const PageRun run{page, 1};
  // Poison with no notice would be permanent. While the client's queue is full, the thread faults again instead.
  if (can_send_notice()) {
    clear_markers(run);
    if (const auto outcome = run_call({.request = kPoisonRequest, .runs = {run}});
        outcome && outcome->error_number == 0) {
      send_notice(run);
    }
  }
  wake(run);
}

void ClientPageTable::wake(PageRun run) { ipc::wake_threads(userfault_.native_handle(), run); }

void ClientPageTable::retire() {
  frames_ = nullptr;
  mapped_ = {};
  writable_ = {};
  queued_runs_.clear();
  empty_chunks_.clear();
  wake(ipc::kAllPages);
}

std::optional<PageTableWorker::Outcome> ClientPageTable::run_call(const PageTableWorker::Call& call) {
  interrupt_protection();
  if (is_blocked()) {
    return std::nullopt;
  }
  const std::optional<PageTableWorker::Outcome> outcome = worker_->run_call(call);
  if (!outcome) {
    blocked_call_ = call;
    // The call cannot be cancelled, and would map whatever frames the pages have by the time that it proceeds.
    if (call.request == UFFDIO_CONTINUE) {
      for (const PageRun run : call.runs) {
        frames_->hide_frames(run);
      }
    }
    block_handler_();
  }
  return outcome;
}

void ClientPageTable::install_entries(PageRun run, Access access) {
  unmapping_.erase(run);
  revocations_.cancel_requests(run);
  for (const PageRun visible_run : frames_->find_visible_runs(run)) {
    install_visible_entries(visible_run, access);
  }
}

void ClientPageTable::install_visible_entries(PageRun run, Access access) {
  // One call may not span two of the kernel's virtual memory areas, and mbind, madvise, mlock and mprotect split the
  // client's mapping into several. The length is halved at each ENOENT, and doubled at each success.
  uint64_t max_page_count = run.count;
  while (run.count > 0) {
    const PageRun part{run.first, std::min(run.count, max_page_count)};
    const auto outcome = run_call({.request = UFFDIO_CONTINUE,
                                   .runs = {part},
                                   .mode = access == Access::kRead ? kContinueModeWriteProtect : 0,
                                   .lease_expiry = lease_.get_expiry()});
    if (!outcome) {
      return;
    }
    const int error_number = outcome->error_number;
    const uint64_t installed_count = outcome->page_count;
    if (installed_count > 0) {
      run = {run.first + installed_count, run.count - installed_count};
      max_page_count = 2 * part.count;
    } else if (!lease_.is_valid()) {
      return;  // The renewal of a lease wakes every thread.
    } else if (error_number == ENOENT && part.count > 1) {
      max_page_count = part.count / 2;
    } else {
      if (error_number == EFAULT) {
        spdlog::error("a client has removed the frame of page {} with MADV_REMOVE: client {} cannot access it",
                      run.first, client_);
        poison(run.first);
      }
      // Otherwise the entry exists, the client is exiting or has unmapped the page, or the kernel is short of memory.
      // A thread that still needs a page faults again, and `restore` starts at that page.
      return wake(run);
    }
  }
}

void ClientPageTable::change_protection(std::span<const PageRun> runs, uint64_t mode) {
  if (run_call({.request = UFFDIO_WRITEPROTECT, .runs = {runs.begin(), runs.end()}, .mode = mode})) {
    return;
  }
  // If the call proceeds later, it finds no entry to change.
  for (const PageRun run : runs) {
    for (const PageRun mapped_run : mapped_.find_runs(run)) {
      frames_->unmap_frames(mapped_run);
    }
  }
}

void ClientPageTable::reclaim_empty_chunks() {
  while (!empty_chunks_.empty() && can_send_notice()) {
    PageRun run{get_chunk_pages(*empty_chunks_.begin()).first, 0};
    while (empty_chunks_.erase(get_chunk(run.end())) != 0) {
      run.count += kChunkPageCount;
    }
    clear_markers(run);
    send_notice(run);
  }
}

bool ClientPageTable::can_send_notice() const {
  pollfd entry{.fd = notice_socket_.get(), .events = POLLOUT};
  return ::poll(&entry, 1, 0) == 1 && entry.revents == POLLOUT;
}

void ClientPageTable::send_notice(PageRun run) {
  const ipc::DiscardNotice notice{run};
  ::send(notice_socket_.get(), &notice, sizeof(notice), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace floe
