#pragma once

#include <gmock/gmock.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {

/// A cluster with unsaved writes, whose alarm must save them long before the node timeout.
class OutageTest : public ScriptedCluster {
 protected:
  static constexpr NodeId kWriter = kNode2;

  OutageTest() {
    options.node_count = 8;
    options.node.deadline = 4min;
  }

  /// Each of `victims` owns saved pages, and has read the pages that kWriter has written since.
  void start_with_unsaved_writes(const std::vector<NodeId>& victims) {
    start_cluster();
    cluster_operator->set_entry_node(kWriter);
    for (const NodeId victim : victims) {
      store_pages(victim, get_saved_run(victim), 1);
    }
    expect_completed(start_cut());
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      store_pages(kWriter, get_unsaved_run(chunk), 2);
      for (const NodeId victim : victims) {
        expect_pages(victim, get_unsaved_run(chunk), 2);
      }
    }
    cluster->get_cut_oracle().record_node_loss();
  }
  PageRun get_saved_run(NodeId victim) const { return {first_page + to_index(victim) * kChunkPageCount + 300, 4}; }
  PageRun get_unsaved_run(uint64_t chunk) const { return {first_page + chunk * kChunkPageCount, 40}; }

  Future<wire::CutReplyT> raise_alarm() { return start_cut(wire::CutKind::kFreeze, true); }
  wire::CutReplyT expect_frozen(Future<wire::CutReplyT> freeze) {
    wire::CutReplyT reply = wait_for(std::move(freeze));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    EXPECT_LT(reply.seconds, to_seconds(kNodeTimeout / 2));
    EXPECT_THAT(reply.interrupted_jobs, testing::IsEmpty());
    RecordProperty("virtual_seconds", fmt::format("{:.2f}", reply.seconds));
    return reply;
  }
  void reboot_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster->cut_power(node);
      cluster->start(node);
    }
  }
  /// `victims` die at an alarm.
  void expect_freeze_without(const std::vector<NodeId>& victims) {
    for (const NodeId victim : victims) {
      cluster->cut_power(victim);
    }
    expect_frozen(raise_alarm());
    expect_restored(victims);
  }
  void expect_restored(const std::vector<NodeId>& victims) {
    get_fabric().heal();
    for (const NodeId victim : victims) {
      cluster->resume(victim);
    }
    cycle_power();
    for (const NodeId victim : victims) {
      expect_pages(kWriter, get_saved_run(victim), 1);
    }
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      expect_pages(kWriter, get_unsaved_run(chunk), 2);
    }
  }
};

}  // namespace floe::sim
