#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/lru_list.h"
#include "store/block_reader.h"
#include "store/compressed_stripe.h"

namespace floe::store {

/// Reads the pages of raw and compressed stripes. A part of a compressed stripe takes one read for its table, which is
/// then cached, and one for the units of that part.
class PageReader : public AsyncScope {
 public:
  PageReader(ComputePool& compute, BlockReader& reader) : compute_(compute), reader_(reader) {}

  /// See PageStore::read_pages.
  Future<Buffer> read_pages(wire::Location first, uint32_t page_count, BlockReader::Source source);

 private:
  using TablePointer = std::shared_ptr<const UnitTable>;

  Future<Buffer> read_compressed_pages(wire::Location first, uint32_t page_count, BlockReader::Source source);
  /// Returns null if the table is not cached.
  TablePointer find_table(StripeId stripe_id);
  Result<TablePointer> add_table(const wire::Location& stripe, const Buffer& leading_blocks);

  ComputePool& compute_;
  BlockReader& reader_;
  absl::flat_hash_map<StripeId, TablePointer> tables_;
  LruList<StripeId> table_order_;
};

}  // namespace floe::store
