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
    oracle.track_pages(kPage);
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

TEST_F(MemoryOracleTest, DetectsAStoreWhileFrozen) {
  oracle.set_frozen(true);
  EXPECT_DEATH(writer.store(kThread, 0, 8).detach(), "while the space is frozen");
}

TEST_F(MemoryOracleTest, OrdersWritesAndReadsThatTheNodePerforms) {
  const std::array<uint64_t, 1> old_value{7};
  const std::array<uint64_t, 1> new_value{9};
  oracle.begin_write({{0, 9}, {8, 10}});
  writer.write_frames(0, std::as_bytes(std::span(new_value)));
  EXPECT_EQ(oracle.end_write({{0, 9}, {8, 10}}), 1);
  oracle.check_read(0, std::as_bytes(std::span(old_value)), 1);
  EXPECT_DEATH(oracle.check_read(0, std::as_bytes(std::span(old_value)), 2), "matches no version from 2 to 2");
}

TEST(MemoryModelTest, FindsOnlyStatesThatExistedAtOneInstant) {
  MemoryModel model;
  model.store(0, 1);
  model.store(kPageSize, 2);
  model.store(0, 3);
  EXPECT_EQ(model.find_version({{0, 1}, {kPageSize, 2}}, {0, 3}), 2);
  EXPECT_EQ(model.find_version({{0, 3}, {kPageSize, 0}}, {0, 3}), std::nullopt);
  EXPECT_EQ(model.find_version({{0, 3}}, {0, 2}), std::nullopt);
  EXPECT_EQ(model.get_changed_pages({1, 2}), std::set<PageIndex>{1});
  model.roll_back(1);
  model.store(8, 4);
  EXPECT_EQ(model.find_version({{0, 1}, {kPageSize, 0}}, {2, 2}), 2);
}

}  // namespace
}  // namespace floe::sim
