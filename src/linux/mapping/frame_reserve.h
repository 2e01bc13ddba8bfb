#pragma once

#include <memory>
#include <vector>

#include "base/async_scope.h"
#include "base/discardable_memory.h"
#include "env/clock.h"
#include "env/compute_pool.h"

namespace floe {

/// Memory that a node touches while it waits for its cluster, and frees just before frames are allocated.
///
/// A virtual machine's host backs each page at its first touch, which takes up to 7 s a GB, and takes free pages back
/// after seconds. The kernel allocates the pages that were freed last, so the frames get backed ones. It may reclaim
/// the reserve at any time. For the event loop's thread only.
class FrameReserve : public AsyncScope {
 public:
  static constexpr size_t kBlockSize = size_t{8} << 20;
  /// The rest of the reserve is freed once no block has been added or released for this long.
  static constexpr Duration kMaxIdleTime = 2min;

  FrameReserve(Clock& clock, ComputePool& compute) : compute_(compute), idle_timer_(clock) {}

  /// Touches `byte_count` bytes, until `stop_filling`. It leaves one thread of the compute pool to others.
  void start_filling(uint64_t byte_count);
  /// Also makes every later `start_filling` do nothing.
  void stop_filling() { is_stopped_ = true; }
  /// Precedes the allocation of `byte_count` bytes of frames.
  void release_bytes(uint64_t byte_count);
  uint64_t get_size() const { return blocks_.size() * kBlockSize; }

 private:
  Future<> add_blocks();
  void restart_idle_timer();

  ComputePool& compute_;
  std::vector<std::unique_ptr<DiscardableMemory>> blocks_;
  uint64_t missing_block_count_ = 0;
  uint64_t released_size_ = 0;  ///< The freed bytes that no frames have taken yet.
  bool is_stopped_ = false;
  Timer idle_timer_;
};

}  // namespace floe
