#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "coherence/pages/page_table.h"

namespace floe {

/// What the write faults of one job on one node have shown. It only serves predictions, so it may forget anything.
class WriteHistory {
 public:
  void record_fault(ClientId client, PageRun run, uint64_t phase) {
    if (writer_by_page_.size() >= kMaxPageCount) {
      writer_by_page_.clear();
      writer_by_block_.clear();
    }
    if (phase_by_page_.size() >= kMaxPageCount) {
      phase_by_page_.clear();
    }
    phase_by_page_[run.first] = phase;
    for (const PageIndex page : run.get_pages()) {
      if (writer_by_block_.try_emplace(PageTable::get_block(page), client).first->second == client) {
        writer_by_page_.erase(page);
      } else {
        writer_by_page_[page] = client;
      }
    }
  }

  /// Returns the task that last faulted to write `page`, or else another page of its block.
  std::optional<ClientId> find_writer(PageIndex page) const {
    if (const auto found = writer_by_page_.find(page); found != writer_by_page_.end()) {
      return found->second;
    }
    const auto found = writer_by_block_.find(PageTable::get_block(page));
    return found == writer_by_block_.end() ? std::nullopt : std::optional(found->second);
  }

  /// Whether a task has faulted to write at `page` itself in `phase`.
  bool has_faulted(PageIndex page, uint64_t phase) const {
    const auto found = phase_by_page_.find(page);
    return found != phase_by_page_.end() && found->second == phase;
  }

 private:
  static constexpr size_t kMaxPageCount = 65536;

  absl::flat_hash_map<uint64_t, ClientId> writer_by_block_;
  /// The pages whose writer is not that of their block.
  absl::flat_hash_map<PageIndex, ClientId> writer_by_page_;
  absl::flat_hash_map<PageIndex, uint64_t> phase_by_page_;
};

}  // namespace floe
