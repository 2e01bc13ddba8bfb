#pragma once

#include "sim/env/simulated_world.h"
#include "sim/memory_model.h"

namespace floe::sim {

/// Observes every machine of a world, and aborts at the instant of a violation:
///  - a load of a tracked page does not return the latest store;
///  - a page is writable on one node while another node of its generation can access it;
///  - a store takes effect while the space is frozen.
/// It also hashes every access and packet, so that two runs can be compared.
class MemoryOracle {
 public:
  explicit MemoryOracle(SimulatedWorld& world);
  MemoryOracle(const MemoryOracle&) = delete;
  MemoryOracle& operator=(const MemoryOracle&) = delete;

  /// `pages` are zero-filled, and from now on only simulated instructions and announced writes change them.
  void track_pages(PageRun pages) { tracked_pages_ = pages; }
  PageRun get_tracked_pages() const { return tracked_pages_; }
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  bool is_frozen() const { return is_frozen_; }
  const MemoryModel& get_model() const { return model_; }
  uint64_t get_trace_hash() const { return trace_hash_; }

  /// Returns a value that no word has held.
  uint64_t make_unique_value() { return ++unique_value_count_ << 24; }

  /// Announces a WriteMemoryRequest of unique values. Each word takes effect when it first appears in a frame.
  void begin_write(const Words& words);
  /// Returns how many of `words` have taken effect. The others must never do so.
  size_t end_write(const Words& words);
  /// Checks that each page of a ReadMemoryRequest's result is as of one instant since `first_version`.
  void check_read(uint64_t offset, std::span<const std::byte> bytes, Version first_version) const;

  void roll_back(Version version);

 private:
  void handle_access(NodeId node, const WordAccess& access);
  void handle_frame_write(NodeId node, uint64_t offset, std::span<const std::byte> bytes);
  void apply_store(NodeId node, uint64_t offset, uint64_t value);
  void check_exclusive(NodeId node, PageRun run, Access access);
  void add_to_trace(std::initializer_list<uint64_t> values);

  SimulatedWorld& world_;
  MemoryModel model_;
  PageRun tracked_pages_;
  std::set<std::pair<uint64_t, uint64_t>> pending_writes_;  ///< Offsets and values.
  bool is_frozen_ = false;
  uint64_t unique_value_count_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace floe::sim
