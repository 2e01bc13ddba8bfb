#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/future.h"
#include "base/range_reader.h"
#include "store/location.h"

namespace floe {

class ArenaAllocator;

/// Runs `consumer` on some pages, as PageMapping::consume_frames does.
using PageSource = Function<Future<>(ByteConsumer consumer)>;

struct StripeContents {
  /// The pages, or the result of PageStore::compress_pages for them.
  Buffer bytes;
  bool is_compressed = false;
};

/// Durable, immutable storage of pages: the part of the Store that coherence uses.
class PageStore {
 public:
  virtual ~PageStore() = default;

  /// The most pages that the next `write_stripe` should carry. A stripe of an earlier value is still accepted.
  virtual uint32_t get_stripe_capacity() const = 0;

  /// A lower estimate of the bytes per second of this node's link. Empty until it is measured.
  virtual std::optional<double> get_path_rate() const { return std::nullopt; }

  /// Announces the pages that are waiting to be written, or are being written. Writers that compete for disks get
  /// shares in proportion to them, so that the writer with the most does not finish last.
  virtual void set_pending_page_count(uint64_t page_count) = 0;

  /// Completes when one more stripe in flight would raise the throughput. This paces a flush and bounds its memory.
  /// It reserves nothing: call `write_stripe` before the next suspension.
  virtual Future<> wait_for_write_capacity() = 0;

  /// Stores whole pages as one stripe and returns the location of the first once every fragment is synced.
  /// It does not fail: it writes elsewhere if a holder is slow, silent or full, and waits while no group accepts it.
  /// The result may be stripe 0 if all the pages are zero. The caller keeps no reference to `pages`, so that their
  /// memory is free once they are compressed.
  virtual Future<wire::Location> write_stripe(Buffer pages) = 0;

  /// Compresses the whole `pages` of a stripe that will be written later. Returns nothing if they do not compress, and
  /// otherwise their blocks, in memory from `allocator` unless that is null.
  virtual Future<std::optional<Buffer>> compress_pages(Buffer /*pages*/,
                                                       std::shared_ptr<ArenaAllocator> /*allocator*/) {
    return std::optional<Buffer>();
  }
  /// Whether compression is enabled, and has made recent stripes smaller.
  virtual bool expects_compression() const { return false; }
  /// Like `compress_pages`, for the `page_count` pages of `source`, which it calls at once. It copies them only if they
  /// do not compress. Requires `expects_compression`.
  virtual Future<StripeContents> compress_source(uint64_t /*page_count*/, PageSource /*source*/,
                                                 std::shared_ptr<ArenaAllocator> /*allocator*/) {
    return make_error(ErrorCode::kInvalidArgument, "this store does not compress pages");
  }
  /// `write_stripe` for the `blocks` that `compress_pages` has returned for `page_count` pages.
  virtual Future<wire::Location> write_compressed_stripe(Buffer /*blocks*/, uint64_t /*page_count*/) {
    return make_error(ErrorCode::kInvalidArgument, "this store does not compress pages");
  }

  /// Returns `page_count` checksum-verified pages of one stripe, reading around bad and silent holders. Fails with
  /// kDataLoss if they can never be read, or kUnavailable if too many holders are silent; either names the nodes.
  virtual Future<Buffer> read_pages(wire::Location first, uint32_t page_count) = 0;
  /// Lets the open reads of a stripe overtake this node's other reads.
  virtual void expedite_reads(uint64_t stripe_id) = 0;
  /// Whether a dropped node has a fragment of the stripe that is not rebuilt, so that its return may end a kDataLoss.
  virtual bool may_holder_return(const wire::Location& /*location*/) const { return false; }
};

}  // namespace floe
