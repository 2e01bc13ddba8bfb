#include "linux/mapping/frame_reserve.h"

#include "base/background_destruction.h"
#include "base/pages.h"

namespace floe {
namespace {

using Block = std::unique_ptr<DiscardableMemory>;

// MADV_POPULATE_WRITE would hold the lock of the address space throughout, and so block every mmap of other threads.
Result<Block> touch_new_block() {
  auto block = std::make_unique<DiscardableMemory>(FrameReserve::kBlockSize);
  const std::span<std::byte> bytes = block->get_bytes();
  if (bytes.empty()) {
    return make_error(ErrorCode::kSystem, "cannot map {} bytes for the frame reserve", FrameReserve::kBlockSize);
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kPageSize) {
    bytes[offset] = std::byte{1};
  }
  block->allow_discard();
  return block;
}

}  // namespace

void FrameReserve::start_filling(uint64_t byte_count) {
  missing_block_count_ = byte_count / kBlockSize;
  for (size_t index = 1; index < std::max<size_t>(compute_.get_thread_limit(), 2); ++index) {
    add_blocks().detach();
  }
}

Future<> FrameReserve::add_blocks() {
  while (!is_stopped_ && missing_block_count_ > 0) {
    --missing_block_count_;
    Block block = co_await compute_.run<Block>(touch_new_block);
    blocks_.push_back(std::move(block));
    restart_idle_timer();
  }
  co_return Ok{};
}

void FrameReserve::release_bytes(uint64_t byte_count) {
  for (; released_size_ < byte_count && !blocks_.empty(); released_size_ += kBlockSize) {
    blocks_.pop_back();
    restart_idle_timer();
  }
  released_size_ -= std::min(released_size_, byte_count);
}

void FrameReserve::restart_idle_timer() {
  idle_timer_.start(kMaxIdleTime, [this] {
    const uint64_t size = get_size();
    destroy_in_background(std::exchange(blocks_, {}), size);
  });
}

}  // namespace floe
