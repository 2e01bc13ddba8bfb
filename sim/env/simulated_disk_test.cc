#include "sim/env/simulated_disk.h"

#include <gtest/gtest.h>

#include <set>

#include "base/pages.h"
#include "sim/env/scheduler.h"

namespace floe::sim {
namespace {

class SimulatedDiskTest : public testing::Test {
 protected:
  Result<> write(uint64_t offset, const std::string& text) {
    const Buffer bytes = Buffer::copy_from(text);
    return scheduler.run_until_ready(disk.write("file", offset, {bytes.slice(0, 5), bytes.slice(5, text.size() - 5)}));
  }
  Result<> sync() { return scheduler.run_until_ready(disk.sync("file")); }
  std::string read_all() { return std::string(scheduler.run_until_ready(disk.read("file", 0, 1 << 20))->as_text()); }

  Scheduler scheduler;
  SimulatedDisk disk{scheduler, 1};
  const std::string old_text = std::string(8 * kPageSize, 'a');
  const std::string new_text = std::string(8 * kPageSize, 'b');
};

TEST_F(SimulatedDiskTest, PowerCutKeepsSyncedWritesAndKeepsDropsOrTearsOthers) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(write(0, old_text) && sync() && write(old_text.size(), old_text) && sync());
    ASSERT_TRUE(write(old_text.size(), new_text));
    disk.cut_power();
    const std::string text = read_all();
    ASSERT_TRUE(text.starts_with(old_text));
    outcomes.insert(text.substr(old_text.size()));
  }
  EXPECT_TRUE(outcomes.contains(old_text));
  EXPECT_TRUE(outcomes.contains(new_text));
  EXPECT_GT(outcomes.size(), 2);
}

TEST_F(SimulatedDiskTest, ChargesTheRateAndTheSyncLatency) {
  disk.get_options().bytes_per_second = old_text.size();
  const TimePoint start_time = scheduler.now();
  ASSERT_TRUE(write(0, old_text) && sync());
  EXPECT_EQ(scheduler.now() - start_time, 1s + disk.get_options().sync_latency);
}

TEST_F(SimulatedDiskTest, AHoleFreesCapacity) {
  disk.get_options().capacity = old_text.size();
  ASSERT_TRUE(write(0, old_text));
  EXPECT_TRUE(write(old_text.size(), new_text).has_error(ErrorCode::kNoSpace));
  ASSERT_TRUE(scheduler.run_until_ready(disk.punch_hole("file", 0, old_text.size())));
  ASSERT_TRUE(write(old_text.size(), new_text));
  EXPECT_EQ(read_all(), std::string(old_text.size(), '\0') + new_text);
}

TEST_F(SimulatedDiskTest, DamageDoesNotReachASnapshot) {
  ASSERT_TRUE(write(0, old_text) && sync());
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  disk.corrupt("file", 1);
  disk.truncate("file", 3);
  EXPECT_EQ(read_all(), (std::string{'a', static_cast<char>(~'a'), 'a'}));
  disk.wipe();
  EXPECT_TRUE(sync().has_error(ErrorCode::kNotFound));
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(read_all(), old_text);
}

TEST_F(SimulatedDiskTest, ReplacesASmallFileAtomicallyAndInjectsFailures) {
  ASSERT_TRUE(scheduler.run_until_ready(disk.replace_file("small", Buffer::copy_from("old"))));
  disk.replace_file("small", Buffer::copy_from("new")).detach();
  disk.cut_power();
  EXPECT_EQ(scheduler.run_until_ready(disk.read_file("small"))->as_text(), "old");
  disk.get_options().read_failure_probability = 1;
  disk.get_options().sync_failure_probability = 1;
  EXPECT_TRUE(scheduler.run_until_ready(disk.read_file("small")).has_error(ErrorCode::kSystem));
  ASSERT_TRUE(write(0, old_text));
  EXPECT_TRUE(sync().has_error(ErrorCode::kSystem));
}

}  // namespace
}  // namespace floe::sim
