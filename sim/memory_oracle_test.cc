#include "sim/memory_oracle.h"

#include <gtest/gtest.h>

namespace floe::sim {
namespace {

constexpr ClientThread kThread{ClientId{1}};
constexpr PageRun kPage{0, 1};

/// Two machines whose mappings the test drives in place of a protocol.
class MemoryOracleTest : public testing::Test {
 protected:
  MemoryOracleTest() {
    oracle.begin_generation(1);
    for (SimulatedMapping* mapping : {&writer, &reader}) {
      mapping->reset(1);
      mapping->extend_lease(kForever);
      mapping->allocate_frames(kPage);
      EXPECT_TRUE(mapping->attach_client(kThread.client));
    }
    writer.map(kThread.client, kPage, Access::kWrite);
    writer.store(kThread, 0, 7).detach();
  }

  SimulatedWorld world{2};
  MemoryOracle oracle{world};
  SimulatedMapping& writer = world.get_machine(0).mapping;
  SimulatedMapping& reader = world.get_machine(1).mapping;
};

TEST_F(MemoryOracleTest, DetectsAReaderBesideAWriter) {
  EXPECT_DEATH(reader.map(kThread.client, kPage, Access::kRead), "node 1 can read page 0 while node 0 can write it");
}

TEST_F(MemoryOracleTest, DetectsAStaleLoad) {
  writer.write_protect(kPage);
  reader.map(kThread.client, kPage, Access::kRead);
  EXPECT_DEATH(reader.load(kThread, 0).detach(), "the latest store is 0x7");
}

TEST_F(MemoryOracleTest, DetectsAnAccessToAnEndedGeneration) {
  oracle.begin_generation(2, oracle.get_instant(1));
  reader.reset(2);
  reader.extend_lease(kForever);
  reader.allocate_frames(kPage);
  ASSERT_TRUE(reader.attach_client(kThread.client));
  reader.map(kThread.client, kPage, Access::kWrite);
  reader.store(kThread, 0, 8).detach();
  EXPECT_DEATH(writer.load(kThread, 0).detach(), "accessed generation 1 after generation 2 was written");
}

TEST_F(MemoryOracleTest, OrdersWritesAndReadsThatTheNodePerforms) {
  const std::array<uint64_t, 1> old_value{7};
  const std::array<uint64_t, 1> new_value{9};
  oracle.begin_write({{0, 9}, {8, 10}});
  writer.write_frames(0, Buffer::copy_from(std::as_bytes(std::span(new_value))));
  EXPECT_EQ(oracle.end_write({{0, 9}, {8, 10}}), 1);
  oracle.check_read(0, std::as_bytes(std::span(old_value)), Instant{1, 1});
  EXPECT_DEATH(oracle.check_read(0, std::as_bytes(std::span(old_value)), Instant{1, 2}),
               "matches no version from 2 to 2");
}

std::optional<Version> find_version(const MemoryModel& model, std::array<uint64_t, 2> words, VersionRange range) {
  return model.find_version(0, std::as_bytes(std::span(words)), range);
}

TEST(MemoryModelTest, FindsOnlyStatesThatExistedAtOneInstant) {
  MemoryModel model;
  model.store(0, 1);
  model.store(8, 2);
  model.store(0, 3);
  EXPECT_EQ(find_version(model, {1, 2}, {0, 3}), 2);
  EXPECT_EQ(find_version(model, {3, 0}, {0, 3}), std::nullopt);
  EXPECT_EQ(find_version(model, {3, 2}, {0, 2}), std::nullopt);
  const MemoryModel fork = model.fork(1);
  EXPECT_TRUE(find_version(fork, {1, 0}, {fork.get_version(), fork.get_version()}));
}

}  // namespace
}  // namespace floe::sim
