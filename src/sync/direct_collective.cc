#include "sync/direct_collective.h"

#include <bit>
#include <cstring>

namespace floe {
namespace {

/// Precedes the values of each block in a message.
struct BlockHeader {
  uint32_t level = 0;
  uint32_t first_task = 0;
};

void append_bytes(std::vector<std::byte>& bytes, const auto& elements) {
  const std::span<const std::byte> source = std::as_bytes(std::span(elements));
  bytes.insert(bytes.end(), source.begin(), source.end());
}

}  // namespace

DirectCollective::DirectCollective(ChannelSet& channels, uint32_t task_index, std::span<const uint32_t> local_tasks,
                                   std::span<const uint32_t> leader_tasks)
    : channels_(channels), task_index_(task_index) {
  const size_t rank = std::ranges::find(local_tasks, task_index) - local_tasks.begin();
  std::vector<uint32_t> children;
  size_t distance = 1;
  for (; distance < local_tasks.size() && (rank & distance) == 0; distance *= 2) {
    if (rank + distance < local_tasks.size()) {
      stages_.push_back({.peer_index = children.emplace_back(local_tasks[rank + distance]), .receives = true});
    }
  }
  if (rank == 0) {
    add_leader_stages(task_index, leader_tasks);
  } else {
    stages_.push_back({.peer_index = local_tasks[rank - distance], .sends = true});
    stages_.push_back({.peer_index = local_tasks[rank - distance], .receives = true, .is_result = true});
  }
  for (auto child = children.rbegin(); child != children.rend(); ++child) {
    stages_.push_back({.peer_index = *child, .sends = true, .is_result = true});
  }
}

// The first leaders form pairs, so that a power of two remains, and each has a contiguous range of tasks.
void DirectCollective::add_leader_stages(uint32_t task_index, std::span<const uint32_t> leader_tasks) {
  const size_t rank = std::ranges::find(leader_tasks, task_index) - leader_tasks.begin();
  const size_t doubling_count = std::bit_floor(leader_tasks.size());
  const size_t pair_count = leader_tasks.size() - doubling_count;
  const bool is_paired = rank < 2 * pair_count;
  if (is_paired && rank % 2 == 1) {
    stages_.push_back({.peer_index = leader_tasks[rank - 1], .sends = true});
    stages_.push_back({.peer_index = leader_tasks[rank - 1], .receives = true, .is_result = true});
    return;
  }
  if (is_paired) {
    stages_.push_back({.peer_index = leader_tasks[rank + 1], .receives = true});
  }
  for (size_t distance = 1; distance < doubling_count; distance *= 2) {
    const size_t partner = (is_paired ? rank / 2 : rank - pair_count) ^ distance;
    stages_.push_back(
        {.peer_index = leader_tasks[partner + std::min(partner, pair_count)], .sends = true, .receives = true});
  }
  if (is_paired) {
    stages_.push_back({.peer_index = leader_tasks[rank + 1], .sends = true, .is_result = true});
  }
}

void DirectCollective::begin_round(wire::CollectiveSignature signature, std::span<const double> values,
                                   Fallback fallback) {
  signature_ = signature;
  value_count_ = values.size();
  fallback_ = fallback;
  tree_ = {};
  if (!values.empty()) {
    tree_.add_block(signature.kind(), {0, task_index_}, {values.begin(), values.end()});
  }
  has_result_ = has_begun_stage_ = false;
  stage_index_ = 0;
  for (const Stage& stage : stages_) {
    if (stage.channel == nullptr) {
      channels_.require_channel({stage.peer_index, wire::ChannelKind::kCollective});
    }
  }
}

bool DirectCollective::poll_round() {
  for (; stage_index_ < stages_.size(); ++stage_index_, has_begun_stage_ = false) {
    Stage& stage = stages_[stage_index_];
    if (stage.channel == nullptr) {
      stage.channel = channels_.find_channel({stage.peer_index, wire::ChannelKind::kCollective});
    }
    if (!std::exchange(has_begun_stage_, true)) {
      begin_stage(stage);
    }
    if (!poll_stage(stage)) {
      channels_.add_awaited_channel(*stage.channel);
      return false;
    }
  }
  compute_result();
  return true;
}

void DirectCollective::compute_result() {
  if (!std::exchange(has_result_, true)) {
    const DefaultFloatingPointScope floating_point_scope;
    result_ = std::move(tree_).take_result(signature_.kind());
    tree_ = {};
  }
}

void DirectCollective::begin_stage(const Stage& stage) {
  input_.resize(stage.receives ? sizeof(MessageHeader) : 0);
  output_.clear();
  written_size_ = read_size_ = 0;
  if (!stage.sends) {
    return;
  }
  MessageHeader header{signature_.step_index(), signature_.count(), static_cast<uint32_t>(signature_.kind()),
                       fallback_};
  output_.resize(sizeof(header));
  const auto append_block = [&](ReductionTree::Block block, const std::vector<double>& values) {
    if (fallback_ == Fallback::kNone && !values.empty()) {
      append_bytes(output_, std::array{BlockHeader{block.first, block.second}});
      append_bytes(output_, values);
      ++header.block_count;
      header.value_count = static_cast<uint32_t>(values.size());
    }
  };
  if (stage.is_result) {
    compute_result();
    append_block({}, result_);
  }
  for (const auto& [block, values] : tree_.get_blocks()) {
    append_block(block, values);
  }
  std::memcpy(output_.data(), &header, sizeof(header));
}

bool DirectCollective::poll_stage(const Stage& stage) {
  TaskChannel& channel = *stage.channel;
  const bool has_peer_left =
      channels_.has_stalled() && channel.load_peer_progress().step_index > signature_.step_index();
  written_size_ += channel.write(std::span(output_).subspan(written_size_));
  const bool is_sent = !stage.sends || (channel.flush() && written_size_ == output_.size());
  if (read_size_ < input_.size()) {
    read_size_ += channel.read(std::span(input_).subspan(read_size_));
    if (read_size_ == sizeof(MessageHeader)) {
      MessageHeader header;
      std::memcpy(&header, input_.data(), sizeof(header));
      input_.resize(sizeof(header) + header.block_count * (sizeof(BlockHeader) + header.value_count * sizeof(double)));
      read_size_ += channel.read(std::span(input_).subspan(read_size_));
    }
    channel.acknowledge();
  }
  const bool is_received = read_size_ == input_.size();
  if (has_peer_left && (!is_received || written_size_ < output_.size())) {
    fallback_ = Fallback::kPermanent;
    return true;
  }
  if (is_sent && is_received && stage.receives) {
    merge_message(stage);
  }
  return is_sent && is_received;
}

void DirectCollective::merge_message(const Stage& stage) {
  MessageHeader header;
  std::memcpy(&header, input_.data(), sizeof(header));
  const bool does_match = header.step_index == signature_.step_index() && header.count == signature_.count() &&
                          header.kind == static_cast<uint32_t>(signature_.kind()) &&
                          (header.block_count == 0 || header.value_count == value_count_);
  fallback_ = std::max(fallback_, does_match ? header.fallback : Fallback::kPermanent);
  if (stage.is_result) {
    tree_ = {};
  }
  const DefaultFloatingPointScope floating_point_scope;
  const std::byte* position = input_.data() + sizeof(header);
  for (uint32_t index = 0; index < header.block_count && fallback_ == Fallback::kNone; ++index) {
    BlockHeader block;
    std::memcpy(&block, position, sizeof(block));
    std::vector<double> values(value_count_);
    std::memcpy(values.data(), position + sizeof(block), value_count_ * sizeof(double));
    position += sizeof(block) + value_count_ * sizeof(double);
    tree_.add_block(signature_.kind(), {static_cast<uint8_t>(block.level), block.first_task}, std::move(values));
  }
}

}  // namespace floe
