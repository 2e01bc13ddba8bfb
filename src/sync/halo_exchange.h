#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <string>

#include "sync/channel_set.h"
#include "sync/cycle_detector.h"
#include "sync/transfer_cursor.h"

namespace floe {

/// The calls of floe_exchange by one task in one assignment. No call blocks.
///
/// A call writes a CallHeader, and then its bytes, to each task that it names. It stores to no byte that it has yet to
/// load, so its result is defined even if its sends and receives overlap. It does not wait for the header of a task
/// from which it receives nothing, but the step does: so no message is in transit once all tasks have ended a step or
/// yielded.
class HaloExchange {
 public:
  enum class Status : uint8_t { kPending, kReady, kMismatch };

  /// `segment` and `channels` outlive this object.
  HaloExchange(const TaskSegment& segment, ChannelSet& channels, uint32_t task_index)
      : segment_(segment), channels_(channels), task_index_(task_index), cycle_detector_(segment, task_index) {}

  /// The transfers name valid tasks, and their memory stays valid until `poll_call` has returned kReady.
  void begin_call(uint64_t step_index, std::span<const Transfer> sends, std::span<const Transfer> receives);
  /// Begins a call that completes once every earlier one has been matched. Returns false if none is needed.
  bool begin_settlement();
  /// Requires that the channels need no setup.
  Status poll_call();
  const std::string& describe_mismatch() const { return mismatch_; }

 private:
  struct CallHeader {
    uint64_t step_index = 0;
    uint64_t send_size = 0;
    uint64_t receive_size = 0;
  };

  struct Peer {
    uint32_t index = 0;
    /// Null for this task itself.
    TaskChannel* channel = nullptr;
    bool is_named = false;
    CallHeader sent_header;
    /// `sends` begins with `sent_header`.
    TransferCursor sends;
    TransferCursor receives;
    /// Holds what did not fit in the ring and may overlap a receive, of which `unwritten_bytes` remain.
    std::vector<std::byte> backlog;
    std::span<const std::byte> unwritten_bytes;
    /// This task's headers, for which the peer's have not been read.
    std::deque<CallHeader> unmatched_headers;
    /// Those headers and their calls' bytes.
    size_t unmatched_size = 0;
    /// Loaded before the last poll of a wait that has stalled.
    PeerProgress progress;
    CallHeader received_header;
    size_t received_header_size = 0;
  };

  Peer& add_named_peer(uint32_t index);
  void load_sends(Peer& peer);
  /// Packs `peer.sends` into the ring until that is full.
  static void write_sends(Peer& peer);
  /// Whether the rest of `peer.sends` may stay in the caller's memory while the call stores its receives.
  bool can_defer_sends(const Peer& peer) const;
  Status poll_peer(Peer& peer);
  /// Whether the present call cannot end before `peer` has begun another.
  bool needs_match(const Peer& peer) const;
  /// These three return false after a mismatch.
  bool check_cycle();
  bool read_headers(Peer& peer);
  bool check_header(uint32_t peer_index, const CallHeader& own_header, const CallHeader& peer_header);
  /// Returns false if the peer, at `progress`, can no longer make the call that this task waits for.
  bool check_progress(uint32_t peer_index, PeerProgress progress);

  const TaskSegment& segment_;
  ChannelSet& channels_;
  uint32_t task_index_;
  CycleDetector cycle_detector_;
  absl::node_hash_map<uint32_t, Peer> peers_;
  /// Those that the present call still waits for.
  std::vector<Peer*> named_peers_;
  bool has_loaded_sends_ = false;
  bool is_settling_ = false;
  bool has_unmatched_call_ = false;
  std::string mismatch_;
};

}  // namespace floe
