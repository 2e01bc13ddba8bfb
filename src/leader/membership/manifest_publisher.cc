#include "leader/membership/manifest_publisher.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/timing.h"

namespace floe {
namespace {

/// A drop reads every root, so from this count on a publication tries to replace them.
constexpr size_t kUsualRootCount = 8;
/// From this count on, the groups that rely on the roots save a checkpoint early.
constexpr size_t kEarlyCheckpointRootCount = 16;
/// From this count on, the roots are replaced even if nodes rely on them.
constexpr size_t kForcedReplacementRootCount = 48;
/// Bounds the record while a silent node prevents that.
constexpr size_t kMaxRootCount = 64;
constexpr Duration kPublicationRetryDelay = 1s;
constexpr Duration kDrainedRetryDelay = 10s;

std::vector<NodeId> list_unmarked_nodes(const ClusterRecord& record) {
  return list_members(record, [&](const wire::MemberT& member) {
    return is_participant(member) && !has_changed_since_base_cut(record, member.id);
  });
}

/// Whether a participant outside `nodes` may have pages that only the published roots list, of a group in which it is
/// unmarked.
bool are_roots_needed(const ClusterRecord& record, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(list_groups(record), [&](const std::string& group) {
    return std::ranges::any_of(get_group(record, group).published_nodes, [&](NodeId node) {
      return !nodes.contains(node) && is_participant(*find_member(record, node)) &&
             !has_changed_group(record, group, node);
    });
  });
}

bool can_replace_roots(const ClusterRecord& record, const std::set<NodeId>& nodes, RootReplacement replacement) {
  return replacement != RootReplacement::kNever && std::ranges::includes(nodes, list_unmarked_nodes(record)) &&
         (replacement == RootReplacement::kAlways || record.published_roots.size() >= kForcedReplacementRootCount ||
          !are_roots_needed(record, nodes));
}

/// A replacement calls every unmarked node. The detach of a mains node would wait for that, so it is left to the sweep
/// that follows its migration.
bool is_replacement_due(const ClusterRecord& record) {
  const bool is_mains_node_leaving = std::ranges::any_of(record.members, [](const auto& member) {
    return member->state == wire::MemberState::kLeaving && !member->is_battery;
  });
  return record.published_roots.size() >= (is_mains_node_leaving ? kForcedReplacementRootCount : kUsualRootCount);
}

/// `root` may list pages of `stale_groups` that a rollback has discarded.
Result<> add_root(ClusterRecord& record, const std::optional<wire::BlobT>& root, const std::set<NodeId>& nodes,
                  RootReplacement replacement, const std::set<std::string>& stale_groups) {
  if (can_replace_roots(record, nodes, replacement)) {
    for (const std::string& group : list_groups(record)) {
      const MutableGroupState state = find_or_add_group(record, group);
      for (const NodeId node : state.published_nodes) {
        if (!nodes.contains(node) && is_participant(*find_member(record, node))) {
          raise_change_epoch(record, group, node, record.epoch);
        }
      }
      std::erase_if(state.published_nodes, [&](NodeId node) { return !nodes.contains(node); });
    }
    clear_published_roots(record);
  } else if (root && record.published_roots.size() >= kMaxRootCount) {
    return make_error(ErrorCode::kUnavailable, "the record already has {} published roots", kMaxRootCount);
  }
  if (root && !nodes.empty()) {
    record.published_roots.push_back(std::make_unique<wire::BlobT>(*root));
  }
  for (const NodeId node : nodes) {
    if (has_changed_since_base_cut(record, node)) {
      count_probe<"control.manifest_published">();
    }
  }
  for (const std::string& group : list_groups(record)) {
    if (stale_groups.contains(group)) {
      // Publications run one at a time, so no earlier root follows the rollback either.
      count_probe<"control.manifest_overlapped_rollback">();
      find_or_add_group(record, group).obsolete_root_count = record.published_roots.size();
      continue;
    }
    for (const NodeId node : nodes) {
      if (has_changed_group(record, group, node)) {
        set_change_epoch(record, group, node, 0);
        add_published_node(record, group, node);
      }
    }
  }
  return Ok{};
}

}  // namespace

bool retains_many_published_roots(const ClusterRecord& record, const std::string& group) {
  return record.published_roots.size() >= kEarlyCheckpointRootCount && !record.groups.empty() &&
         !get_group(record, group).published_nodes.empty();
}

ManifestPublisher::ManifestPublisher(const LeaderContext& context, StopController& stops, Store& store)
    : context_(context), stops_(stops), store_(store), messenger_(context.router, context.get_record().generation) {
  messenger_.serve<wire::PublishManifestRequestT>([this](NodeId node, auto /*request*/) -> Future<> {
    return requesting_nodes_.insert(node).second ? publish_idle_writers(OperationPriority::kRoutine) : Ok{};
  });
}

Future<> ManifestPublisher::run() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    if (list_idle_writers().empty()) {
      continue;
    }
    const Result<> result = co_await publish_idle_writers(OperationPriority::kBackground).as_result();
    if (!result && !result.has_error(ErrorCode::kConflict)) {
      spdlog::debug("could not publish the manifests of idle writers: {}", result.error().message);
      co_await sleep_for(context_.clock, kPublicationRetryDelay);
    }
  }
}

