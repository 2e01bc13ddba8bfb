#include "client/tasks/channel_setup.h"

#include <poll.h>
#include <sys/syscall.h>

#include "client/tasks/record_socket.h"
#include "ipc/mapped_memory.h"

namespace floe {
namespace {

/// The descriptors of further peers are left to the program, and their messages go through the node.
constexpr size_t kMaxTaskSocketCount = 128;

}  // namespace

Result<> set_up_channels(ChannelSet& channels, NodeConnection& connection, uint64_t token, uint32_t task_index) {
  // Descriptors can be taken only from a connection that no other thread uses.
  const auto private_connection = NodeConnection::open(connection.get_socket_path());
  for (const ChannelSet::Key key : channels.take_missing_keys()) {
    FLOE_RETURN_IF_ERROR(private_connection);
    const auto reply = connection.call<wire::OpenChannelReplyT>(
        wire::OpenChannelRequestT{.token = token, .peer_task = key.peer_index, .kind = key.kind});
    FLOE_RETURN_IF_ERROR(reply);
    FLOE_RETURN_IF_ERROR((*private_connection)->call(wire::OpenSharedMemoryRequestT{.memory_id = reply->memory_id}));
    auto memory = ipc::MappedMemory::open(reply->memory_id, ChannelMemory::compute_size(reply->ring_size),
                                          (*private_connection)->take_descriptors());
    FLOE_RETURN_IF_ERROR(memory);
    (*memory)->close_descriptors();
    channels.add_channel(key, *std::move(memory), *reply);
  }
  for (TaskChannel* channel : channels.take_socket_offers()) {
    ipc::Descriptors descriptors;
    if (private_connection && channels.count_sockets() < kMaxTaskSocketCount &&
        (*private_connection)->call(wire::TakeTaskSocketRequestT{.socket_id = channel->get_socket_id()})) {
      descriptors = (*private_connection)->take_descriptors();
    }
    channel->set_socket(descriptors.empty()
                            ? nullptr
                            : std::make_unique<RecordSocket>(std::move(descriptors[0]), channel->get_secret(),
                                                             task_index < channel->get_peer_index()));
  }
  return Ok{};
}

bool wait_for_sockets(ChannelSet& channels, Duration timeout) {
  std::vector<pollfd> requests;
  for (const TaskChannel* channel : channels.get_awaited_channels()) {
    const ChannelSocket* socket = channel->find_awaited_socket();
    if (socket == nullptr) {
      return false;
    }
    const auto events = static_cast<short>(POLLIN | (channel->is_socket_blocked() ? POLLOUT : 0));
    requests.push_back({.fd = socket->get_descriptor(), .events = events});
  }
  if (!requests.empty()) {
    timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s) / 1ns};
    ::syscall(SYS_ppoll, requests.data(), requests.size(), &time, nullptr, 0);
  }
  return !requests.empty();
}

}  // namespace floe
