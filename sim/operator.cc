#include "sim/operator.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "sim/env/sampling.h"
#include "wire/transfer_limit.h"
#include "wire/write_watch.fbs.h"

namespace floe::sim {
namespace {

/// The time allowed for a reply to reach the operator after the request's deadline.
constexpr Duration kDeadlineMargin = 100ms;

template <typename Reply>
bool has_known_outcome(const Result<Reply>& reply) {
  return reply || reply.has_error(ErrorCode::kUnavailable) || reply.has_error(ErrorCode::kNotFound) ||
         reply.has_error(ErrorCode::kInvalidArgument);
}

template <typename Reply>
void log_outcome(std::string_view command, const Result<Reply>& reply) {
  spdlog::info("sim: {}: {}", command, reply ? "done" : reply.error().message);
}

}  // namespace

Operator::Operator(CheckedCluster& cluster)
    : cluster_(cluster), cuts_(cluster.get_cut_oracle()), random_(cluster.get_world().random()) {}

template <typename Reply, typename Request>
Future<Reply> Operator::call_by_deadline(NodeId node, Request request) {
  const Duration deadline =
      request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : cluster_.get_node_options(node).deadline;
  // A pause delays this timer as much as it delays the node's own.
  const auto is_overdue = std::make_shared<bool>(false);
  MachineClock& clock = cluster_.get_machine(node).clock;
  Timer timer(clock);
  timer.start(kSocketDelay, [&timer, deadline, is_overdue] {
    timer.start(deadline, [&timer, is_overdue] { timer.start(kDeadlineMargin, [is_overdue] { *is_overdue = true; }); });
  });
  Result<Reply> reply = co_await call_node<Reply>(node, request).as_result();
  FLOE_CHECK(!*is_overdue, "node {} answered a {} after its deadline of {} s", node, wire::get_type_name<Request>(),
             to_seconds(deadline));
  co_return std::move(reply);
}

wire::RegionT Operator::create_region(const std::string& group, const std::string& name, uint64_t size) {
  const Result<Connection> connection = cluster_.run(cluster_.attach(cluster_.get_record().leader, group));
  FLOE_CHECK(connection, "attaching failed: {}", connection.error().message);
  const Result<wire::RegionT> region =
      cluster_.run(cluster_.call<wire::RegionT>(*connection, wire::OpenRegionRequestT{.name = name, .size = size}));
  FLOE_CHECK(region, "creating region {} failed: {}", name, region.error().message);
  cluster_.close(*connection);
  return *region;
}

Future<wire::CutReplyT> Operator::save_cut(wire::CutRequestT request) {
  const NodeId node = draw_node();
  spdlog::info("sim: requesting {} on node {}, with deadline {:.3f}, alarm {} and groups [{}]",
               EnumNameCutKind(request.kind), node, request.deadline_seconds, request.is_alarm,
               fmt::join(format_groups(request.groups), ","));
  const Instant start = cluster_.get_memory_oracle().get_instant(cluster_.get_machine(node).mapping.get_generation());
  const GroupOracle::Positions positions = cluster_.get_group_oracle().get_positions();
  const bool is_delayed = cluster_.get_machine(node).clock.is_paused();
  const auto open_request = cluster_.get_boundary_oracle().record_request(request, cluster_.get_node_options(node));
  const Result<wire::CutReplyT> reply = co_await call_by_deadline<wire::CutReplyT>(node, request).as_result();
  if (!reply) {
    log_outcome("cut", reply);
    co_return reply;
  }
  spdlog::info("sim: cut {} is {} {}", reply->cut, EnumNameCutOutcome(reply->outcome), reply->reason);
  cluster_.has_groups() ? cluster_.get_group_oracle().check_cut_reply(request, positions, is_delayed, *reply)
                        : cuts_.check_cut_reply(request.kind, start, *reply);
  if (reply->outcome == wire::CutOutcome::kFailed) {
    count_probe<"sim.cut_failed">();
  } else if (reply->outcome == wire::CutOutcome::kUnknown) {
    count_probe<"sim.cut_unknown">();
  }
  co_return reply;
}

Future<> Operator::thaw() {
  spdlog::info("sim: thawing");
  cuts_.begin_thaw();
  const wire::ThawRequestT request;
  const Result<> reply = co_await call(request).as_result();
  log_outcome("thaw", reply);
  if (has_known_outcome(reply)) {
    cuts_.end_thaw();
  }
  co_return reply;
}

Future<wire::RestoreReplyT> Operator::restore(wire::RestoreRequestT request) {
  spdlog::info("sim: restoring cut {} of groups [{}] without [{}]", request.cut,
               fmt::join(format_groups(request.groups), ","), fmt::join(request.absent_nodes, ","));
  request.are_absent_nodes_off =
      std::ranges::none_of(request.absent_nodes, [this](NodeId node) { return cluster_.is_running(node); });
  cuts_.begin_restore(request.cut);
  cluster_.get_group_oracle().begin_restore(request);
  const Result<wire::RestoreReplyT> reply = co_await call<wire::RestoreReplyT>(request).as_result();
  log_outcome("restore", reply);
  if (has_known_outcome(reply)) {
    cuts_.end_restore(request.cut);
  }
  co_return reply;
}

Future<wire::DetachReplyT> Operator::detach(wire::DetachRequestT request) {
  const NodeId entry_node = draw_node();
  spdlog::info("sim: detaching [{}] on node {}, with deadline {:.3f}", fmt::join(request.nodes, ","), entry_node,
               request.deadline_seconds);
  std::map<NodeId, uint64_t> start_counts;
  for (const NodeId node : request.nodes) {
    start_counts[node] = cluster_.get_start_count(node);
  }
  const Result<wire::DetachReplyT> reply =
      co_await call_by_deadline<wire::DetachReplyT>(entry_node, request).as_result();
  if (!reply) {
    log_outcome("detach", reply);
    co_return reply;
  }
  for (const auto& result : reply->nodes) {
    spdlog::info("sim: node {} is {}detached {}", result->id, result->is_detached ? "" : "not ", result->reason);
    // A process that started later may have joined again.
    if (result->is_detached && !request.is_dry_run &&
        start_counts[result->id] == cluster_.get_start_count(result->id)) {
      count_probe<"sim.detached_node_wiped">();
      cluster_.cut_power(result->id);
      cluster_.wipe_disk(result->id);
      cluster_.get_lost_disk_counter().record_detach(result->id);
      removed_nodes_.insert(result->id);
    }
  }
  co_return reply;
}

Future<> Operator::export_region(wire::RegionT region, CutId cut) {
  const Connection connection = cluster_.connect(draw_node());
  spdlog::info("sim: exporting cut {} on node {}", cut, connection.node);
  ++open_command_count_;
  if (cut == kNoCut && !cluster_.has_groups()) {  // The regions of groups have too few resident pages.
    co_await read_watched_region(connection, region).as_result();
  }
  const Result<> result = co_await read_export(connection, std::move(region), cut).as_result();
  --open_command_count_;
  log_outcome("export", result);
  cluster_.close(connection);
  co_return result;
}

Future<> Operator::read_watched_region(Connection connection, wire::RegionT region) {
  MemoryOracle& memory = cluster_.get_memory_oracle();
  connection.generation = cluster_.get_machine(connection.node).mapping.get_generation();
  if (!cluster_.is_serving(connection.node)) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is not serving", connection.node);
  }
  const Instant first = memory.get_instant(connection.generation);
  const wire::WatchRegionRequestT request{.name = region.name};
  const auto watch = co_await cluster_.call<wire::WriteWatchT>(connection, request);
  const Buffer image = Buffer::allocate(region.size);
  for (uint64_t offset = 0; offset < region.size;) {
    const uint64_t size = std::min(region.size / 4 + 1, region.size - offset);
    co_await sleep_for(cluster_.get_scheduler(), draw_duration(random_, 10ms));
    const Buffer part = co_await cluster_.read_memory(connection, region.first_page * kPageSize + offset, size, 10);
    std::ranges::copy(part.span(), image.data() + offset);
    offset += size;
  }
  const wire::CheckWatchRequestT check{.id = watch.id, .record_version = watch.record_version};
  co_await cluster_.call(connection, check);
  const Version last = memory.get_instant(first.generation).version;
  FLOE_CHECK(memory.matches_one_instant(region.first_page * kPageSize, image.span(), first, last),
             "the watched region matches no version from {} to {}", first.version, last);
  count_probe<"sim.watched_region_verified">();
  co_return Ok{};
}

