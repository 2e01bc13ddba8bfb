// A power cut in each phase of a cut restores the previous cut exactly, or the new one exactly.
#include "control/cut_format.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

enum class Phase : uint8_t {
  kRequest,
  kPrepare,
  kStop,
  kCapture,
  kFlushPages,
  kFlushManifests,
  kCommit,
  kCommitted,
  kSeal,
  kSealed,
  kReport
};

constexpr std::array kPhaseNames{"Request",        "Prepare", "Stop",      "Capture", "FlushPages",
                                 "FlushManifests", "Commit",  "Committed", "Seal",    "Sealed"};

constexpr uint64_t kOldValue = 1;
constexpr uint64_t kNewValue = 2;
/// The pages are scattered, so that a manifest is too large to be stored inline.
constexpr uint64_t kWrittenPageCount = 120;
constexpr uint64_t kPageStride = 7;
constexpr std::array kWriters{kNode1, kNode2};

class CutPhaseTest : public ScriptedCluster, public testing::WithParamInterface<std::tuple<wire::CutKind, Phase>> {
 protected:
  /// Saves the old value in a cut, stores the new one, and requests another cut.
  Future<wire::CutReplyT> start_second_cut(uint64_t seed) {
    options.world.seed = seed;
    options.world.disk.bytes_per_second = 3'000'000;
    start_cluster();
    store_all_pages(kOldValue);
    old_cut = expect_completed(start_cut());
    run_for(1s);
    store_all_pages(kNewValue);
    initial_capture_count_ = get_probe_count("control.capture");
    initial_commit_count_ = get_probe_count("control.commit_begun");
    initial_dirty_count_ = count_dirty_pages();
    return start_cut(std::get<wire::CutKind>(GetParam()));
  }

  static PageIndex get_page_offset(uint64_t index) { return index * kPageStride; }

  void store_all_pages(uint64_t value) {
    for (uint64_t index = 0; index < kWriters.size() * kWrittenPageCount; ++index) {
      store(kWriters[index / kWrittenPageCount], first_page + get_page_offset(index), value);
    }
  }

  void expect_all_pages(uint64_t value) {
    for (uint64_t index = 0; index < kWriters.size() * kWrittenPageCount; ++index) {
      ASSERT_EQ(load(kNode3, first_page + get_page_offset(index)), value) << "page " << index;
    }
  }

  /// Returns the latest phase that the second cut has begun.
  Phase get_phase(const Future<wire::CutReplyT>& reply) {
    if (reply.is_ready()) {
      return Phase::kReport;
    }
    if (get_last_cut(cluster->get_record()) != old_cut) {
      const size_t seal_count = count_new_seals();
      return seal_count == 0 ? Phase::kCommitted : seal_count < options.node_count ? Phase::kSeal : Phase::kSealed;
    }
    if (get_probe_count("control.commit_begun") > initial_commit_count_) {
      return Phase::kCommit;
    }
    if (const uint64_t dirty_count = count_dirty_pages(); dirty_count < initial_dirty_count_) {
      return dirty_count == 0 ? Phase::kFlushManifests : Phase::kFlushPages;
    }
    if (get_probe_count("control.capture") > initial_capture_count_) {
      return Phase::kCapture;
    }
    if (cluster->find_participant(kNode0)->get_directive().capture_epoch != 0) {
      return Phase::kStop;
    }
    return cluster->get_record().preparing_cut != kNoCut ? Phase::kPrepare : Phase::kRequest;
  }

  CutId old_cut = kNoCut;

 private:
  uint64_t count_dirty_pages() {
    return get_space(kWriters[0]).get_dirty_budget().get_used() + get_space(kWriters[1]).get_dirty_budget().get_used();
  }

  size_t count_new_seals() {
    return std::ranges::count_if(cluster->get_world().get_node_ids(), [this](NodeId node) {
      return get_last_cut(*decode_seal(read_seal(node))->record) != old_cut;
    });
  }

  Buffer read_seal(NodeId node) {
    const SimulatedDisk::Image image = cluster->get_machine(node).disk.take_snapshot().at(kSealFileName);
    std::string bytes;
    for (const auto& [index, page] : image.pages) {
      bytes += page.as_text();
    }
    return Buffer::copy_from(bytes.substr(0, image.size));
  }

  uint64_t initial_capture_count_ = 0;
  uint64_t initial_commit_count_ = 0;
  uint64_t initial_dirty_count_ = 0;
};

// The power is cut 0, 1, 4, 13, ... callbacks into the phase, for as long as it lasts.
TEST_P(CutPhaseTest, PowerCutRestoresOneWholeCut) {
  const Phase phase = std::get<Phase>(GetParam());
  for (uint64_t callback_count = 0, seed = 1;; callback_count = 3 * callback_count + 1, ++seed) {
    SCOPED_TRACE(fmt::format("{} callbacks into the phase", callback_count));
    Future<wire::CutReplyT> reply = start_second_cut(seed);
    ASSERT_TRUE(wait_until([&] { return get_phase(reply) >= phase; }));
    ASSERT_EQ(get_phase(reply), phase);
    uint64_t remaining_count = callback_count;
    ASSERT_TRUE(wait_until([&] { return remaining_count-- == 0 || get_phase(reply) != phase; }));
    const Phase reached_phase = get_phase(reply);

    cluster->cut_all_power();
    const bool loses_disks = seed % 2 == 0;
    if (loses_disks) {
      cluster->wipe_disk(kNode0);
      cluster->wipe_disk(kNode1);
    }
    recover();
    const bool has_old_cut = cluster->get_record().base_cut == old_cut;
    EXPECT_TRUE(has_old_cut || reached_phase >= Phase::kCommitted);
    EXPECT_TRUE(!has_old_cut || reached_phase < (loses_disks ? Phase::kSealed : Phase::kSeal));
    expect_all_pages(has_old_cut ? kOldValue : kNewValue);
    if (reached_phase != phase) {
      break;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(EachPhase, CutPhaseTest,
                         testing::Combine(testing::Values(wire::CutKind::kFreeze, wire::CutKind::kCheckpoint),
                                          testing::Values(Phase::kRequest, Phase::kPrepare, Phase::kStop,
                                                          Phase::kCapture, Phase::kFlushPages, Phase::kFlushManifests,
                                                          Phase::kCommit, Phase::kCommitted, Phase::kSeal,
                                                          Phase::kSealed)),
                         [](const auto& test) {
                           return fmt::format("{}{}", wire::EnumNameCutKind(std::get<0>(test.param)) + 1,
                                              kPhaseNames.at(static_cast<size_t>(std::get<1>(test.param))));
                         });

}  // namespace
}  // namespace floe::sim
