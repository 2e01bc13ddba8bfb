#pragma once

#include <absl/container/btree_set.h>

#include <asio/posix/stream_descriptor.hpp>
#include <deque>
#include <vector>

#include "base/file_descriptor.h"
#include "base/page_set.h"
#include "env/page_mapping.h"
#include "linux/mapping/frame_file.h"
#include "linux/mapping/mapping_lease.h"
#include "linux/mapping/page_table_worker.h"
#include "linux/mapping/revocation_tracker.h"

namespace floe {

/// One client's page table entries for the space, controlled through its userfaultfd.
///
/// Invariant: the kernel's entries allow no more than `mapped_` and `writable_` do. They may allow less, because the
/// kernel and the client can drop an entry at any time. Every call also works while the client is stopped or exiting.
///
/// The page table is *blocked* from the timeout of an ioctl until `try_unblock` succeeds. It then gets no new entry,
/// and the invariant is kept through the FrameFile, which needs no lock of the client.
///
/// Write protection can also run in the background. Its pages stay in `writable_` until the worker has reported them,
/// so every method that reads `writable_` or makes an ioctl first interrupts it.
class ClientPageTable {
 public:
  ClientPageTable(asio::io_context& context, const MappingLease& lease, FrameFile& frames, ClientId client,
                  std::unique_ptr<PageTableWorker> worker, FileDescriptor userfault, FileDescriptor notice_socket,
                  std::shared_ptr<ipc::RevocationQueue> revocation_queue);

  /// `handler` runs inside the call in which the page table becomes blocked.
  void set_block_handler(Callback handler) { block_handler_ = std::move(handler); }
  bool is_blocked() const { return worker_->is_blocked(); }
  /// Returns false while the ioctl that timed out is in progress. After true, wake the threads of all clients.
  bool try_unblock();

  bool is_retired() const { return frames_ == nullptr; }
  asio::posix::stream_descriptor& get_userfault() { return userfault_; }
  bool allows(PageIndex page, Access access);
  uint64_t get_writable_count() const { return writable_.size(); }
  bool maps_any_page(PageRun run) const { return mapped_.contains_any(run); }
  std::vector<PageRun> find_mapped_runs(PageRun run) const { return mapped_.find_runs(run); }

  /// Returns a bounded batch of the pending faults, without blocking.
  std::vector<PageFault> read_faults();

  void map(PageRun run, Access access);
  /// Makes one call of the worker for all that is usual in a halo. `grants` are for this client.
  void map_runs(std::span<const PageGrant> grants);
  /// Records the access that the client has given up by itself.
  void apply_revocations();
  void write_protect(PageRun run);
  /// Advances the background write protection, and removes the pages that it has queued from the front of `range`.
  /// Returns true once all of `range` has been protected. While blocked, each call copies a slice of frames.
  bool advance_protection(PageRun& range, size_t thread_count);
  /// Installs the entry of an allowed `page`, and of those after it, again if they were dropped, and wakes the threads
  /// blocked on it.
  void restore(PageIndex page);
  /// Records that a hole punch has removed the entries of `run`.
  void record_unmap(PageRun run);
  /// Between these two calls the client drops its entries of `run`. The second records the removal of those that were
  /// not installed again meanwhile.
  void begin_unmap(PageRun run);
  void end_unmap();
  /// Makes accesses to `page`, which has no entry, raise SIGBUS until the client has discarded the entry.
  void poison(PageIndex page);
  void wake(PageRun run);
  /// Records that the client's memfd was truncated, and wakes all its threads.
  void retire();

 private:
  /// Returns nothing if the page table is or becomes blocked.
  std::optional<PageTableWorker::Outcome> run_call(const PageTableWorker::Call& call);
  /// Skips hidden frames.
  void install_entries(PageRun run, Access access);
  /// Stops at the first entry that exists or cannot be installed. Poisons that entry if its frame has been removed.
  void install_visible_entries(PageRun run, Access access);
  void change_protection(std::span<const PageRun> runs, uint64_t mode);
  void interrupt_protection();
  void record_protection(const PageTableWorker::Outcome& outcome);
  /// Unprotecting is what removes the marker that a write-protected entry leaves behind. `run` is not mapped.
  void clear_markers(PageRun run) { change_protection({&run, 1}, 0); }
  void record_mapped_run(PageRun run);
  /// As `record_unmap`, but leaves `revocations_` alone.
  void forget_entries(PageRun run);
  void reclaim_empty_chunks();
  bool can_send_notice() const;
  void send_notice(PageRun run);

  const MappingLease& lease_;
  FrameFile* frames_;  ///< Null once retired.
  ClientId client_;
  std::unique_ptr<PageTableWorker> worker_;  ///< Outlives `userfault_`.
  PageTableWorker::Call blocked_call_;
  std::deque<PageRun> queued_runs_;       ///< To protect in the background.
  std::vector<PageRun> protecting_runs_;  ///< Those of the worker's background call, if it has one.
  Callback block_handler_;
  asio::posix::stream_descriptor userfault_;
  FileDescriptor notice_socket_;
  RevocationTracker revocations_;
  PageSet mapped_;
  PageSet writable_;   ///< A subset of `mapped_`.
  PageSet unmapping_;  ///< The pages of `begin_unmap` that have not been installed since.
  /// Chunks with no mapped page, for each of which the kernel still keeps a page table.
  absl::btree_set<uint64_t> empty_chunks_;
};

}  // namespace floe
