#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>

#include "base/buffer.h"
#include "env/clock.h"
#include "env/page_mapping.h"
#include "env/random.h"
#include "sim/env/scheduler.h"

namespace floe::sim {

struct MappingOptions {
  Duration fault_delay = 10us;  ///< A fault is reported after up to this long.
  Duration wake_delay = 30us;   ///< A woken thread retries after up to this long.
  double long_wake_delay_probability = 0.02;
  Duration long_wake_delay = 3ms;
  double duplicate_fault_probability = 0.05;
  Duration copy_delay = 200us;  ///< A copy off the event loop takes up to this long.
  uint64_t slice_page_count = 8192;
  Duration yield_delay = 20us;  ///< `yield_turn` takes up to this long.
  /// The processor time for each page, from journal/large-nodes.md.
  Duration protection_time = 100ns;
  Duration freeing_time = 300ns;
  Duration entry_time = 20ns;  ///< For each unit of PageTable::get_visit_count.
};

/// A thread of a client. It executes one instruction at a time.
struct ClientThread {
  ClientId client{};
  uint32_t thread_id = 0;

  auto operator<=>(const ClientThread&) const = default;
};

/// A load or a store of the word at byte `offset` of the space.
struct WordAccess {
  ClientId client{};
  Access access = Access::kRead;
  uint64_t offset = 0;
  uint64_t value = 0;
};

/// Each is optional, and is called at the instant of its event.
struct MappingObservers {
  Function<void(const WordAccess& access)> on_access;
  Function<void(PageRun run, Access access)> on_map;
  Function<void(uint64_t offset, std::span<const std::byte> bytes)> on_write_frames;
  Function<void(PageRun run)> on_zero_frames;
};

/// Sparse frames, the page tables of clients, and the instructions of their threads. It aborts on any call that
/// violates the contract of PageMapping.
///
/// Instructions operate on aligned 64-bit words. One that has its permissions takes effect before the call returns.
/// Otherwise it faults and, once woken, retries after a delay in which it may lose them again. SIGBUS is kRolledBack
/// after `reset`, and kUnavailable after `fail`.
class SimulatedMapping : public PageMapping, public AsyncScope {
 public:
  SimulatedMapping(MachineClock& clock, uint64_t seed, MappingOptions options = {});

  void set_fault_handler(FaultHandler handler) override { fault_handler_ = std::move(handler); }
  void reset(Generation generation) override;
  Future<> wait_for_reset() override;
  uint64_t get_slice_page_count() const override { return options_.slice_page_count; }
  Future<> yield_turn() override;
  Duration read_lease_clock() const override { return clock_.get_boot_time().time_since_epoch(); }
  void extend_lease(Duration expiry) override;
  bool has_lease() const override { return read_lease_clock() < lease_expiry_; }
  void write_frames(uint64_t offset, const Buffer& source) override;
  void read_frames(uint64_t offset, std::span<std::byte> destination) override;
  /// `destination` is filled only when the result becomes ready.
  Future<> copy_frames(std::vector<PageRun> runs, Buffer destination) override;
  Future<> consume_frames(std::vector<PageRun> runs, ByteConsumer consumer) override;
  Future<> wait_for_frames(PageRun run) override;
  void allocate_frames(PageRun run) override;
  void allocate_frames_in_background(std::vector<PageRun> runs) override;
  bool are_frames_busy(PageRun run) override;
  void zero_frames(PageRun run) override;
  void free_frames(PageRun run) override;
  void map(ClientId client, PageRun run, Access access) override;
  void write_protect(PageRun run) override;
  Future<> write_protect_gradually(PageRun run) override;
  void fail(const PageFault& fault) override;

  /// Returns the generation of the new client, or kUnavailable if none can attach.
  Result<Generation> attach_client(ClientId client);
  /// Ends the client's instructions with kRolledBack.
  void detach_client(ClientId client);

  Future<uint64_t> load(ClientThread thread, uint64_t offset);
  /// Returns `value`.
  Future<uint64_t> store(ClientThread thread, uint64_t offset, uint64_t value);
  /// Returns the previous value.
  Future<uint64_t> fetch_add(ClientThread thread, uint64_t offset, uint64_t addend);
  /// Copies a word and returns it. The instruction needs both pages at once.
  Future<uint64_t> copy_word(ClientThread thread, uint64_t source_offset, uint64_t destination_offset);

  void set_observers(MappingObservers observers) { observers_ = std::move(observers); }
  Generation get_generation() const { return generation_; }
  bool is_attached(ClientId client) const { return clients_.contains(client); }
  /// The strongest access that any client has to `page`.
  std::optional<Access> get_access(PageIndex page) const;
  std::optional<Access> get_access(ClientId client, PageIndex page) const;
  bool has_frame(PageIndex page) const { return frames_.contains(page); }
  size_t get_frame_count() const { return frames_.size(); }
  uint64_t get_fault_count() const { return fault_count_; }
  /// The faults whose threads have not been woken.
  std::vector<PageFault> get_pending_faults() const;

 private:
  /// Stores `addend` plus the word at `source`, if any, at `destination`, if any.
  struct Instruction {
    std::optional<uint64_t> source;
    std::optional<uint64_t> destination;
    uint64_t addend = 0;
  };
  struct BlockedThread {
    PageFault fault;
    Promise<> wakeup;
  };
  struct Client {
    absl::btree_map<PageIndex, Access> page_table;
    std::map<uint32_t, BlockedThread> blocked_threads;
  };

  /// Returns the number of entries that were writable.
  uint64_t protect_entries(PageRun run);
  Future<uint64_t> execute(ClientThread thread, Instruction instruction);
  std::optional<PageFault> find_fault(ClientThread thread, const Instruction& instruction) const;
  Future<> raise_fault(const PageFault& fault);
  uint64_t retire(ClientId client, const Instruction& instruction);
  void access_word(WordAccess& access);
  std::span<std::byte> get_frame_suffix(uint64_t offset, size_t max_size);

  MachineClock& clock_;
  Random random_;
  MappingOptions options_;
  MappingObservers observers_;
  FaultHandler fault_handler_;
  Generation generation_ = kAnyGeneration;
  uint64_t reset_count_ = 0;
  TimePoint reset_end_time_;
  Duration lease_expiry_{};
  Condition lease_changed_;
  uint64_t fault_count_ = 0;
  absl::btree_map<PageIndex, Buffer> frames_;
  std::map<ClientId, Client> clients_;
};

}  // namespace floe::sim
