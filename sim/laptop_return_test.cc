// A battery node vanishes although it could not give its pages to a mains node.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

class LaptopReturnTest : public OutageTest {
 protected:
  static constexpr NodeId kLaptop{7};

  LaptopReturnTest() { battery_nodes = {kLaptop}; }

  PageIndex get_page(uint64_t chunk) const { return first_page + chunk * kChunkPageCount + 100; }
  void write_each_chunk(uint64_t value) {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      store(kLaptop, get_page(chunk), value);
    }
  }
  void expect_each_chunk(uint64_t value) {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      EXPECT_EQ(load(kWriter, get_page(chunk)), value);
    }
  }
  void wait_until_unchanged() {
    const TimePoint start_time = cluster->get_scheduler().now();
    ASSERT_TRUE(wait_until([this] { return !has_changed_since_base_cut(cluster->get_record(), kLaptop); }));
    EXPECT_LT(to_seconds(cluster->get_scheduler().now() - start_time), 2);
  }
};

TEST_F(LaptopReturnTest, HomeAndReaderOfItsPagesIsDead) {
  start_with_unsaved_writes({kNode3});
  write_each_chunk(3);
  EXPECT_EQ(load(kNode3, get_page(kChunkCount - 1)), 3);
  cluster->cut_power(kNode3);
  wait_until_unchanged();
  cluster->cut_power(kLaptop);
  expect_freeze_without({kNode3});
  expect_each_chunk(3);
}

TEST_F(LaptopReturnTest, AlarmHasStoppedTheTransfers) {
  start_with_unsaved_writes({kNode3});
  write_each_chunk(3);
  cluster->cut_power(kNode3);
  Future<wire::CutReplyT> freeze = raise_alarm();
  wait_until_unchanged();
  cluster->cut_power(kLaptop);
  expect_frozen(std::move(freeze));
  expect_restored({kNode3});
  expect_each_chunk(3);
}

TEST_F(LaptopReturnTest, SuspendDuringALongStep) {
  options.node.deadline = 10s;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 1h);
  };
  start_with_unsaved_writes({});
  run_job({kLaptop});
  run_for(1s);
  write_each_chunk(3);
  cluster->get_machine(kLaptop).power.announce_suspend(true).detach();
  run_for(SimulatedPowerSupply::kSuspendDelay);
  cluster->cut_power(kLaptop);
  expect_completed(raise_alarm());
  expect_restored({});
  expect_each_chunk(3);
}

class SuspendedReaderTest : public LaptopReturnTest {
 protected:
  /// The laptop has read the unsaved pages, and suspends in a long step.
  void SetUp() override {
    options.node.deadline = 10s;
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, 1h);
    };
    start_with_unsaved_writes({kLaptop});
    run_job({kLaptop});
    run_for(1s);
    cluster->get_machine(kLaptop).power.announce_suspend(true).detach();
    run_for(SimulatedPowerSupply::kSuspendDelay);
    cluster->get_machine(kLaptop).clock.suspend();
  }
};

TEST_F(SuspendedReaderTest, WriterOfItsCopyDefeatsNoFreeze) {
  Future<uint64_t> write = start_store(kNode1, get_unsaved_run(0).first, 2);
  run_for(100ms);
  EXPECT_TRUE(write.is_ready());
  expect_completed(raise_alarm());
  expect_restored({kLaptop});
}

TEST_F(SuspendedReaderTest, ReadsTheLatestWritesAfterItsResume) {
  const PageIndex page = get_unsaved_run(0).first;
  store(kWriter, page, 3);
  cluster->resume(kLaptop);
  cluster->get_machine(kLaptop).power.announce_suspend(false).detach();
  EXPECT_EQ(load(kLaptop, page), 3);
  store(kWriter, page, 4);
  EXPECT_EQ(load(kLaptop, page), 4);
}

}  // namespace
}  // namespace floe::sim
