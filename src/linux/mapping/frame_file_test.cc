#include "linux/mapping/frame_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <future>
#include <random>
#include <vector>

#include "linux/worker_pool.h"

namespace floe {
namespace {

Buffer make_buffer(size_t size, std::byte value) {
  Buffer buffer = Buffer::allocate(size);
  std::ranges::fill(buffer.span(), value);
  return buffer;
}

struct stat get_status(int descriptor) {
  struct stat status {};
  EXPECT_EQ(::fstat(descriptor, &status), 0);
  return status;
}

struct FrameFileTest : testing::Test {
  EventLoop loop;
  WorkerPool compute{loop, 4};
  const std::unique_ptr<FrameFile> file = *FrameFile::create(compute);
};

TEST_F(FrameFileTest, CopyHasTheContentsAtItsCall) {
  constexpr size_t kSize = 256 * kPageSize;
  std::vector<Buffer> copies;
  std::vector<Future<>> completions;
  for (int index = 0; index < 100; ++index) {
    file->write(0, make_buffer(kSize, static_cast<std::byte>(index)));
    completions.push_back(file->copy({{128, 128}, {0, 128}}, copies.emplace_back(Buffer::allocate(kSize))));
    if (index % 2 == 0) {
      file->punch_hole({127, 1});
    }
  }
  completions.push_back(file->truncate());
  ASSERT_TRUE(loop.run_until_ready(wait_for_all(std::move(completions))));
  for (size_t index = 0; index < copies.size(); ++index) {
    EXPECT_EQ(std::ranges::count(copies[index].span(), static_cast<std::byte>(index)), kSize) << "copy " << index;
  }
}

TEST_F(FrameFileTest, ConsumerReadsTheContentsAtItsCallAcrossRunsAndHiddenFrames) {
  constexpr size_t kPartSize = 64 * kPageSize;
  static constexpr size_t kReadSize = 3 * kPageSize;
  std::vector<Buffer> copies;
  std::vector<Future<>> completions;
  file->allocate({0, 192});
  file->hide_frames({10, 20});
  for (uint8_t index = 0; index < 100; ++index) {
    for (size_t part = 0; part < 3; ++part) {
      file->write(part * kPartSize, make_buffer(kPartSize, static_cast<std::byte>(index + part)));
    }
    ByteConsumer copy = [destination = copies.emplace_back(Buffer::allocate(2 * kPartSize))](RangeReader read_bytes) {
      for (size_t offset = 0; offset < destination.size(); offset += kReadSize) {
        read_bytes(offset, destination.span().subspan(offset, std::min(kReadSize, destination.size() - offset)));
      }
    };
    completions.push_back(file->consume({{128, 64}, {0, 64}}, std::move(copy)));
    EXPECT_FALSE(file->has_pending_consumers({64, 64}));
  }
  ASSERT_TRUE(loop.run_until_ready(wait_for_all(std::move(completions))));
  for (size_t index = 0; index < copies.size(); ++index) {
    EXPECT_EQ(std::ranges::count(copies[index].span().first(kPartSize), static_cast<std::byte>(index + 2)), kPartSize);
    EXPECT_EQ(std::ranges::count(copies[index].span().last(kPartSize), static_cast<std::byte>(index)), kPartSize);
  }
}

TEST_F(FrameFileTest, WaitForAConsumerDoesNotBlockTheEventLoop) {
  file->allocate({0, 2});
  std::promise<void> permission;
  ByteConsumer wait = [permitted = permission.get_future()](RangeReader /*read_bytes*/) { permitted.wait(); };
  file->consume({{1, 1}}, std::move(wait)).detach();
  EXPECT_TRUE(file->has_pending_consumers({0, 2}));
  Future<> completion = file->wait_for_consumers({0, 2});
  EXPECT_FALSE(completion.is_ready());
  permission.set_value();
  ASSERT_TRUE(loop.run_until_ready(std::move(completion)));
  EXPECT_FALSE(file->has_pending_consumers({0, 2}));
}

TEST_F(FrameFileTest, OverlappingOperationsTakeEffectInOrder) {
  constexpr uint64_t kPageCount = 2048;
  constexpr uint64_t kMaxPageCount = 256;
  std::vector<std::byte> contents(kPageCount * kPageSize);
  std::mt19937 random(1);
  for (int index = 0; index < 2000; ++index) {
    const uint64_t offset = random() % ((kPageCount - kMaxPageCount) * kPageSize);
    const std::span expected = std::span(contents).subspan(offset, 1 + random() % (kMaxPageCount * kPageSize));
    const PageRun run = get_covering_run(offset, expected.size());
    const uint64_t choice = random() % 8;
    if (choice == 0) {
      file->allocate(run);
    } else if (choice == 1) {
      file->punch_hole(run);
      std::ranges::fill(std::span(contents).subspan(run.first * kPageSize, run.get_byte_count()), std::byte{});
    } else if (choice == 2) {
      std::vector<std::byte> actual(expected.size());
      file->read(offset, actual);
      ASSERT_TRUE(std::ranges::equal(actual, expected)) << "operation " << index;
    } else {
      file->write(offset, make_buffer(expected.size(), static_cast<std::byte>(index)));
      std::ranges::fill(expected, static_cast<std::byte>(index));
    }
  }
}

TEST_F(FrameFileTest, ConcurrentWritesFillAbsentAndPresentFramesInManyWindows) {
  constexpr size_t kSize = 256 * kPageSize;
  constexpr uint64_t kWriteCount = 200;
  const auto get_offset = [](uint64_t index) { return (index + 1) * (64 << 20) - kSize / 2; };
  std::vector<Buffer> sources;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    sources.push_back(make_buffer(kSize, static_cast<std::byte>(index + 1)));
    if (index % 3 == 0) {
      file->allocate({get_offset(index) / kPageSize + index, 1});
    }
  }
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    file->write(get_offset(index), sources[index]);
  }
  const Buffer actual = Buffer::allocate(kSize);
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    file->read(get_offset(index), actual.span());
    ASSERT_TRUE(actual.as_text() == sources[index].as_text()) << "write " << index;
  }
  EXPECT_EQ(get_status(file->get_descriptor()).st_blocks * 512, kWriteCount * kSize);
}

