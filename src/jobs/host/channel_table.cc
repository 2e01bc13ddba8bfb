#include "jobs/host/channel_table.h"

#include <cstring>

#include "base/hash.h"
#include "base/probe.h"

namespace floe {
namespace {

constexpr size_t kHaloRingSize = size_t{512} << 10;
constexpr size_t kCollectiveRingSize = size_t{128} << 10;
constexpr Duration kMinSocketRetryDelay = 1s;
constexpr Duration kMaxSocketRetryDelay = 16s;

}  // namespace

ChannelTable::ChannelTable(wire::Messenger& messenger, Clock& clock, TaskLauncher& launcher, JobCluster& cluster,
                           const TaskSegment& segment, const wire::AssignTasksRequestT& assignment)
    : messenger_(messenger),
      clock_(clock),
      launcher_(launcher),
      cluster_(cluster),
      segment_(segment),
      job_id_(assignment.job_id),
      assignment_round_(assignment.round),
      rollback_version_(assignment.rollback_version),
      task_ranges_(assignment.task_ranges) {}

NodeId ChannelTable::find_host(uint32_t task_index) const {
  const auto next = std::ranges::upper_bound(task_ranges_, task_index, {}, &wire::TaskRange::first_task);
  return next == task_ranges_.begin() ? NodeId::kNone : std::prev(next)->node();
}

std::vector<uint32_t> ChannelTable::list_leader_tasks() const {
  std::set<NodeId> hosts{NodeId::kNone};
  std::vector<uint32_t> tasks;
  for (const wire::TaskRange& range : task_ranges_) {
    if (hosts.insert(range.node()).second) {
      tasks.push_back(range.first_task());
    }
  }
  return tasks;
}

Result<ChannelMemory> ChannelTable::create_memory(Key key) {
  const auto [task_index, peer_index, kind] = key;
  const size_t ring_size =
      std::min(kind == wire::ChannelKind::kHalo ? kHaloRingSize : kCollectiveRingSize, launcher_.get_max_ring_size());
  auto memory = launcher_.create_shared_memory(ChannelMemory::compute_size(ring_size), nullptr);
  FLOE_RETURN_IF_ERROR(memory);
  return ChannelMemory(*std::move(memory), ring_size, task_index, peer_index);
}

Result<wire::OpenChannelReplyT> ChannelTable::open_channel(uint32_t task_index, uint32_t peer_index,
                                                           wire::ChannelKind kind) {
  if (peer_index >= segment_.get_layout().task_count || peer_index == task_index ||
      kind > wire::ChannelKind::kCollective) {
    return make_error(ErrorCode::kInvalidArgument, "task {} can have no channel to task {}", task_index, peer_index);
  }
  if (find_host(peer_index) != messenger_.get_self()) {
    const Result<RemoteChannel*> channel = find_or_add_remote_channel({task_index, peer_index, kind});
    FLOE_RETURN_IF_ERROR(channel);
    send_update(**channel, true);  // The other node then takes part in opening the socket.
    return wire::OpenChannelReplyT{.memory_id = (*channel)->memory.get_id(),
                                   .ring_size = (*channel)->memory.get_ring_size(),
                                   .is_remote = true,
                                   .socket_id = (*channel)->socket_id};
  }
  const Key key{std::min(task_index, peer_index), std::max(task_index, peer_index), kind};
  if (!local_channels_.contains(key)) {
    Result<ChannelMemory> memory = create_memory(key);
    FLOE_RETURN_IF_ERROR(memory);
    local_channels_.emplace(key, *std::move(memory));
  }
  const ChannelMemory& memory = local_channels_.at(key);
  return wire::OpenChannelReplyT{.memory_id = memory.get_id(), .ring_size = memory.get_ring_size()};
}

Result<ChannelTable::RemoteChannel*> ChannelTable::find_or_add_remote_channel(Key key) {
  if (const auto found = remote_channels_.find(key); found != remote_channels_.end()) {
    return &found->second;
  }
  Result<ChannelMemory> memory = create_memory(key);
  FLOE_RETURN_IF_ERROR(memory);
  const auto [task_index, peer_index, kind] = key;
  uint64_t socket_id = 0;
  for (const uint64_t part : std::to_array<uint64_t>({messenger_.get_generation(), job_id_, assignment_round_,
                                                      rollback_version_, std::min(task_index, peer_index),
                                                      std::max(task_index, peer_index), static_cast<uint64_t>(kind)})) {
    socket_id = mix_bits(socket_id ^ part);
  }
  RemoteChannel& channel =
      remote_channels_.emplace(key, RemoteChannel{key, *std::move(memory), find_host(peer_index), socket_id | 1})
          .first->second;
  ChannelMemory::Header& header = channel.memory.get_header();
  header.needs_forwarding = header.is_forwarded = true;
  header.peer_step_index = has_left(channel.peer_node) ? PeerProgress::kDone : 0;
  return &channel;
}

Future<> ChannelTable::connect_channel(RemoteChannel& channel) {
  channel.is_connecting = true;
  Duration delay = std::exchange(channel.socket, nullptr) ? kMinSocketRetryDelay : 0s;
  while (!channel.socket) {
    co_await sleep_for(clock_, delay);
    delay = std::clamp(2 * delay, kMinSocketRetryDelay, kMaxSocketRetryDelay);
    if (has_left(channel.peer_node) || is_flushing_) {
      co_return Ok{};
    }
    Future<std::shared_ptr<TaskSocket>> opening = cluster_.open_task_socket(channel.peer_node, channel.socket_id);
    const Result<std::shared_ptr<TaskSocket>> socket = co_await opening.as_result();
    channel.socket = socket ? *socket : nullptr;
  }
  channel.is_connecting = false;
  channel.memory.get_header().secret = channel.socket->secret;
  channel.memory.get_header().socket_state = ChannelMemory::SocketState::kOffered;
  ++segment_.get_header().offer_count;
  segment_.wake_tasks(TaskSegment::get_wake_mask(std::get<0>(channel.key)));
  co_return Ok{};
}

void ChannelTable::forward_changes() {
  if (std::atomic<bool>& flag = segment_.get_header().have_channels_changed; flag && flag.exchange(false)) {
    for (auto& [key, channel] : remote_channels_) {
      send_update(channel, false);
    }
  }
}

void ChannelTable::send_update(RemoteChannel& channel, bool must_send) {
  if (has_left(channel.peer_node)) {
    return;
  }
  const auto [task_index, peer_index, kind] = channel.key;
  const ChannelMemory& memory = channel.memory;
  const ChannelMemory::Header& header = memory.get_header();
  if (!channel.is_connecting && header.socket_state == ChannelMemory::SocketState::kAbsent &&
      cluster_.has_task_sockets()) {
    connect_channel(channel).detach();
  }
  // The progress is loaded before the bytes, and is valid only together with all of them.
  const bool is_forwarded = header.is_forwarded || is_flushing_;
  const PeerProgress progress = is_forwarded ? segment_.load_progress(task_index) : PeerProgress();
  const uint64_t stall_count = header.stall_count;
  wire::ChannelUpdateT update{
      .job_id = job_id_,
      .assignment_round = assignment_round_,
      .rollback_version = rollback_version_,
      .sender_task = task_index,
      .receiver_task = peer_index,
      .kind = kind,
      .needs_forwarding = header.needs_forwarding,
      .has_stalled = stall_count != channel.stall_count,
      .acknowledged_offset = memory.get_input().consumed_offset,
      .step_index = progress.step_index,
      .collective_count = progress.collective_count,
      .neighbor_barrier_count = progress.neighbor_barrier_count,
      .offset = std::max<uint64_t>(channel.forwarded_offset, memory.get_output().consumed_offset),
      .wait_label = progress.wait_label,
      .awaited_tasks = progress.awaited_tasks};
  const uint64_t end_offset = is_forwarded ? memory.get_output().written_offset.load() : 0;
  // Bytes that the task overwrites meanwhile have been acknowledged, so nobody reads them.
  update.offset = std::max(update.offset, end_offset - std::min<uint64_t>(end_offset, memory.get_ring_size()));
  for (uint64_t offset = update.offset; offset < end_offset; offset = update.offset + update.bytes.size()) {
    const std::span<const std::byte> part =
        ChannelMemory::get_part(memory.get_output_bytes(), offset, end_offset - offset);
    const auto* bytes = reinterpret_cast<const uint8_t*>(part.data());
    update.bytes.insert(update.bytes.end(), bytes, bytes + part.size());
    channel.forwarded_offset = end_offset;
  }
  const bool must_acknowledge =
      update.needs_forwarding && update.acknowledged_offset - channel.acknowledged_offset >= memory.get_ring_size() / 8;
  const bool has_new_label = update.wait_label != 0 && update.wait_label != channel.wait_label;
  if (must_send || must_acknowledge || has_new_label || update.has_stalled || !update.bytes.empty() ||
      update.needs_forwarding != channel.needs_forwarding) {
    channel.acknowledged_offset = update.acknowledged_offset;
    channel.stall_count = stall_count;
    channel.wait_label = update.wait_label;
    channel.needs_forwarding = update.needs_forwarding;
    messenger_.send(channel.peer_node, update, kind == wire::ChannelKind::kHalo ? kPageLanes[0] : Lane::kControl);
  }
}

Result<> ChannelTable::handle_update(NodeId sender, const wire::ChannelUpdateT& update) {
  if (update.assignment_round != assignment_round_ || update.rollback_version != rollback_version_ ||
      find_host(update.sender_task) != sender || has_left(sender) ||
      !std::ranges::binary_search(segment_.get_layout().local_tasks, update.receiver_task)) {
    return Ok{};
  }
  const Result<RemoteChannel*> channel =
      find_or_add_remote_channel({update.receiver_task, update.sender_task, update.kind});
  FLOE_RETURN_IF_ERROR(channel);
  const ChannelMemory& memory = (*channel)->memory;
  for (size_t size = 0; size < update.bytes.size();) {
    const std::span<std::byte> part =
        ChannelMemory::get_part(memory.get_input_bytes(), update.offset + size, update.bytes.size() - size);
    std::memcpy(part.data(), update.bytes.data() + size, part.size());
    size += part.size();
  }
  if (!update.bytes.empty()) {
    count_probe<"jobs.channel_forwarded">();
    memory.get_input().written_offset = update.offset + update.bytes.size();
  }
  ChannelMemory::Header& header = memory.get_header();
  ChannelMemory::raise_offset(memory.get_output().consumed_offset, update.acknowledged_offset);
  ChannelMemory::raise_offset(header.peer_step_index, update.step_index);
  ChannelMemory::raise_offset(header.peer_collective_count, update.collective_count);
  ChannelMemory::raise_offset(header.peer_neighbor_barrier_count, update.neighbor_barrier_count);
  header.peer_awaited_tasks = update.awaited_tasks;
  header.peer_wait_label = update.wait_label;
  header.is_forwarded = update.needs_forwarding;
  segment_.wake_tasks(TaskSegment::get_wake_mask(update.receiver_task));
  send_update(**channel, update.has_stalled);
  return Ok{};
}

void ChannelTable::add_finished_host(NodeId host) {
  if (finished_hosts_.insert(host).second) {
    for (auto& [key, channel] : remote_channels_) {
      if (channel.peer_node == host) {
        channel.memory.get_header().peer_step_index = PeerProgress::kDone;
      }
    }
    segment_.wake_tasks();
  }
}

void ChannelTable::flush_channels() {
  is_flushing_ = true;
  for (auto& [key, channel] : remote_channels_) {
    send_update(channel, true);
  }
}

std::vector<NodeId> ChannelTable::list_peers() const {
  std::set<NodeId> peers;
  for (const auto& [key, channel] : remote_channels_) {
    if (!has_left(channel.peer_node)) {
      peers.insert(channel.peer_node);
    }
  }
  return {peers.begin(), peers.end()};
}

}  // namespace floe
