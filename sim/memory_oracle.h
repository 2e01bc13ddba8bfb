#pragma once

#include <map>
#include <set>

#include "sim/env/simulated_world.h"
#include "sim/memory_model.h"

namespace floe::sim {

/// One instant of the memory of one generation.
struct Instant {
  Generation generation = kAnyGeneration;
  Version version = 0;
  /// Identifies the last store by a plain client that this memory contains, in any generation. 0 if there is none.
  uint64_t last_plain_store = 0;
};

/// Observes the mappings of a world, keeps a model of each generation, and aborts at the instant of a violation:
///  - a load does not return the latest store;
///  - a client accesses its generation after a later one has been written;
///  - a page is writable on one node while another node of its generation can access it.
/// It also hashes every access and packet, so that two runs can be compared.
class MemoryOracle {
 public:
  /// Called before each store takes effect.
  using StoreObserver = Function<void(NodeId node, Generation generation, bool is_plain)>;

  explicit MemoryOracle(SimulatedWorld& world);
  MemoryOracle(const MemoryOracle&) = delete;
  MemoryOracle& operator=(const MemoryOracle&) = delete;

  /// Call it for each machine that is added to the world later.
  void observe_machine(NodeId node);
  /// `checker` then gets each load and store in place of the model.
  void set_access_checker(Function<void(NodeId, const WordAccess&, bool is_plain)> checker) {
    access_checker_ = std::move(checker);
  }
  void set_store_observer(StoreObserver observer) { store_observer_ = std::move(observer); }

  /// `generation` begins with the memory of `base`, which is all zeros by default.
  void begin_generation(Generation generation, const Instant& base = {});
  /// Returns the present instant of `generation`, which is its first if it has not begun.
  Instant get_instant(Generation generation) { return histories_[generation].get_instant(generation); }
  uint64_t get_trace_hash() const { return trace_hash_; }

  /// Returns a value that no word has held.
  uint64_t make_unique_value() { return ++unique_value_count_ << 24; }
  /// Announces a WriteMemoryRequest of unique values. Each word takes effect when it first appears in a frame.
  void begin_write(const Words& words);
  /// Returns how many of `words` have taken effect. The others must never do so.
  size_t end_write(const Words& words);
  /// Announces a DiscardMemoryRequest of `run`, and returns its id. Each page takes effect when a node zeroes it.
  uint64_t begin_discard(Generation generation, PageRun run, bool is_plain);
  /// Checks that each page of the acknowledged request has been zero. One that failed may still take effect.
  void end_discard(uint64_t discard_id);
  /// Returns the instant at which a ReadMemoryRequest begins, with no version if `generation` is already stale.
  std::optional<Instant> begin_read(Generation generation);
  /// Checks that each page of the request's result is as of one instant since `start`.
  void check_read(uint64_t offset, std::span<const std::byte> bytes, const std::optional<Instant>& start) const;
  /// Whether all of `bytes` are as of one instant from `first` to the version `last` of its generation.
  bool matches_one_instant(uint64_t offset, std::span<const std::byte> bytes, const Instant& first, Version last) const;

 private:
  struct History {
    Instant get_instant(Generation generation) const { return {generation, model.get_version(), last_plain_store}; }

    MemoryModel model;
    uint64_t last_plain_store = 0;
  };

  struct PendingDiscard {
    Generation generation;
    PageRun run;
    bool is_plain;
    std::optional<Instant> start;
  };

  Generation get_generation(NodeId node) const { return world_.get_machine(node).mapping.get_generation(); }
  void handle_access(NodeId node, const WordAccess& access);
  void handle_frame_write(NodeId node, uint64_t offset, std::span<const std::byte> bytes);
  void handle_zeroing(NodeId node, PageRun run);
  void apply_store(NodeId node, uint64_t offset, uint64_t value, bool is_plain);
  void check_current(NodeId node) const;
  void check_exclusive(NodeId node, PageRun run, Access access);
  void add_to_trace(std::initializer_list<uint64_t> values);

  SimulatedWorld& world_;
  StoreObserver store_observer_;
  Function<void(NodeId, const WordAccess&, bool is_plain)> access_checker_;
  std::map<Generation, History> histories_;
  Generation last_written_generation_ = kAnyGeneration;
  std::set<std::pair<uint64_t, uint64_t>> pending_writes_;  ///< Offsets and values.
  std::map<uint64_t, PendingDiscard> pending_discards_;
  uint64_t discard_count_ = 0;
  uint64_t plain_store_count_ = 0;
  uint64_t unique_value_count_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace floe::sim