TEST_F(FrameFileTest, CompletedOperationsAreVisibleThroughTheDescriptor) {
  file->write(0, make_buffer(kPageSize, std::byte{1}));
  file->allocate({1, 4095});
  file->write(4096 * kPageSize, make_buffer(128 * kPageSize, std::byte{7}));
  file->complete_operations({4095, 2}, Access::kRead);
  EXPECT_GE(get_status(file->get_descriptor()).st_blocks * 512, (4096 + 128) * kPageSize);
  std::byte last_byte{};
  ASSERT_EQ(::pread(file->get_descriptor(), &last_byte, 1, (4096 + 128) * kPageSize - 1), 1);
  EXPECT_EQ(last_byte, std::byte{7});
}

TEST_F(FrameFileTest, BackgroundAllocationKeepsPresentFramesAndPrecedesLaterWrites) {
  file->write(20 * kPageSize, make_buffer(kPageSize, std::byte{1}));
  file->allocate_in_background({{0, 100}, {200, 312}});
  file->write(300 * kPageSize, make_buffer(kPageSize, std::byte{2}));
  const Buffer actual = Buffer::allocate(512 * kPageSize);
  file->read(0, actual.span());
  EXPECT_EQ(std::ranges::count(actual.span(), std::byte{0}), 510 * kPageSize);
  EXPECT_EQ(actual.data()[20 * kPageSize], std::byte{1});
  EXPECT_EQ(actual.data()[300 * kPageSize], std::byte{2});
  EXPECT_EQ(get_status(file->get_descriptor()).st_blocks * 512, 412 * kPageSize);
}

TEST_F(FrameFileTest, BackgroundClearingCoversItsRunAndPrecedesLaterWrites) {
  file->write(0, make_buffer(512 * kPageSize, std::byte{1}));
  file->punch_hole({100, 1});
  file->clear_in_background({1, 510});
  file->write(300 * kPageSize, make_buffer(kPageSize, std::byte{2}));
  const Buffer contents = Buffer::allocate(512 * kPageSize);
  file->read(0, contents.span());
  EXPECT_EQ(std::ranges::count(contents.span(), std::byte{1}), 2 * kPageSize);
  EXPECT_EQ(std::ranges::count(contents.span(), std::byte{2}), kPageSize);
  EXPECT_EQ(std::ranges::count(contents.span(), std::byte{0}), 509 * kPageSize);
}

TEST_F(FrameFileTest, NoQueuedWriteFollowsTruncation) {
  const Buffer block = make_buffer(128 * kPageSize, std::byte{1});
  for (uint64_t index = 0; index < 64; ++index) {
    file->write(index * block.size(), block);
  }
  const FileDescriptor duplicate(::dup(file->get_descriptor()));
  ASSERT_TRUE(loop.run_until_ready(file->truncate()));
  EXPECT_EQ(get_status(duplicate.get()).st_size, 0);
  EXPECT_EQ(get_status(duplicate.get()).st_blocks, 0);
}

}  // namespace
}  // namespace floe