Future<> Operator::read_export(Connection connection, wire::RegionT region, CutId cut) {
  MemoryOracle& memory = cluster_.get_memory_oracle();
  connection.generation = cluster_.get_machine(connection.node).mapping.get_generation();
  if (!cluster_.is_serving(connection.node)) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is not serving", connection.node);
  }
  Instant first = memory.get_instant(connection.generation);
  const auto live_history = cluster_.get_group_oracle().watch_region(region);
  const wire::OpenExportRequestT open_request{.region = region.name, .cut = cut};
  co_await cluster_.call<wire::OpenExportReplyT>(connection, open_request);
  GroupOracle::RegionHistory history = *live_history;
  if (cut != kNoCut && cluster_.has_groups()) {
    history = cluster_.get_group_oracle().get_saved_region(region, cut);
  } else if (cut != kNoCut) {
    first = cuts_.get_cut_instant(cut);
  }
  const Version last = cut == kNoCut ? memory.get_instant(first.generation).version : first.version;
  const Buffer image = Buffer::allocate(region.size);
  for (uint64_t offset = 0; offset < region.size; offset += wire::kMaxTransferSize) {
    co_await sleep_for(cluster_.get_scheduler(), draw_duration(random_, 1s));  // Sweeps must spare the image.
    const wire::ReadExportRequestT request{.offset = offset,
                                           .size = std::min<uint64_t>(wire::kMaxTransferSize, region.size - offset)};
    const Result<Buffer> bytes = co_await cluster_.read_export(connection, request).as_result();
    FLOE_CHECK(!bytes.has_error(ErrorCode::kDataLoss) || cuts_.has_lost_node() ||
                   connection.generation != cuts_.get_record().generation,
               "an export is unreadable: {}", bytes.error().message);
    const Buffer part = co_await bytes;
    std::ranges::copy(part.span(), image.data() + offset);
  }
  FLOE_CHECK(cluster_.has_groups()
                 ? history.has_image(image.span())
                 : memory.matches_one_instant(region.first_page * kPageSize, image.span(), first, last),
             "the export of cut {} matches no version from {} to {}", cut, first.version, last);
  count_probe<"sim.export_verified">();
  co_return Ok{};
}