std::vector<NodeId> ManifestPublisher::list_idle_writers() const {
  const ClusterRecord& record = context_.get_record();
  return list_members(record, [&](const wire::MemberT& member) {
    return record.mode == wire::Mode::kRunning && is_participant(member) &&
           has_changed_since_base_cut(record, member.id) && context_.monitor.is_reachable(member.id) &&
           (context_.monitor.get_report(member.id).is_write_idle || requesting_nodes_.contains(member.id));
  });
}

Future<> ManifestPublisher::publish_idle_writers(OperationPriority priority) {
  const StopController::Permit permit = stops_.enqueue(priority);
  const Result<> turn = co_await permit->wait_for_turn().as_result();
  const std::vector<NodeId> nodes = list_idle_writers();
  requesting_nodes_.clear();
  if (!turn || nodes.empty()) {
    co_return turn;
  }
  co_await publish_manifests(permit, nodes);
  if (std::ranges::any_of(nodes, [this](NodeId node) { return !quiet_nodes_->contains(node); })) {
    co_return make_error(ErrorCode::kUnavailable, "one of {} has failed or written", describe_nodes(nodes));
  }
  spdlog::info("published the manifests of {}", describe_nodes(nodes));
  co_return Ok{};
}

void ManifestPublisher::set_drained_nodes(std::vector<NodeId> nodes) {
  if (std::exchange(drained_nodes_, std::move(nodes)) != drained_nodes_) {
    changed_.notify_all();
  }
}

void ManifestPublisher::share_turn(const StopController::Permit& permit) {
  shared_permit_ = permit;
  changed_.notify_all();
}

std::vector<NodeId> ManifestPublisher::list_marked_drained_nodes() const {
  std::vector<NodeId> nodes = drained_nodes_;
  std::erase_if(nodes, [this](NodeId node) {
    return context_.get_record().mode != wire::Mode::kRunning ||
           !has_changed_since_base_cut(context_.get_record(), node) || !context_.monitor.is_reachable(node) ||
           context_.monitor.has_restarted(node);
  });
  return nodes;
}

StopController::Permit ManifestPublisher::enqueue_view_change() {
  StopController::Permit permit = std::exchange(own_permit_, {}).lock();
  if (!permit) {
    permit = stops_.enqueue(OperationPriority::kRoutine);
  }
  planned_permit_ = permit;
  changed_.notify_all();
  return permit;
}

