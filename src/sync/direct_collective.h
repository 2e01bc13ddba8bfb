#pragma once

#include <vector>

#include "sync/channel_set.h"
#include "sync/reduction_tree.h"

namespace floe {

/// One task's part in the collectives that run over channels, with no node. No call blocks.
///
/// The tasks of a host reduce to their *leader*, the first of them. The leaders exchange their parts by recursive
/// doubling, and pass the result back. The parts are blocks of the ReductionTree, so the result has the same bits as
/// that of the nodes. Whatever else can happen makes every task repeat the collective through its node: a Fallback
/// travels in place of the values, and also stands for the message of a task that will not send one.
class DirectCollective {
 public:
  enum class Fallback : uint32_t {
    kNone,
    kTemporary,  ///< A node moves predicted pages, which it does only at its own collectives.
    kPermanent,  ///< A task is done or has ended its step, or the calls do not match.
  };

  /// `local_tasks` and `leader_tasks` are ascending. `channels` outlives this object.
  DirectCollective(ChannelSet& channels, uint32_t task_index, std::span<const uint32_t> local_tasks,
                   std::span<const uint32_t> leader_tasks);

  void begin_round(wire::CollectiveSignature signature, std::span<const double> values, Fallback fallback);
  /// Returns whether the round has ended. Requires that the channels need no setup.
  bool poll_round();
  /// After a round, it is the same in all tasks.
  Fallback get_fallback() const { return fallback_; }
  std::span<const double> get_result() const { return result_; }

 private:
  struct Stage {
    uint32_t peer_index = 0;
    bool sends = false;
    bool receives = false;
    /// Whether the message has the reduction over all tasks.
    bool is_result = false;
    TaskChannel* channel = nullptr;
  };

  struct MessageHeader {
    uint64_t step_index = 0;
    uint64_t count = 0;
    uint32_t kind = 0;
    Fallback fallback = Fallback::kNone;
    uint32_t block_count = 0;
    uint32_t value_count = 0;
  };

  void add_leader_stages(uint32_t task_index, std::span<const uint32_t> leader_tasks);
  void begin_stage(const Stage& stage);
  bool poll_stage(const Stage& stage);
  void merge_message(const Stage& stage);
  void compute_result();

  ChannelSet& channels_;
  uint32_t task_index_;
  std::vector<Stage> stages_;

  wire::CollectiveSignature signature_;
  size_t value_count_ = 0;
  Fallback fallback_ = Fallback::kNone;
  ReductionTree tree_;
  bool has_result_ = false;
  std::vector<double> result_;
  size_t stage_index_ = 0;
  bool has_begun_stage_ = false;
  std::vector<std::byte> output_;
  size_t written_size_ = 0;
  std::vector<std::byte> input_;
  size_t read_size_ = 0;
};

}  // namespace floe