NodeId Operator::join(bool is_battery, bool may_reuse_id) {
  const bool is_new = !may_reuse_id || removed_nodes_.empty();
  const NodeId node = is_new ? cluster_.add_checked_node() : removed_nodes_.extract(removed_nodes_.begin()).value();
  if (is_new) {
    invite_node(node);
    const NodeId neighbor = to_node_id(draw_below(random_, to_index(node)));
    cluster_.get_node_options(node).rack = cluster_.get_node_options(neighbor).rack;
  }
  spdlog::info("sim: adding node {}, with battery {}", node, is_battery);
  cluster_.get_node_options(node).is_battery = is_battery;
  cluster_.start(node);
  return node;
}

void Operator::invite_node(NodeId node) { cluster_.set_seeds(node, list_attached_nodes(cuts_.get_record())); }

std::vector<NodeId> Operator::list_installed_nodes() const {
  std::vector<NodeId> nodes = cluster_.get_world().get_node_ids();
  std::erase_if(nodes, [this](NodeId node) { return removed_nodes_.contains(node); });
  return nodes;
}

NodeId Operator::draw_node() {
  std::vector<NodeId> nodes = list_attached_nodes(cuts_.get_record());
  std::erase_if(nodes, [this](NodeId node) { return !cluster_.is_running(node); });
  if (entry_node_ != NodeId::kNone) {
    return entry_node_;
  }
  return draw_element(random_, nodes.empty() ? list_installed_nodes() : nodes);
}

}  // namespace floe::sim
