#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "sync/task_channel.h"

namespace floe {

/// The channels of one task, and which of them its present wait depends on.
class ChannelSet {
 public:
  struct Key {
    uint32_t peer_index = 0;
    wire::ChannelKind kind = wire::ChannelKind::kHalo;

    auto operator<=>(const Key&) const = default;
  };

  /// `segment` outlives this object.
  ChannelSet(const TaskSegment& segment, uint32_t task_index) : segment_(segment), task_index_(task_index) {}

  /// Returns null if the channel is not open.
  TaskChannel* find_channel(Key key) const {
    const auto found = channels_.find(key);
    return found != channels_.end() ? found->second.get() : nullptr;
  }
  /// The same, but `take_missing_keys` then returns `key`.
  TaskChannel* require_channel(Key key) {
    TaskChannel* channel = find_channel(key);
    if (channel == nullptr) {
      missing_keys_.insert(key);
    }
    return channel;
  }

  /// Whether the task must call `add_channel` for `take_missing_keys`, and `set_socket` for `take_socket_offers`.
  bool needs_setup() const { return !missing_keys_.empty() || offer_count_ != segment_.get_header().offer_count; }
  absl::btree_set<Key> take_missing_keys() { return std::exchange(missing_keys_, {}); }
  void add_channel(Key key, std::shared_ptr<SharedMemory> memory, const wire::OpenChannelReplyT& reply) {
    channels_[key] = std::make_unique<TaskChannel>(segment_, std::move(memory), reply, task_index_, key.peer_index);
    offer_count_ = UINT64_MAX;  // Its socket may have been offered earlier.
  }
  std::vector<TaskChannel*> take_socket_offers() {
    offer_count_ = segment_.get_header().offer_count;
    std::vector<TaskChannel*> channels;
    for (const auto& [key, channel] : channels_) {
      if (channel->is_socket_offered()) {
        channels.push_back(channel.get());
      }
    }
    return channels;
  }
  size_t count_sockets() const {
    return std::ranges::count_if(channels_, [](const auto& entry) { return entry.second->has_socket(); });
  }

  /// Each poll of a wait begins with this call, and then adds the channels that keep it pending.
  void begin_poll() { awaited_channels_.clear(); }
  void add_awaited_channel(TaskChannel& channel) {
    awaited_channels_.push_back(&channel);
    has_awaited_remote_peer_ = has_awaited_remote_peer_ || channel.is_remote();
  }
  const std::vector<TaskChannel*>& get_awaited_channels() const { return awaited_channels_; }
  bool has_awaited_remote_peer() const { return has_awaited_remote_peer_; }
  /// Whether `report_stall` has been called in the present wait. Only then are the peers checked for a mismatch.
  bool has_stalled() const { return stall_count_ > 0; }
  /// Whether the wait has lasted 700 ms. Only then is it worth the messages of a CycleDetector.
  bool has_stalled_long() const { return stall_count_ >= 3; }
  /// How long the wait should last until the next `report_stall`.
  Duration get_stall_interval() const { return 100ms * (1 << stall_count_); }
  /// Returns whether the wait has been for another node.
  bool end_wait() {
    stall_count_ = 0;
    begin_poll();
    return std::exchange(has_awaited_remote_peer_, false);
  }
  void report_stall() {
    stall_count_ = std::min(stall_count_ + 1, 4);
    std::ranges::for_each(awaited_channels_, &TaskChannel::report_stall);
  }

 private:
  const TaskSegment& segment_;
  uint32_t task_index_;
  absl::btree_map<Key, std::unique_ptr<TaskChannel>> channels_;
  absl::btree_set<Key> missing_keys_;
  uint64_t offer_count_ = 0;
  std::vector<TaskChannel*> awaited_channels_;
  bool has_awaited_remote_peer_ = false;
  int stall_count_ = 0;
};

}  // namespace floe
