#include "store/block_reader.h"

#include "base/probe.h"

namespace floe::store {
namespace {

using CachedBlocks = wire::WithPayload<wire::ReadCachedBlocksReplyT>;

/// A writer whose link is too busy for this is slower than the disks.
constexpr Duration kCachedReadTimeout = 2s;

}  // namespace

BlockReader::BlockReader(wire::Messenger& messenger, HolderClient& client, StripeReader& reader)
    : client_(client), reader_(reader), generation_(messenger.get_generation()) {
  messenger.serve<wire::ReadCachedBlocksRequestT>(
      [this](NodeId /*sender*/, auto request) { return serve_read(request); });
}

Future<CachedBlocks> BlockReader::serve_read(wire::ReadCachedBlocksRequestT request) {
  if (cache_ == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "node {} caches no stripes", client_.get_self());
  }
  CachedBlocks reply;
  reply.payload = co_await cache_->read_blocks(request.first, request.block_count);
  co_return std::move(reply);
}

// Tasks shift to other hosts when one is lost, and their pages follow as locations.
Future<Buffer> BlockReader::read_from_writer(wire::Location first, uint32_t block_count) {
  const NodeId writer = get_writer(first.stripe());
  if (writer == client_.get_self() || client_.is_suspected(writer)) {
    co_return make_error(ErrorCode::kNotFound, "node {} cannot be asked", writer);
  }
  const wire::ReadCachedBlocksRequestT request{.first = first, .block_count = block_count};
  const CachedBlocks reply = co_await client_.call<CachedBlocks>(writer, request, generation_, kCachedReadTimeout);
  if (reply.payload.size() != block_count * kPageSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "node {} sent {} bytes for {} blocks", writer,
                         reply.payload.size(), block_count);
  }
  count_probe<"store.read_from_writer">();
  co_return reply.payload;
}

Future<Buffer> BlockReader::read_blocks(wire::Location first, uint32_t block_count, Source source) {
  if (cache_ == nullptr || source == Source::kDisks) {
    co_return co_await reader_.read_pages(first, block_count);
  }
  Result<Buffer> blocks = co_await cache_->read_blocks(first, block_count).as_result();
  if (blocks) {
    co_return std::move(blocks);
  }
  const bool is_whole_stripe = block_count == first.stripe_page_count();
  blocks = co_await read_from_writer(first, block_count).as_result();
  if (blocks) {
    cache_->add_stripe(first, *blocks,
                       is_whole_stripe ? StripeCache::Admission::kPinned : StripeCache::Admission::kNone);
    co_return std::move(blocks);
  }
  if (!is_whole_stripe) {
    co_return co_await reader_.read_pages(first, block_count);
  }
  StripeParts parts = co_await reader_.read_parts(first, block_count);
  co_return co_await cache_->add_loaded_stripe(first, std::move(parts));
}

}  // namespace floe::store
