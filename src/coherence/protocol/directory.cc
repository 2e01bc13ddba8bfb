#include "coherence/protocol/directory.h"

#include "base/probe.h"

namespace floe {

Directory::Directory(wire::Router& router, Generation generation, LocalPages& pages)
    : messenger_(router, generation), pages_(pages) {
  receive_run_message<wire::FindOwnerT>(messenger_,
                                        [this](NodeId sender, const auto& request) { accept_read(sender, request); });
  receive_run_message<wire::OwnershipRequestT>(
      messenger_, [this](NodeId sender, const auto& request) { start_transfer(sender, request); });
  messenger_.serve<wire::CommitTransferT>(
      [this](NodeId sender, const auto& commit) -> Future<> { return commit_transfer(sender, commit); });
}

bool Directory::claim_untouched(PageRun run) {
  const auto [settled_run, owner] = find_settled_prefix(run);
  if (owner != NodeId::kNone) {
    return false;
  }
  const PageRun claimed_run =
      pages_.table.take_while(settled_run, [](PageIndex /*page*/, const PageEntry& entry) { return entry.is_idle(); });
  for (const PageIndex page : claimed_run.get_pages()) {
    pages_.table.take_ownership(page, Storage::kZero, {});
  }
  set_owner(claimed_run, messenger_.get_self());
  pages_.unused_pages.insert(claimed_run);
  return claimed_run.count > 0;
}

std::vector<wire::DirectoryExtent> Directory::list_extents(PageRun range) const {
  std::vector<wire::DirectoryExtent> extents;
  const uint64_t end_chunk = divide_rounding_up(range.end(), kChunkPageCount);
  for (const auto& [chunk_index, chunk] :
       std::ranges::subrange(chunks_.lower_bound(get_chunk(range.first)), chunks_.lower_bound(end_chunk))) {
    const auto& owners = chunk->owners;
    for (auto first = owners.begin(); first != owners.end();) {
      const auto last = std::find_if(first, owners.end(), [first](NodeId owner) { return owner != *first; });
      if (*first != NodeId::kNone) {
        extents.emplace_back(chunk_index * kChunkPageCount + (first - owners.begin()), last - first, *first);
      }
      first = last;
    }
  }
  return extents;
}

Future<> Directory::for_each_slice(PageRun range, LocalPages::SliceVisitor visit) {
  const auto find_common_slice = [this, page_count = pages_.mapping.get_slice_page_count()](PageRun rest) {
    return pages_.table.find_slice(find_slice(rest, page_count), page_count);
  };
  return pages_.for_each_slice(range, find_common_slice, std::move(visit));
}

PageRun Directory::find_slice(PageRun range, uint64_t max_page_count) const {
  auto chunk = chunks_.lower_bound(get_chunk(range.first));
  for (uint64_t count = 0; chunk != chunks_.end() && count < max_page_count; count += kChunkPageCount) {
    ++chunk;
  }
  return chunk == chunks_.end()
             ? range
             : PageRun{range.first, std::min(chunk->first * kChunkPageCount - range.first, range.count)};
}

void Directory::set_suspected_nodes(std::vector<NodeId> nodes) {
  change_count_ += nodes != suspected_nodes_ ? 1 : 0;
  suspected_nodes_ = std::move(nodes);
  for (const auto& [requester, request] : std::exchange(deferred_requests_, {})) {
    start_transfer(requester, request);
  }
}

// No transfer to a suspected node starts during the slices, and one that is open may commit in an earlier slice.
Future<std::vector<NodeId>> Directory::find_suspected_owners() {
  absl::btree_set<NodeId> owners;
  for (const auto& [first_page, transfer] : transfers_) {
    owners.insert(transfer.requester);
  }
  LocalPages::SliceFinder find_next_slice = [this](PageRun rest) {
    return find_slice(rest, pages_.mapping.get_slice_page_count());
  };
  LocalPages::SliceVisitor add_owners = [&](PageRun slice) -> Result<> {
    for (const wire::DirectoryExtent& extent : list_extents(slice)) {
      owners.insert(extent.owner());
    }
    return Ok{};
  };
  const uint64_t change_count = change_count_;
  co_await pages_.for_each_slice(kWholeSpace, std::move(find_next_slice), std::move(add_owners));
  if (change_count != change_count_) {
    co_return make_error(ErrorCode::kConflict, "the suspected nodes or the shards of node {} have changed",
                         messenger_.get_self());
  }
  std::vector<NodeId> suspected_owners = suspected_nodes_;
  std::erase_if(suspected_owners, [&](NodeId node) { return !owners.contains(node); });
  co_return std::move(suspected_owners);
}

void Directory::reset(Generation generation) {
  messenger_.set_generation(generation);
  ++change_count_;
  chunks_.clear();
  transfers_.clear();
  transfer_waiters_ = {};
  deferred_requests_.clear();
}

void Directory::set_owner(PageRun run, NodeId owner) {
  std::fill_n(get_page_chunk(run.first).owners.begin() + run.first % kChunkPageCount, run.count, owner);
}

void Directory::erase(PageRun range) {
  ++change_count_;
  chunks_.erase(chunks_.lower_bound(get_chunk(range.first)), chunks_.lower_bound(get_chunk(range.end())));
}

Directory::Chunk& Directory::get_page_chunk(PageIndex page) {
  std::unique_ptr<Chunk>& chunk = chunks_[get_chunk(page)];
  if (!chunk) {
    chunk = std::make_unique<Chunk>();
  }
  return *chunk;
}

Directory::OwnedRun Directory::find_settled_prefix(PageRun run) {
  const Chunk& chunk = get_page_chunk(run.first);
  const size_t offset = run.first % kChunkPageCount;
  const NodeId owner = chunk.owners[offset];
  size_t count = 0;
  while (count < run.count && chunk.owners[offset + count] == owner && !chunk.is_transferring[offset + count]) {
    ++count;
  }
  return {{run.first, count}, owner};
}

void Directory::set_transferring(PageRun run, bool is_transferring) {
  Chunk& chunk = get_page_chunk(run.first);
  for (const PageIndex page : run.get_pages()) {
    chunk.is_transferring[page % kChunkPageCount] = is_transferring;
  }
}

// The requester repeats a read that it has sent to a node which then departed.
void Directory::accept_read(NodeId sender, const wire::FindOwnerT& request) {
  if (pages_.departed_nodes.contains(sender)) {
    return pages_.retry_if_rejoined(request.record_version, [this, sender, request] { accept_read(sender, request); });
  }
  find_owner(request);
}

void Directory::find_owner(const wire::FindOwnerT& request) {
  claim_untouched(get_message_run(request));
  const auto [run, owner] = find_settled_prefix(get_message_run(request));
  const auto retry = [this, request] { find_owner(request); };
  if (run.count == 0) {
    count_probe<"coherence.read_waits_for_transfer">();
    transfer_waiters_.wait(run.first, retry);
  } else if (owner == NodeId::kNone) {
    // This node has a request of its own open for the untouched page.
    count_probe<"coherence.read_waits_for_home_request">();
    pages_.waiters.wait(run.first, pages_.cancel_on_reset(retry));
  } else {
    messenger_.send(owner,
                    wire::ReadRequestT{.first_page = run.first,
                                       .page_count = static_cast<uint32_t>(run.count),
                                       .requester = request.requester,
                                       .is_prefetch = request.is_prefetch,
                                       .request_id = request.request_id,
                                       .record_version = std::max(request.record_version, pages_.record_version)});
  }
}

void Directory::start_transfer(NodeId requester, const wire::OwnershipRequestT& request) {
  if (pages_.departed_nodes.contains(requester)) {
    return pages_.retry_if_rejoined(request.record_version,
                                    [this, requester, request] { start_transfer(requester, request); });
  }
  if (std::ranges::find(suspected_nodes_, requester) != suspected_nodes_.end()) {
    deferred_requests_.emplace_back(requester, request);
    return;
  }
  const auto [run, owner] = find_settled_prefix(get_message_run(request));
  if (request.is_claim && owner != NodeId::kNone) {
    count_probe<"coherence.claim_refused">();
    messenger_.send(requester, wire::OwnershipGrantT{.first_page = run.first});
    return;
  }
  if (run.count == 0) {
    count_probe<"coherence.transfer_waits_for_transfer">();
    transfer_waiters_.wait(run.first, [this, requester, request] { start_transfer(requester, request); });
    return;
  }
  FLOE_CHECK(owner != requester, "node {} requests its own page {}", requester, run.first);
  if (owner == NodeId::kNone) {
    set_owner(run, requester);
    const wire::GrantedExtent extent({run.first, run.count, {}}, false, false);
    messenger_.send(requester, wire::OwnershipGrantT{.first_page = run.first, .extents = {extent}});
    return;
  }
  set_transferring(run, true);
  transfers_.emplace(run.first, Transfer{run.count, requester});
  messenger_.send(owner, wire::TransferRequestT{.first_page = run.first,
                                                .page_count = static_cast<uint32_t>(run.count),
                                                .requester = requester,
                                                .has_copies = request.has_copies,
                                                .is_prefetch = request.is_prefetch,
                                                .is_discard = request.is_discard,
                                                .takes_only_unused = request.takes_only_unused});
}

Result<> Directory::commit_transfer(NodeId requester, const wire::CommitTransferT& commit) {
  const auto transfer = transfers_.find(commit.first_page);
  if (transfer == transfers_.end() || transfer->second.requester != requester ||
      transfer->second.page_count < commit.page_count) {
    return make_error(ErrorCode::kInvalidArgument, "node {} has no open transfer of {} pages from page {}", requester,
                      commit.page_count, commit.first_page);
  }
  const PageRun run{commit.first_page, transfer->second.page_count};
  transfers_.erase(transfer);
  set_owner(get_message_run(commit), requester);
  set_transferring(run, false);
  transfer_waiters_.wake(run);
  return Ok{};
}

}  // namespace floe