Future<StopController::Permit> ManifestPublisher::acquire_urgent_turn() {
  StopController::Permit permit;
  while (shared_permit_.expired()) {
    if (!planned_permit_.expired()) {
      planned_permit_.lock()->set_priority(OperationPriority::kUrgentDetach);
      permit.reset();
    } else if (!permit) {
      permit = stops_.enqueue(OperationPriority::kUrgentDetach);
      permit->wait_for_turn().then(guard([this](const Result<>& /*result*/) { changed_.notify_all(); }));
    }
    if (permit && permit->has_turn()) {
      own_permit_ = permit;
      co_return std::move(permit);
    }
    co_await when_any(changed_.wait(), context_.monitor.wait_for_reports());
  }
  co_return shared_permit_.lock();
}

// Until then only the memory of such a node has the locations of its pages.
Future<> ManifestPublisher::publish_drained_nodes() {
  while (true) {
    co_await mutex_.lock();  // A running publication may include them, and must not be preempted.
    if (list_marked_drained_nodes().empty()) {
      co_await when_any(changed_.wait(), context_.monitor.wait_for_reports());
      continue;
    }
    StopController::Permit permit = co_await acquire_urgent_turn();
    AsyncMutex::Lock lock = co_await mutex_.lock();
    const std::vector<NodeId> nodes = list_marked_drained_nodes();
    Result<> result = Ok{};
    if (!nodes.empty()) {
      count_probe<"control.drained_node_published">();
      result = co_await publish_root(permit, nodes, RootReplacement::kNever).as_result();
    }
    lock.reset();
    permit.reset();
    // Each attempt may preempt a checkpoint, so a node that fails is retried seldom.
    if (subtract_nodes(nodes, list_marked_drained_nodes()) != nodes) {
      const Duration delay = result.has_error(ErrorCode::kConflict) ? kRetryDelay : kDrainedRetryDelay;
      co_await with_timeout(context_.clock, changed_.wait(), delay).as_result();
    }
  }
}

Future<> ManifestPublisher::refresh_manifests(StopController::Permit permit, bool is_short_of_space) {
  const AsyncMutex::Lock lock = co_await mutex_.lock();
  const RootReplacement replacement = is_short_of_space ? RootReplacement::kAlways : RootReplacement::kIfUnneeded;
  const std::vector<NodeId> nodes = list_unmarked_nodes(context_.get_record());
  if (!context_.get_record().published_roots.empty() &&
      can_replace_roots(context_.get_record(), std::set(nodes.begin(), nodes.end()), replacement)) {
    // With no unmarked node, this only erases the roots.
    co_await publish_root(std::move(permit), nodes, replacement);
  }
  co_return Ok{};
}

Future<> ManifestPublisher::publish_manifests(StopController::Permit permit, std::vector<NodeId> nodes) {
  const AsyncMutex::Lock lock = co_await mutex_.lock();
  std::erase_if(nodes, [this](NodeId node) { return !has_changed_since_base_cut(context_.get_record(), node); });
  if (!nodes.empty()) {
    co_await publish_root(std::move(permit), std::move(nodes), RootReplacement::kIfUnneeded);
  }
  co_return Ok{};
}

Future<> ManifestPublisher::publish_root(StopController::Permit permit, std::vector<NodeId> nodes,
                                         RootReplacement replacement) {
  const NodeSet quiet_nodes = quiet_nodes_ = std::make_shared<std::set<NodeId>>(nodes.begin(), nodes.end());
  if (is_replacement_due(context_.get_record())) {
    const std::vector<NodeId> unmarked_nodes = list_unmarked_nodes(context_.get_record());
    std::set<NodeId> all_nodes = *quiet_nodes;
    all_nodes.insert(unmarked_nodes.begin(), unmarked_nodes.end());
    if (can_replace_roots(context_.get_record(), all_nodes, replacement) &&
        context_.monitor.select_unreachable(unmarked_nodes).empty()) {
      *quiet_nodes = std::move(all_nodes);
    }
  }
  const uint64_t start_version = context_.get_record().version;
  const std::vector<std::string> rolling_back_groups = list_rolling_back_groups(context_.get_record());
  const std::optional<wire::BlobT> root = co_await permit->make_preemptible(store_root(quiet_nodes));
  // A formation that lacks this commit still has the marks.
  RecordWriter::Mutation commit = [root, quiet_nodes, replacement, start_version,
                                   rolling_back_groups](ClusterRecord& record) {
    std::set<std::string> stale_groups(rolling_back_groups.begin(), rolling_back_groups.end());
    std::ranges::copy(list_groups_rolled_back_after(record, {}, start_version),
                      std::inserter(stale_groups, stale_groups.end()));
    return add_root(record, root, *quiet_nodes, replacement, stale_groups);
  };
  co_return co_await context_.writer.update_unreplicated(std::move(commit));
}

