#include "store/page_reader.h"

#include <cmath>

#include "base/probe.h"

namespace floe::store {
namespace {

/// At most 3 MiB of tables, for up to 8 GiB of pages.
constexpr size_t kMaxCachedTableCount = 1024;
/// A run is read together with the table if it is this many times as long as the pages before it.
constexpr uint64_t kMinRunToGapRatio = 8;

/// Returns how many blocks to read for the table of the stripe of `first`.
uint32_t count_leading_blocks(const wire::Location& first, PageRun run) {
  if (run.first * kMinRunToGapRatio > run.count) {
    return 1;
  }
  const double block_count =
      1 + estimate_stored_page_count(first, divide_rounding_up(run.end(), kUnitPageCount) * kUnitPageCount);
  return static_cast<uint32_t>(std::min<double>(std::ceil(block_count), first.stripe_page_count()));
}

Error name_stripe(const wire::Location& stripe, const Error& error) {
  return make_error(error.code, "compressed stripe {:#x} is corrupt: {}", stripe.stripe(), error.message);
}

}  // namespace

Future<Buffer> PageReader::read_pages(wire::Location first, uint32_t page_count, BlockReader::Source source) {
  return is_compressed(first) ? read_compressed_pages(first, page_count, source)
                              : reader_.read_blocks(first, page_count, source);
}

Future<Buffer> PageReader::read_compressed_pages(wire::Location first, uint32_t page_count,
                                                 BlockReader::Source source) {
  count_probe<"store.compressed_read">();
  const wire::Location stripe = get_stripe_start(first);
  const PageRun run{get_page_index(first), page_count};
  TablePointer table = find_table(stripe.stripe());
  Buffer leading_blocks;
  if (!table) {
    leading_blocks = co_await reader_.read_blocks(stripe, count_leading_blocks(first, run), source);
    table = co_await add_table(stripe, leading_blocks);
  }
  if (run.count == 0 || run.end() > table->get_page_count()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} pages from page {} are outside stripe {:#x} of {} pages",
                         run.count, run.first, stripe.stripe(), table->get_page_count());
  }

  const BlockRange range = table->find_blocks(run);
  const uint32_t end_block = range.first + range.count;
  const uint32_t first_unread_block =
      std::clamp(static_cast<uint32_t>(leading_blocks.size() / kPageSize), range.first, end_block);
  std::vector<Buffer> parts;
  if (first_unread_block > range.first) {
    parts.push_back(leading_blocks.slice(range.first * kPageSize, (first_unread_block - range.first) * kPageSize));
  }
  if (first_unread_block < end_block) {
    Buffer blocks = co_await reader_.read_blocks(advance_location(stripe, first_unread_block),
                                                 end_block - first_unread_block, source);
    parts.push_back(std::move(blocks));
  }
  auto decode = [table, run, stripe, parts = std::move(parts)]() -> Result<Buffer> {
    const Result<Buffer> pages = table->decode_pages(run, concatenate_buffers(parts));
    return pages ? pages : Result<Buffer>(name_stripe(stripe, pages.error()));
  };
  co_return co_await compute_.run_if_large<Buffer>(run.get_byte_count(), std::move(decode));
}

PageReader::TablePointer PageReader::find_table(StripeId stripe_id) {
  const auto found = tables_.find(stripe_id);
  if (found == tables_.end()) {
    return nullptr;
  }
  table_order_.touch(stripe_id);
  return found->second;
}

Result<PageReader::TablePointer> PageReader::add_table(const wire::Location& stripe, const Buffer& leading_blocks) {
  Result<UnitTable> table = UnitTable::parse(leading_blocks.span(), stripe.stripe_page_count());
  if (!table) {
    return name_stripe(stripe, table.error());
  }
  if (tables_.size() == kMaxCachedTableCount) {
    const StripeId oldest = table_order_.get_oldest();
    tables_.erase(oldest);
    table_order_.erase(oldest);
  }
  table_order_.touch(stripe.stripe());
  return tables_[stripe.stripe()] = std::make_shared<const UnitTable>(*std::move(table));
}

}  // namespace floe::store
