#pragma once

#include <map>
#include <set>

#include "env/task_launcher.h"
#include "jobs/job_cluster.h"
#include "sync/channel_memory.h"
#include "sync/task_segment.h"
#include "wire/router.h"

namespace floe {

/// The channels of one job's tasks on this node, for one assignment. It creates their memory, gets a socket for each
/// that leads to another node, and forwards what a socket does not deliver. It never waits for a task.
class ChannelTable : public AsyncScope {
 public:
  /// `segment` outlives this object.
  ChannelTable(wire::Messenger& messenger, Clock& clock, TaskLauncher& launcher, JobCluster& cluster,
               const TaskSegment& segment, const wire::AssignTasksRequestT& assignment);

  /// Returns the first task of each host, in ascending order.
  std::vector<uint32_t> list_leader_tasks() const;
  Result<wire::OpenChannelReplyT> open_channel(uint32_t task_index, uint32_t peer_index, wire::ChannelKind kind);
  /// Acts on the present state of the channels' memory.
  void forward_changes();
  /// Fails if the channel's memory cannot be created.
  Result<> handle_update(NodeId sender, const wire::ChannelUpdateT& update);
  /// The tasks of `host` are done, and all their bytes are here.
  void add_finished_host(NodeId host);
  /// Forwards every byte that has not been acknowledged, since the local tasks have exited.
  void flush_channels();
  std::vector<NodeId> list_peers() const;

 private:
  using Key = std::tuple<uint32_t, uint32_t, wire::ChannelKind>;

  struct RemoteChannel {
    Key key;
    ChannelMemory memory;
    NodeId peer_node;
    uint64_t socket_id;
    std::shared_ptr<TaskSocket> socket;
    bool is_connecting = false;
    uint64_t forwarded_offset = 0;
    /// As in the last ChannelUpdate that was sent.
    uint64_t acknowledged_offset = 0;
    uint64_t stall_count = 0;
    uint64_t wait_label = 0;
    bool needs_forwarding = true;
  };

  /// Returns kNone for a task that was done before the assignment.
  NodeId find_host(uint32_t task_index) const;
  bool has_left(NodeId host) const { return host == NodeId::kNone || finished_hosts_.contains(host); }
  Result<ChannelMemory> create_memory(Key key);
  Result<RemoteChannel*> find_or_add_remote_channel(Key key);
  Future<> connect_channel(RemoteChannel& channel);
  /// Sends nothing if nothing has changed, unless `must_send`.
  void send_update(RemoteChannel& channel, bool must_send);

  wire::Messenger& messenger_;
  Clock& clock_;
  TaskLauncher& launcher_;
  JobCluster& cluster_;
  const TaskSegment& segment_;
  uint64_t job_id_;
  uint64_t assignment_round_;
  uint64_t rollback_version_;
  std::vector<wire::TaskRange> task_ranges_;
  std::set<NodeId> finished_hosts_;
  bool is_flushing_ = false;
  /// By the lower task, the higher task and the kind.
  std::map<Key, ChannelMemory> local_channels_;
  /// By the local task, the remote task and the kind.
  std::map<Key, RemoteChannel> remote_channels_;
};

}  // namespace floe
