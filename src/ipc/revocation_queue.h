// Through this shared memory a node asks a task to give up its access to pages when it ends a phase, and the task
// confirms that. The task can drop an entry and leave its frame, which the node cannot, and needs no hand-off and no
// interrupt of another core to do so. A request that is not confirmed costs only time: the node revokes the access
// itself.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>

#include "base/file_descriptor.h"
#include "base/pages.h"
#include "base/result.h"

namespace floe::ipc {

struct Revocation {
  /// Identifies the request.
  uint64_t number = 0;
  uint64_t phase = 0;
  PageIndex first_page = 0;
  uint32_t page_count = 0;
  /// If not 0, the pages stay readable.
  uint32_t is_write_only = 0;
};

/// For one producer and one consumer. Whatever one of them stores, the other makes no access outside the ring.
class RevocationRing {
 public:
  static constexpr uint64_t kCapacity = 8192;

  /// Returns false if the ring is full.
  bool push_revocation(const Revocation& revocation) {
    const uint64_t index = end_index_.load(std::memory_order_relaxed);
    if (index - first_index_.load(std::memory_order_acquire) >= kCapacity) {
      return false;
    }
    revocations_[index % kCapacity] = revocation;
    end_index_.store(index + 1, std::memory_order_release);
    return true;
  }

  /// Calls `void visit(Revocation)` for each one that is present and lies inside the space.
  void drain_revocations(auto visit) {
    uint64_t index = first_index_.load(std::memory_order_relaxed);
    const uint64_t count = std::min(end_index_.load(std::memory_order_acquire) - index, kCapacity);
    for (const uint64_t end_index = index + count; index != end_index; ++index) {
      const Revocation revocation = revocations_[index % kCapacity];
      first_index_.store(index + 1, std::memory_order_release);
      if (revocation.first_page < kSpacePageCount && revocation.page_count <= kSpacePageCount - revocation.first_page) {
        visit(revocation);
      }
    }
  }

 private:
  alignas(64) std::atomic<uint64_t> first_index_;
  alignas(64) std::atomic<uint64_t> end_index_;
  std::array<Revocation, kCapacity> revocations_;
};

struct RevocationQueue {
  RevocationRing requests;
  RevocationRing confirmations;
};

/// Returns a sealed memfd for `map_revocation_queue`.
Result<FileDescriptor> create_revocation_file();
/// The mapping does not need `file` to stay open.
Result<std::shared_ptr<RevocationQueue>> map_revocation_queue(const FileDescriptor& file);

}  // namespace floe::ipc
