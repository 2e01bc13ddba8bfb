#pragma once

#include <set>

#include "base/async_background.h"
#include "base/async_select.h"
#include "leader/monitor.h"

namespace floe {

/// Sends the cluster record and the leader's requests to the nodes, and names the nodes at fault when that fails.
class Broadcaster : public AsyncScope {
 public:
  Broadcaster(wire::Router& router, wire::FanoutTree& tree, Replica& replica, RecordWriter& writer, Monitor& monitor)
      : router_(router), tree_(tree), replica_(replica), writer_(writer), monitor_(monitor) {}

  /// Completes once the current record is sealed on at least three nodes, and on every attached node that answers,
  /// except for a few whose disks take longer than kAnswerTimeout. Failed disks count like absent nodes.
  Future<> publish();
  void start_publication() { run_in_background("publishing the cluster record", publish()); }
  /// Completes once each of `nodes` has adopted the current record, or fails if one does not.
  Future<> sync_record(std::vector<NodeId> nodes, Duration timeout);
  /// Sends the current record to `nodes`, which it names as detached and which therefore get no further publication.
  void announce_detach(std::vector<NodeId> nodes);
  /// `nodes` are about to be dropped. Until the next call, a cluster that has too few other nodes does not need their
  /// seals, and supervised work that needs one of them fails.
  void set_bypassed_nodes(std::vector<NodeId> nodes) { bypassed_nodes_ = std::move(nodes); }
  /// Commits `mutation`, then publishes.
  Future<> commit_and_publish(RecordWriter::Mutation mutation);
  /// The duration of the faster of the last two commits, so that one that waited for a dead node does not count.
  /// Before the first it is twice the fastest `publish`: that syncs the seals and the member files, and etcd syncs
  /// twice too.
  Duration get_commit_time() const { return commit_time_.value_or(2 * publish_time_.value_or(0s)); }
  /// Whether that time is a large part of a freeze's `total_time`.
  bool is_commit_slow(Duration total_time) const { return get_commit_time() > total_time / 20; }
  /// The newest version that `publish` has completed.
  uint64_t get_published_version() const { return published_version_; }
  /// The number of nodes whose seals completed the last publication.
  size_t get_seal_count() const { return seal_count_; }
  /// Whether the disk of `node` has failed to store a seal since the node's last report.
  bool has_unreported_seal_failure(NodeId node) const;

  /// Returns the reply of each of `nodes`, in the current generation, or fails if any of them does.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<Reply>> gather(std::vector<NodeId> nodes, const Request& request, Duration timeout) {
    return collect(tree_.gather<Reply>(std::move(nodes), request, writer_.get_record().generation, timeout));
  }

  /// The same for every participant.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<Reply>> gather(const Request& request, Duration timeout) {
    return gather<Reply>(list_participants(writer_.get_record()), request, timeout);
  }

  /// Sends each node its own request, directly.
  template <typename Reply = Ok, typename Request>
  Future<std::vector<Reply>> call_each(const std::map<NodeId, Request>& requests, Duration timeout) {
    wire::Messenger messenger(router_, writer_.get_record().generation);
    std::vector<Future<wire::NodeReply<Reply>>> calls;
    calls.reserve(requests.size());
    for (const auto& [node, request] : requests) {
      calls.push_back(name_reply(node, messenger.call<Reply>(node, request, timeout)));
    }
    return collect(wait_for_all(std::move(calls)));
  }

  /// Completes as `future` does, or fails once one of `nodes` has restarted or has been silent for `silence_limit`.
  /// For work whose duration depends on the amount of data.
  template <typename T>
  Future<T> supervise(std::vector<NodeId> nodes, Duration silence_limit, Future<T> future) {
    return supervise_future(*this, std::move(future), [this, nodes = std::move(nodes), silence_limit]() -> Future<> {
      FLOE_RETURN_IF_ERROR(check_nodes_alive(nodes, silence_limit));
      return monitor_.wait_for_reports();
    });
  }

 private:
  using Failures = std::vector<std::pair<NodeId, Error>>;

  template <typename Request>
  Request make_record_request() {
    return replica_.make_update<Request>(published_version_ != 0 ? published_version_ : replica_.get_common_version());
  }

  template <typename Reply>
  static Future<wire::NodeReply<Reply>> name_reply(NodeId node, Future<Reply> call) {
    Result<Reply> result = co_await call.as_result();
    co_return wire::NodeReply<Reply>{node, std::move(result)};
  }

  template <typename Reply>
  Future<std::vector<Reply>> collect(Future<std::vector<wire::NodeReply<Reply>>> pending) {
    std::vector<wire::NodeReply<Reply>> replies = co_await std::move(pending);
    std::vector<Reply> values;
    Failures failures;
    for (auto& [node, result] : replies) {
      if (result) {
        values.push_back(*std::move(result));
      } else {
        failures.emplace_back(node, result.error());
      }
    }
    if (!failures.empty()) {
      co_return describe_failures(failures);
    }
    co_return std::move(values);
  }

  bool has_failed_disk(NodeId node) const;
  bool blocks_takeover(NodeId node) const;
  bool is_bypassed(NodeId node) const;
  /// Returns those of `nodes` that have sealed the record, and updates `stalled_nodes_`.
  Future<std::vector<NodeId>> request_seals(std::vector<NodeId> nodes, const wire::PublishRequestT& request);
  Error describe_failures(const Failures& failures) const;
  Result<> check_nodes_alive(const std::vector<NodeId>& nodes, Duration silence_limit) const;

  wire::Router& router_;
  wire::FanoutTree& tree_;
  Replica& replica_;
  RecordWriter& writer_;
  Monitor& monitor_;
  uint64_t published_version_ = 0;
  size_t seal_count_ = 0;
  std::optional<Duration> publish_time_;
  std::optional<Duration> commit_time_;
  Duration previous_commit_time_ = kForever;
  uint64_t started_version_ = 0;
  std::vector<NodeId> bypassed_nodes_;
  /// The reachable nodes whose last seal timed out. A publication does not wait for them if it has enough others.
  std::set<NodeId> stalled_nodes_;
  /// The nodes whose last seal failed for lack of space. Those that get no fragments either are not awaited.
  std::set<NodeId> full_nodes_;
  std::map<NodeId, uint64_t> seal_failure_round_by_node_;
  Condition published_;
};

}  // namespace floe
