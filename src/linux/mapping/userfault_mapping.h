#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>

#include "base/file_descriptor.h"
#include "base/page_set.h"
#include "env/page_mapping.h"
#include "ipc/frame.h"
#include "ipc/revocation_queue.h"
#include "linux/event_loop.h"
#include "linux/mapping/client_lock.h"
#include "linux/mapping/frame_file.h"
#include "linux/mapping/frame_reserve.h"
#include "linux/mapping/frame_view.h"
#include "linux/mapping/kept_frames.h"
#include "linux/mapping/mapping_lease.h"
#include "linux/mapping/page_table_worker.h"

namespace floe {

class ClientPageTable;

/// PageMapping on Linux. The frames are the pages of one sparse memfd for each generation, which every client maps;
/// a client's userfaultfd decides which of them it can access. The node never maps the memfd, so it has no page tables
/// for it. For the event loop's thread only.
class UserfaultMapping : public PageMapping, public AsyncScope {
 public:
  /// Fails, naming the cause, if the kernel lacks a feature or has an unsafe setting. No client can attach before the
  /// first `reset`.
  static Result<std::unique_ptr<UserfaultMapping>> open(EventLoop& loop, ComputePool& compute);

  UserfaultMapping(EventLoop& loop, ComputePool& compute, std::unique_ptr<FrameFile> frames,
                   std::unique_ptr<MappingLease> lease);
  ~UserfaultMapping() override;

  void set_fault_handler(FaultHandler handler) override { fault_handler_ = std::move(handler); }
  void reset(Generation generation) override;
  Future<> wait_for_reset() override;
  uint64_t get_slice_page_count() const override;
  Future<> yield_turn() override;
  Duration read_lease_clock() const override { return ipc::read_lease_clock(); }
  void extend_lease(Duration expiry) override;
  bool has_lease() const override { return lease_->is_valid(); }
  bool has_orphaned_clients() const override { return client_lock_.has_other_holder(); }
  void disconnect_clients(const Error& error) override;
  void disconnect_client(ClientId client, const Error& error) override;
  bool has_client_hung_up(ClientId client) override { return hangup_predicate_ && hangup_predicate_(client); }
  void write_frames(uint64_t offset, const Buffer& source) override;
  void read_frames(uint64_t offset, std::span<std::byte> destination) override;
  Future<> copy_frames(std::vector<PageRun> runs, Buffer destination) override;
  Future<> consume_frames(std::vector<PageRun> runs, ByteConsumer consumer) override;
  void set_stall_handler(Function<std::shared_ptr<void>()> begin_stall) override {
    begin_stall_ = std::move(begin_stall);
  }
  Future<> wait_for_frames(PageRun run) override { return frames_->wait_for_writes(run); }
  void allocate_frames(PageRun run) override;
  void allocate_frames_in_background(std::vector<PageRun> runs) override;
  bool are_frames_busy(PageRun run) override { return frames_->has_pending_operations(run, Access::kWrite); }
  void zero_frames(PageRun run) override;
  void prepare_frames(PageRun run) override;
  void free_frames(PageRun run) override;
  void map(ClientId client, PageRun run, Access access) override;
  void map_runs(std::span<const PageGrant> grants) override;
  void write_protect(PageRun run) override;
  Future<> write_protect_gradually(PageRun run) override;
  /// For about 10 ms, until the client discards the poisoned entry, its other accesses to the page raise SIGBUS too.
  void fail(const PageFault& fault) override;

  /// Fills the FrameReserve with `byte_count` bytes, until the first generation begins.
  void reserve_frames(uint64_t byte_count) { reserve_.start_filling(byte_count); }

  // For ClientServer.

  ClientLock& get_client_lock() { return client_lock_; }
  const MappingLease& get_lease() const { return *lease_; }
  /// Returns descriptors of the memfd and of the lease. Fails with kUnavailable unless `generation` is the current one.
  Result<ipc::Descriptors> share_frames(Generation generation) const;
  /// `handler` runs at the end of every `reset`, and with the error of every `disconnect_clients`.
  void set_reset_handler(Function<void(std::optional<Error>)> handler) { reset_handler_ = std::move(handler); }
  /// `handler` implements `disconnect_client`.
  void set_disconnect_handler(Function<void(ClientId, const Error&)> handler) {
    disconnect_handler_ = std::move(handler);
  }
  /// `predicate` answers `has_client_hung_up`.
  void set_hangup_predicate(Function<bool(ClientId)> predicate) { hangup_predicate_ = std::move(predicate); }
  /// Serves the faults of `client`, which has mapped the memfd of the current generation.
  Result<> add_client(ClientId client, FileDescriptor userfault, FileDescriptor notice_socket,
                      std::shared_ptr<ipc::RevocationQueue> revocation_queue = nullptr);
  /// Withdraws the write access of `client`, whose process may still run, and forgets it. The result is ready at once
  /// unless it has many writable pages.
  Future<> remove_client(ClientId client);
  /// Returns null unless `client` belongs to the current generation.
  ClientPageTable* find_page_table(ClientId client);

 private:
  using PageTables = std::vector<std::shared_ptr<ClientPageTable>>;

  /// Includes `closing_page_tables_`.
  PageTables list_page_tables() const;
  Future<> protect_page_tables(PageTables page_tables, PageRun range);
  Future<> track_truncation(Future<> truncation);
  void wait_for_faults(ClientId client);
  void handle_faults(ClientId client);
  /// Handles `fault` at once, unless faults have taken this turn of the event loop.
  void queue_fault(const PageFault& fault);
  void handle_queued_faults();
  void handle_fault(const PageFault& fault);
  void wake_all_clients();
  void add_blocked_page_table(std::shared_ptr<ClientPageTable> page_table);
  void poll_blocked_page_tables();
  /// Precedes every use of the frames of `run`.
  void clear_stale_frames(PageRun run);
  void free_kept_frames(PageRun run);
  /// Returns the frames of `run` in `halo_view_`, ready for `access`, or nothing.
  std::span<std::byte> find_halo_bytes(PageRun run, Access access);

  EventLoop& loop_;
  ComputePool& compute_;
  std::unique_ptr<FrameFile> frames_;
  FrameReserve reserve_{loop_, compute_};
  /// Pages that count as zero, but whose frames, if any, still hold older bytes. No client maps them.
  PageSet stale_pages_;
  KeptFrames kept_frames_;
  FrameView halo_view_;
  std::unique_ptr<MappingLease> lease_;
  ClientLock client_lock_;
  Generation generation_ = kAnyGeneration;
  FaultHandler fault_handler_;
  Function<std::shared_ptr<void>()> begin_stall_ = [] { return nullptr; };
  Function<void(std::optional<Error>)> reset_handler_;
  Function<void(ClientId, const Error&)> disconnect_handler_;
  Function<bool(ClientId)> hangup_predicate_;
  WaitBudget wait_budget_;
  absl::btree_map<ClientId, std::shared_ptr<ClientPageTable>> page_tables_;
  /// Includes those of removed clients, whose frames may still be hidden.
  PageTables blocked_page_tables_;
  /// Those of removed clients that can still write. They get no new entry.
  PageTables closing_page_tables_;
  size_t truncation_count_ = 0;  ///< The memfds of earlier generations that still have frames.
  Condition truncation_completed_;
  TimePoint yield_time_;  ///< When `yield_turn` last let other events run.
  std::deque<PageFault> queued_faults_;
  Duration fault_time_{};  ///< Spent on faults since they last yielded to other events.
  Timer fault_timer_{loop_};
  Timer poll_timer_{loop_};
  Timer kept_frame_timer_{loop_};
};

}  // namespace floe
