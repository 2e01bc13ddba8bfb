#pragma once

#include "store/stripe_cache.h"
#include "store/stripe_reader.h"

namespace floe::store {

/// Reads the stored blocks of a stripe from the nearest copy: this node's cache, its writer's cache, or the disks. It
/// also serves this node's cache to the others.
class BlockReader : public AsyncScope {
 public:
  enum class Source : uint8_t { kAny, kDisks };

  BlockReader(wire::Messenger& messenger, HolderClient& client, StripeReader& reader);

  /// Without a cache, every read is from the disks. `cache` outlives this object.
  void set_cache(StripeCache& cache) { cache_ = &cache; }
  /// The `page_offset` of `first` is the index of a block.
  Future<Buffer> read_blocks(wire::Location first, uint32_t block_count, Source source);

 private:
  Future<wire::WithPayload<wire::ReadCachedBlocksReplyT>> serve_read(wire::ReadCachedBlocksRequestT request);
  Future<Buffer> read_from_writer(wire::Location first, uint32_t block_count);

  HolderClient& client_;
  StripeReader& reader_;
  Generation generation_;
  StripeCache* cache_ = nullptr;
};

}  // namespace floe::store
