#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/duration.h"
#include "base/executor.h"
#include "base/future.h"
#include "base/ids.h"
#include "base/pages.h"
#include "base/range_reader.h"
#include "base/result.h"

namespace floe {

/// A client thread that is blocked on an access to `page`.
struct PageFault {
  ClientId client{};
  uint32_t thread_id = 0;
  PageIndex page = 0;
  Access access = Access::kRead;
};

/// The arguments of one `PageMapping::map`.
struct PageGrant {
  ClientId client{};
  PageRun run;
  Access access = Access::kRead;
  /// The phase of the client's task at whose end `access` will probably be withdrawn, or 0. It affects only speed.
  uint64_t last_phase = 0;
};

/// This node's page frames, and the page tables of the clients that map them.
///
/// A client can access a page only as `map` has allowed, whether or not the page has a frame. Every call takes effect
/// before it returns, even for a client that hangs, and ignores a client that has gone. A run may span chunks.
///
/// A call therefore blocks the event loop in proportion to its pages. Work on a node's whole memory is divided into
/// *slices*, with `yield_turn` between them.
class PageMapping {
 public:
  using FaultHandler = Function<void(PageFault fault)>;

  virtual ~PageMapping() = default;

  /// `handler` runs on the event loop, never inside another call. The same fault may be reported more than once.
  virtual void set_fault_handler(FaultHandler handler) = 0;

  /// Ends the current generation: frees every frame, and makes every access by an existing client raise SIGBUS.
  /// New clients belong to `generation`; with kAnyGeneration, none can attach.
  /// With many frames it takes effect only when `wait_for_reset` completes, and `extend_lease` does nothing until then.
  virtual void reset(Generation generation) = 0;
  virtual Future<> wait_for_reset() = 0;

  /// The number of pages that one slice should have.
  virtual uint64_t get_slice_page_count() const = 0;
  /// Completes after the event loop has served other events, or at once if it has done so recently.
  virtual Future<> yield_turn() = 0;
  /// Makes the open and all later calls of the attached clients fail with `error`, and not as rolled back. A `reset`
  /// follows.
  virtual void disconnect_clients(const Error& /*error*/) {}

  /// The same for one client, with no `reset`.
  virtual void disconnect_client(ClientId /*client*/, const Error& /*error*/) {}
  /// Whether `client` has closed its connection or died, even if the node has not been notified yet.
  virtual bool has_client_hung_up(ClientId /*client*/) { return false; }

  /// A clock that also runs while the machine is suspended.
  virtual Duration read_lease_clock() const = 0;
  /// Lets clients access their pages until `expiry` on that clock, if that is later than before. Without a lease every
  /// access blocks, whatever `map` has allowed, and goes on once there is one. `reset` ends the lease.
  virtual void extend_lease(Duration expiry) = 0;
  virtual bool has_lease() const = 0;
  /// Whether a client of an earlier process of this node still maps that process's frames, as a stopped one does. It
  /// can access them until that process's lease ends.
  virtual bool has_orphaned_clients() const { return false; }

  /// Copies into the frames at byte `offset` of the space, allocating them, zero-filled, as needed. `source` must
  /// not change afterwards.
  virtual void write_frames(uint64_t offset, const Buffer& source) = 0;
  /// Copies out of allocated frames at byte `offset` of the space.
  virtual void read_frames(uint64_t offset, std::span<std::byte> destination) = 0;
  /// Copies the frames of `runs`, which no client can write, into `destination`, off the event loop. The copy has
  /// their contents at this call: a later call that changes or frees them, or maps them writable, blocks until it is
  /// made.
  virtual Future<> copy_frames(std::vector<PageRun> runs, Buffer destination) = 0;
  /// The same with no copy: `consumer` reads the concatenated frames of `runs`, and those calls block until it returns.
  /// A write fault on them is reported only then.
  virtual Future<> consume_frames(std::vector<PageRun> runs, ByteConsumer consumer) = 0;
  /// `begin_stall` is called for each fault that is delayed so, and its result is destroyed when the delay ends.
  virtual void set_stall_handler(Function<std::shared_ptr<void>()> /*begin_stall*/) {}
  /// Completes once `map` would not block for the earlier `write_frames` of `run`.
  virtual Future<> wait_for_frames(PageRun run) = 0;
  /// Allocates zero-filled frames for `run`, which has none.
  virtual void allocate_frames(PageRun run) = 0;
  /// The same off the event loop, for `runs` of one chunk in ascending order.
  virtual void allocate_frames_in_background(std::vector<PageRun> runs) = 0;
  /// Whether a `map` of `run` for writing would block for an earlier allocation, write or copy.
  virtual bool are_frames_busy(PageRun run) = 0;
  /// Fills the frames that `run` has with zeros. No client can write them. Cheap for those that no client maps.
  virtual void zero_frames(PageRun run) = 0;
  /// Starts off the event loop what `zero_frames` has deferred for `run`, which has frames.
  virtual void prepare_frames(PageRun /*run*/) {}
  /// Unmaps `run` from every client and frees its frames.
  virtual void free_frames(PageRun run) = 0;

  /// Allows `client` at least `access` to `run`, which has frames, and wakes its threads that are blocked in `run`.
  virtual void map(ClientId client, PageRun run, Access access) = 0;
  /// The same for many runs, which do not overlap.
  virtual void map_runs(std::span<const PageGrant> grants) {
    for (const PageGrant& grant : grants) {
      map(grant.client, grant.run, grant.access);
    }
  }
  /// Withdraws write access to `run` from every client. No store changes those frames after this returns.
  virtual void write_protect(PageRun run) = 0;
  /// The same off the event loop, for all clients in parallel. Each page is protected at some time before the result is
  /// ready, and `map` can make it writable again meanwhile. It makes a later `write_protect` of `run` cheap.
  virtual Future<> write_protect_gradually(PageRun run) = 0;
  /// Raises SIGBUS for the access of `fault`.
  virtual void fail(const PageFault& fault) = 0;
};

}  // namespace floe