// A write waits for disk space without end, and only another stop point can free some.
template <typename Reply, typename Request>
Future<std::map<NodeId, Reply>> ManifestPublisher::call_nodes(NodeSet nodes,
                                                              std::function<Request(NodeId)> make_request) {
  std::map<NodeId, Future<std::vector<Reply>>> calls;
  for (const NodeId node : *nodes) {
    const wire::NodeReportT& report = context_.monitor.get_report(node);
    const double write_seconds = static_cast<double>(report.manifest_bytes) / std::max(report.drain_rate, 1e6);
    const Duration timeout = kMaxStopTime + from_seconds(4 * write_seconds);
    calls.emplace(node, context_.broadcaster.supervise(
                            {node}, 0s, context_.broadcaster.gather<Reply>({node}, make_request(node), timeout)));
  }
  std::map<NodeId, Reply> replies;
  for (auto& call : calls) {
    Result<std::vector<Reply>> reply = co_await call.second.as_result();
    if (reply) {
      replies.emplace(call.first, std::move(reply->front()));
    } else {
      spdlog::debug("node {} publishes no manifest: {}", call.first, reply.error().message);
      nodes->erase(call.first);
    }
  }
  co_return std::move(replies);
}

Future<std::optional<wire::BlobT>> ManifestPublisher::store_root(NodeSet nodes) {
  std::function<wire::CloseWriteGateRequestT(NodeId)> close_gate = [](NodeId) {
    return wire::CloseWriteGateRequestT();
  };
  co_await call_nodes<Ok>(nodes, std::move(close_gate));

  // Keeping what is still accurate lets a refresh on full disks write nothing.
  std::optional<wire::BlobT> previous_blob;
  wire::CutRootT previous_root;
  if (!context_.get_record().published_roots.empty()) {
    previous_blob = *context_.get_record().published_roots.back();
    Future<wire::CutRootT> reading = with_timeout(context_.clock, read_cut_root(store_, *previous_blob), kMaxStopTime);
    const Result<wire::CutRootT> result = co_await reading.as_result();
    previous_root = result ? *result : wire::CutRootT();
  }
  std::function<wire::StoreManifestRequestT(NodeId)> store_manifest = [&previous_root](NodeId node) {
    wire::StoreManifestRequestT request;
    for (const auto& reference : previous_root.manifests) {
      if (reference->node == node) {
        request.previous = std::make_unique<wire::ManifestReferenceT>(*reference);
      }
    }
    return request;
  };
  auto replies = co_await call_nodes<wire::StoreManifestReplyT>(nodes, std::move(store_manifest));

  wire::CutRootT root;
  root.format_version = kCutFormatVersion;
  root.regions = ClusterRecord(context_.get_record()).regions;
  for (auto& [node, reply] : replies) {
    if (reply.manifest && nodes->contains(node)) {
      root.manifests.push_back(std::move(reply.manifest));
    }
  }
  if (root.manifests.empty() || root == previous_root) {
    co_return root.manifests.empty() ? std::nullopt : previous_blob;
  }
  wire::BlobT blob = co_await with_timeout(context_.clock, store_.write_blob(wire::serialize(root)), kMaxStopTime);
  co_return std::optional(std::move(blob));
}

}  // namespace floe
