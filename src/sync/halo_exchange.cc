#include "sync/halo_exchange.h"

#include <fmt/format.h>

namespace floe {
namespace {

/// Checking a transfer for overlaps takes about as long as copying this many bytes, so many small ones are copied.
constexpr size_t kBytesPerCheckedTransfer = 1024;
constexpr size_t kMinCheckedTransferCount = 64;

}  // namespace

HaloExchange::Peer& HaloExchange::add_named_peer(uint32_t index) {
  Peer& peer = peers_[index];
  if (!std::exchange(peer.is_named, true)) {
    peer.index = index;
    peer.sends.clear();
    peer.receives.clear();
    if (index != task_index_ && !is_settling_) {
      peer.sends.add_transfer({0, &peer.sent_header, sizeof(CallHeader), 1, 0});
      peer.channel = peer.channel != nullptr ? peer.channel : channels_.require_channel({index});
    }
    named_peers_.push_back(&peer);
  }
  return peer;
}

void HaloExchange::begin_call(uint64_t step_index, std::span<const Transfer> sends,
                              std::span<const Transfer> receives) {
  is_settling_ = has_loaded_sends_ = false;
  Peer* last_peer = nullptr;
  const auto get_peer = [&](uint32_t index) -> Peer& {
    last_peer = last_peer != nullptr && last_peer->index == index ? last_peer : &add_named_peer(index);
    return *last_peer;
  };
  for (const Transfer& transfer : sends) {
    get_peer(transfer.task_index).sends.add_transfer(transfer);
  }
  for (const Transfer& transfer : receives) {
    get_peer(transfer.task_index).receives.add_transfer(transfer);
  }
  for (Peer* peer : named_peers_) {
    const size_t header_size = peer->index != task_index_ ? sizeof(CallHeader) : 0;
    peer->sent_header = {step_index, peer->sends.get_size() - header_size, peer->receives.get_size()};
    if (peer->index != task_index_) {
      peer->unmatched_headers.push_back(peer->sent_header);
      peer->unmatched_size += peer->sends.get_size();
    }
  }
  // Remote peers come first, since their messages take longest.
  std::ranges::partition(named_peers_, [](const Peer* peer) { return peer->channel && peer->channel->is_remote(); });
}

bool HaloExchange::begin_settlement() {
  if (!std::exchange(has_unmatched_call_, false)) {
    return false;
  }
  is_settling_ = has_loaded_sends_ = true;
  for (const auto& [index, peer] : peers_) {
    if (!peer.unmatched_headers.empty()) {
      add_named_peer(index);
    }
  }
  std::ranges::sort(named_peers_, {}, &Peer::index);
  return true;
}

void HaloExchange::load_sends(Peer& peer) {
  if (peer.channel == nullptr && peer.index != task_index_) {
    peer.channel = channels_.find_channel({peer.index});
  }
  if (peer.channel != nullptr) {
    write_sends(peer);
    if (peer.sends.get_remaining_size() == 0 || can_defer_sends(peer)) {
      return;
    }
  }
  peer.backlog.resize(std::max(peer.backlog.size(), peer.sends.get_remaining_size()));
  peer.unwritten_bytes = std::span(peer.backlog).first(peer.sends.pack(peer.backlog));
}

bool HaloExchange::can_defer_sends(const Peer& peer) const {
  const std::span<const Transfer> sends = peer.sends.get_remaining_transfers();
  const size_t max_count = kMinCheckedTransferCount + peer.sends.get_remaining_size() / kBytesPerCheckedTransfer;
  std::vector<Transfer> receives;
  for (const Peer* sender : named_peers_) {
    const std::span<const Transfer> transfers = sender->receives.get_remaining_transfers();
    if (sends.size() + receives.size() + transfers.size() > max_count) {
      return false;
    }
    receives.insert(receives.end(), transfers.begin(), transfers.end());
  }
  return !may_overlap(sends, receives);
}

void HaloExchange::write_sends(Peer& peer) {
  while (peer.sends.get_remaining_size() > 0) {
    const std::span<std::byte> space = peer.channel->get_write_span();
    if (space.empty()) {
      break;
    }
    // Each part is sent while it is in the cache.
    peer.channel->commit_write(peer.sends.pack(space.first(std::min(space.size(), ChannelSocket::kMaxPayloadSize))));
    peer.channel->flush();
  }
}

HaloExchange::Status HaloExchange::poll_call() {
  if (!std::exchange(has_loaded_sends_, true)) {
    try {
      for (Peer* peer : named_peers_) {
        load_sends(*peer);
      }
    } catch (const std::bad_alloc&) {
      mismatch_ = "had no memory for a copy of what it sends in floe_exchange";
      return Status::kMismatch;
    }
  }
  for (size_t index = 0; index < named_peers_.size();) {
    Peer& peer = *named_peers_[index];
    const Status status = poll_peer(peer);
    if (status == Status::kMismatch) {
      return status;
    }
    if (status == Status::kReady) {
      peer.is_named = false;
      has_unmatched_call_ = has_unmatched_call_ || !peer.unmatched_headers.empty();
      named_peers_[index] = named_peers_.back();
      named_peers_.pop_back();
    } else {
      channels_.add_awaited_channel(*peer.channel);
      ++index;
    }
  }
  if (named_peers_.empty()) {
    cycle_detector_.end_wait();
    return Status::kReady;
  }
  return !channels_.has_stalled_long() || check_cycle() ? Status::kPending : Status::kMismatch;
}

// The limit leaves room for the next header. The peer's answers to the unmatched calls fit in its ring too.
bool HaloExchange::needs_match(const Peer& peer) const {
  return !peer.unmatched_headers.empty() &&
         (is_settling_ || peer.receives.get_remaining_size() > 0 ||
          peer.unmatched_size > peer.channel->get_guaranteed_capacity() - sizeof(CallHeader));
}

bool HaloExchange::check_cycle() {
  const Peer* awaited_peer = nullptr;
  for (const Peer* peer : named_peers_) {
    if (peer->unwritten_bytes.size() + peer->sends.get_remaining_size() > peer->sent_header.send_size) {
      return true;  // Its header follows once the peer has read an earlier call.
    }
    if (needs_match(*peer) && (awaited_peer == nullptr || peer->index < awaited_peer->index)) {
      awaited_peer = peer;
    }
  }
  if (awaited_peer == nullptr) {
    cycle_detector_.end_wait();
  } else if (cycle_detector_.record_wait(awaited_peer->index, awaited_peer->progress)) {
    mismatch_ = cycle_detector_.describe_cycle(awaited_peer->index, awaited_peer->progress);
  }
  return mismatch_.empty();
}

HaloExchange::Status HaloExchange::poll_peer(Peer& peer) {
  if (peer.channel == nullptr) {
    peer.receives.unpack(peer.unwritten_bytes.first(
        peer.sent_header.send_size == peer.sent_header.receive_size ? peer.unwritten_bytes.size() : 0));
    return check_header(peer.index, peer.sent_header, peer.sent_header) ? Status::kReady : Status::kMismatch;
  }
  TaskChannel& channel = *peer.channel;
  if (channels_.has_stalled()) {
    peer.progress = channel.load_peer_progress();
  }
  while (const size_t size = channel.write(
             peer.unwritten_bytes.first(std::min(peer.unwritten_bytes.size(), ChannelSocket::kMaxPayloadSize)))) {
    peer.unwritten_bytes = peer.unwritten_bytes.subspan(size);
    channel.flush();
  }
  write_sends(peer);
  const bool is_sent = channel.flush() && peer.unwritten_bytes.empty() && peer.sends.get_remaining_size() == 0;
  if (!read_headers(peer)) {
    return Status::kMismatch;
  }
  while (peer.unmatched_headers.empty() && peer.receives.get_remaining_size() > 0) {
    const size_t size = peer.receives.unpack(channel.get_read_span());
    if (size == 0) {
      break;
    }
    channel.commit_read(size);
    channel.acknowledge();
  }
  if (is_sent && peer.receives.get_remaining_size() == 0 && !needs_match(peer)) {
    return Status::kReady;
  }
  return !channels_.has_stalled() || peer.unmatched_headers.empty() || check_progress(peer.index, peer.progress)
             ? Status::kPending
             : Status::kMismatch;
}

bool HaloExchange::read_headers(Peer& peer) {
  while (!peer.unmatched_headers.empty()) {
    peer.received_header_size += peer.channel->read(
        std::as_writable_bytes(std::span(&peer.received_header, 1)).subspan(peer.received_header_size));
    if (peer.received_header_size < sizeof(CallHeader)) {
      break;
    }
    peer.received_header_size = 0;
    peer.channel->acknowledge();
    if (!check_header(peer.index, peer.unmatched_headers.front(), peer.received_header)) {
      return false;
    }
    peer.unmatched_size -= sizeof(CallHeader) + peer.unmatched_headers.front().send_size;
    peer.unmatched_headers.pop_front();
  }
  return true;
}

bool HaloExchange::check_header(uint32_t peer_index, const CallHeader& own_header, const CallHeader& peer_header) {
  if (peer_header.step_index > own_header.step_index) {
    mismatch_ = fmt::format("called floe_exchange with task {}, which ended its step instead,", peer_index);
  } else if (peer_header.step_index < own_header.step_index) {
    mismatch_ = fmt::format("had ended step {} without the floe_exchange that task {} called with it, as it found",
                            peer_header.step_index, peer_index);
  } else if (own_header.send_size != peer_header.receive_size) {
    mismatch_ = fmt::format("sent {0} bytes to task {1} in floe_exchange, but task {1} expected {2} bytes,",
                            own_header.send_size, peer_index, peer_header.receive_size);
  } else if (own_header.receive_size != peer_header.send_size) {
    mismatch_ = fmt::format("expected {0} bytes from task {1} in floe_exchange, but task {1} sent {2} bytes,",
                            own_header.receive_size, peer_index, peer_header.send_size);
  }
  return mismatch_.empty();
}

bool HaloExchange::check_progress(uint32_t peer_index, PeerProgress progress) {
  const PeerProgress own_progress = segment_.load_progress(task_index_);
  const char* action = progress.step_index > own_progress.step_index               ? "ended its step"
                       : progress.collective_count > own_progress.collective_count ? "called a collective"
                       : progress.neighbor_barrier_count > own_progress.neighbor_barrier_count
                           ? "called floe_neighbor_barrier"
                           : nullptr;
  if (action != nullptr) {
    mismatch_ = fmt::format("called floe_exchange with task {}, which {} instead,", peer_index, action);
  }
  return action == nullptr;
}

}  // namespace floe
