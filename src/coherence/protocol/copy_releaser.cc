#include "coherence/protocol/copy_releaser.h"

#include "base/probe.h"

namespace floe {
namespace {

constexpr Duration kNoticeTimeout = 2s;
constexpr Duration kNoticeRetryDelay = 100ms;

}  // namespace

CopyReleaser::CopyReleaser(wire::Router& router, Generation generation, LocalPages& pages, FrameCache& cache,
                           Owner& owner, Requester& requester, PageAccess& access)
    : messenger_(router, generation),
      clock_(router.get_clock()),
      pages_(pages),
      cache_(cache),
      requester_(requester),
      access_(access) {
  messenger_.serve<wire::ForgetReaderRequestT>([this, &owner](NodeId reader, auto /*request*/) -> Future<> {
    pages_.nodes_without_copies.insert(reader);
    owner.forget_departed_readers();
    return Ok{};
  });
}

void CopyReleaser::release_copies(std::vector<NodeId> nodes) {
  if (!std::exchange(is_release_requested_, true)) {
    drop_copies_and_notify(std::move(nodes)).detach();
  }
}

void CopyReleaser::admit_copies() {
  is_release_requested_ = false;
  admit_copies_if_due();
}

void CopyReleaser::admit_copies_if_due() {
  if (!is_release_requested_ && open_release_count_ == 0 && std::exchange(pages_.refuses_copies, false)) {
    access_.retry_stopped_requests();
  }
}

Future<> CopyReleaser::drop_copies_and_notify(std::vector<NodeId> nodes) {
  ++open_release_count_;
  pages_.refuses_copies = true;
  co_await requester_.wait_for_requests(Access::kWrite);
  co_await requester_.wait_for_requests(Access::kRead);
  pages_.holds.release_all();
  const auto is_copy = [](PageIndex /*page*/, const PageEntry& entry) { return entry.role == Role::kReader; };
  LocalPages::SliceVisitor drop_copies = [&](PageRun slice) -> Result<> {
    for (const PageRun run : pages_.table.find_runs(slice, is_copy)) {
      cache_.drop(run);
    }
    return Ok{};
  };
  co_await pages_.for_each_slice(kWholeSpace, std::move(drop_copies));
  std::vector<Future<>> notices;
  notices.reserve(nodes.size());
  for (const NodeId node : nodes) {
    notices.push_back(notify_node(node));
  }
  co_await wait_for_all(std::move(notices));
  count_probe<"coherence.copies_released">();
  --open_release_count_;
  admit_copies_if_due();
  co_return Ok{};
}

// A notice that has timed out precedes the next on its link, so none is in flight once one is acknowledged.
Future<> CopyReleaser::notify_node(NodeId node) {
  const wire::ForgetReaderRequestT request;
  while (!pages_.departed_nodes.contains(node)) {
    const Result<> result = co_await messenger_.call(node, request, kNoticeTimeout).as_result();
    if (result) {
      break;
    }
    co_await sleep_for(clock_, kNoticeRetryDelay);
  }
  co_return Ok{};
}

}  // namespace floe
