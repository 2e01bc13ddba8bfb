#include "coherence/writeback/stripe_buffer.h"

#include "base/page_set.h"

namespace floe {
namespace {

Future<StripeBuffer::Contents> wait_for_copies(std::vector<Future<>> copies, Buffer data) {
  co_await wait_for_all(std::move(copies));
  co_return StripeBuffer::Contents{std::move(data)};
}

}  // namespace

void StripeBuffer::append_frames(PageMapping& mapping, std::vector<PageRun> runs) {
  if (runs.empty()) {
    return;
  }
  const uint64_t offset = page_count_ * kPageSize;
  for (const PageRun run : runs) {
    append_run(runs_, run);
    page_count_ += run.count;
  }
  std::erase_if(copies_, [](const Future<>& copy) { return copy.is_ready(); });
  copies_.push_back(mapping.copy_frames(std::move(runs), data_.slice(offset, page_count_ * kPageSize - offset)));
}

Future<StripeBuffer::Contents> StripeBuffer::take_contents() {
  if (contents_) {
    return *std::exchange(contents_, std::nullopt);
  }
  return wait_for_copies(std::exchange(copies_, {}), std::exchange(data_, {}).slice(0, page_count_ * kPageSize));
}

}  // namespace floe
