#include "sim/group_driver.h"

#include <spdlog/spdlog.h>

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

/// The words are in two chunks, which may have different homes.
constexpr uint64_t kGroupWordCount = 12;
constexpr uint64_t kGroupWordPageStride = kChunkPageCount / 10;
constexpr Duration kReconnectionDelay = 100ms;

}  // namespace

GroupDriver::GroupDriver(CheckedCluster& cluster, Operator& cluster_operator, const Scenario& scenario)
    : cluster_(cluster),
      operator_(cluster_operator),
      random_(cluster.get_world().random()),
      think_time_(scenario.workload.think_time) {
  for (size_t index = 0; index < scenario.group_count; ++index) {
    Group& group = groups_.emplace_back();
    group.name = get_group_name(index);
    group.is_writing = draw_chance(random_, 0.6);
    for (size_t count = 1 + draw_below(random_, 3); count > 0; --count) {
      const bool is_expendable = !scenario.expendable_nodes.empty() && draw_chance(random_, 0.3);
      const NodeId node =
          draw_element(random_, is_expendable ? scenario.expendable_nodes : cluster.get_world().get_node_ids());
      if (!contains_node(group.nodes, node)) {
        group.nodes.push_back(node);
      }
    }
    if (draw_chance(random_, 0.6)) {
      RingJobOptions options = scenario.job;
      options.task_count = draw_one_of<uint32_t>(random_, {1, 3});
      options.has_scratch_page = false;
      options.name = fmt::format("ring{}", index);
      options.group = group.name;
      options.nodes = group.nodes;
      jobs_.emplace_back(cluster, options);
    }
  }
}

void GroupDriver::create_regions_and_jobs() {
  for (Group& group : groups_) {
    group.region =
        operator_.create_region(group.name, "words" + group.name, kGroupWordCount * kGroupWordPageStride * kPageSize);
  }
  for (const RingJob& job : jobs_) {
    const wire::RunJobRequestT request = job.make_request();
    operator_.create_region(request.group, request.name, job.get_region_size());
    const Result<wire::JobSummaryT> summary = cluster_.run(operator_.call<wire::JobSummaryT>(request));
    FLOE_CHECK(summary, "running job {} failed: {}", request.name, summary.error().message);
  }
}

void GroupDriver::start_clients() {
  for (Group& group : groups_) {
    for (size_t count = 1 + draw_below(random_, 2); count > 0; --count) {
      run_client(clients_.emplace_back(group), *this).detach();
    }
  }
}

uint64_t GroupDriver::get_word_offset(const Group& group, uint64_t word_index) {
  return (group.region.first_page + word_index * kGroupWordPageStride) * kPageSize;
}

Future<> GroupDriver::run_client(Client& client, GroupDriver& driver) {
  CheckedCluster& cluster = driver.cluster_;
  while (true) {
    co_await sleep_for(cluster.get_scheduler(), draw_duration(driver.random_, kReconnectionDelay));
    const bool has_own_node =
        std::ranges::any_of(client.group.nodes, [&](NodeId node) { return cluster.is_serving(node); });
    const NodeId node =
        draw_element(driver.random_, has_own_node ? client.group.nodes : cluster.get_world().get_node_ids());
    if (cluster.find_participant(node) == nullptr) {
      continue;
    }
    const uint64_t rollback_version =
        cluster.find_participant(node)->get_groups().get_rollback_version(client.group.name);
    const Result<Connection> connection = co_await cluster.attach(node, client.group.name).as_result();
    if (!connection) {
      continue;
    }
    Result<> result = Ok{};
    while (result) {
      co_await sleep_for(cluster.get_scheduler(), draw_duration(driver.random_, driver.think_time_));
      result = co_await run_round(client, driver, *connection).as_result();
      client.round_count += result ? 1 : 0;
    }
    const ClusterRecord& record = cluster.get_record();
    FLOE_CHECK(get_group(record, client.group.name).rollback_version > rollback_version ||
                   connection->generation < record.generation || !contains_node(list_attached_nodes(record), node) ||
                   !cluster.get_machine(node).mapping.is_attached(connection->client),
               "a client of group '{}' on node {} failed: {}", client.group.name, node, result.error().message);
    cluster.close(*connection);
  }
}

Future<> GroupDriver::run_round(Client& client, GroupDriver& driver, Connection connection) {
  Random& random = driver.random_;
  SimulatedMapping& mapping = driver.cluster_.get_machine(connection.node).mapping;
  const ClientThread thread{connection.client, 1};
  const Group& group = client.group;
  const bool may_write = !contains_node(driver.idle_nodes_, connection.node);
  for (uint64_t count = 1 + draw_below(random, 6); count > 0; --count) {
    const uint64_t offset = get_word_offset(group, draw_below(random, kGroupWordCount));
    if (may_write && group.is_writing && draw_chance(random, 0.4)) {
      driver.cluster_.get_group_oracle().record_writer(group.name, connection.node);
      co_await mapping.store(thread, offset, driver.cluster_.get_memory_oracle().make_unique_value());
    } else {
      co_await mapping.load(thread, offset);
    }
  }
  if (const Group& other = driver.groups_[draw_below(random, driver.groups_.size())];
      &other != &group && draw_chance(random, 0.05)) {
    const Result<uint64_t> value = co_await mapping.fetch_add(thread, get_word_offset(other, 0), 1).as_result();
    FLOE_CHECK(!value, "a client of group '{}' has written to group '{}'", group.name, other.name);
  }
  if (may_write && group.is_writing && draw_chance(random, 0.02)) {
    co_await replace_region(client, driver, connection).as_result();
  }
  co_return Ok{};
}

// The groups compete for one name, which the last cut of another group may also have.
Future<> GroupDriver::replace_region(Client& client, GroupDriver& driver, Connection connection) {
  const wire::OpenRegionRequestT creation{.name = "contended", .size = kPageSize};
  const wire::RegionT region = co_await driver.cluster_.call<wire::RegionT>(connection, creation);
  const ClientThread thread{connection.client, 1};
  driver.cluster_.get_group_oracle().record_writer(client.group.name, connection.node);
  co_await driver.cluster_.get_machine(connection.node).mapping.fetch_add(thread, region.first_page * kPageSize, 1);
  if (draw_chance(driver.random_, 0.5)) {
    const wire::DeleteRegionRequestT deletion{.name = creation.name};
    co_await driver.cluster_.call(connection, deletion);
  }
  co_return Ok{};
}

void GroupDriver::request_checkpoint(double deadline_seconds) {
  operator_
      .save_cut({.deadline_seconds = deadline_seconds, .groups = {groups_[draw_below(random_, groups_.size())].name}})
      .detach();
}

CutId GroupDriver::draw_cut(const std::string& group, CutId first_cut) {
  std::vector<CutId> cuts{kNoCut};
  for (const auto& part : cluster_.get_record().cuts) {
    if (part->group == group && part->id >= first_cut) {
      cuts.push_back(part->id);
    }
  }
  return draw_element(random_, cuts);
}

void GroupDriver::request_restore(CutId first_cut) {
  const std::string& group = groups_[draw_below(random_, groups_.size())].name;
  operator_.restore({.cut = draw_cut(group, first_cut), .groups = {group}}).detach();
}

void GroupDriver::request_export(CutId first_cut) {
  const Group& group = groups_[draw_below(random_, groups_.size())];
  operator_.export_region(group.region, draw_cut(group.name, first_cut)).detach();
}

void GroupDriver::stop_writing() {
  Group& group = groups_[draw_below(random_, groups_.size())];
  spdlog::info("sim: the clients of group '{}' stop writing", group.name);
  group.is_writing = false;
  std::ignore = cluster_.get_scheduler().run_until_ready(operator_.save_cut({.groups = {group.name}}), 2s);
}

void GroupDriver::reset_progress() {
  for (Client& client : clients_) {
    client.round_count = 0;
    client.group.is_writing = draw_chance(random_, 0.6);
  }
}

std::string GroupDriver::describe_stall() const {
  const auto stalled = std::ranges::find_if(clients_, [](const Client& client) { return client.round_count < 2; });
  return stalled == clients_.end() ? "" : fmt::format("a client of group '{}' makes no progress", stalled->group.name);
}

void GroupDriver::load_all_words() {
  for (const Group& group : groups_) {
    const NodeId node = draw_element(random_, list_active_nodes(cluster_.get_record()));
    const Result<Connection> connection = cluster_.run(cluster_.attach(node, group.name));
    FLOE_CHECK(connection, "attaching failed: {}", connection.error().message);
    for (uint64_t index = 0; index < kGroupWordCount; ++index) {
      const Result<uint64_t> value =
          cluster_.run(cluster_.get_machine(node).mapping.load({connection->client, 1}, get_word_offset(group, index)));
      FLOE_CHECK(value, "the final load failed: {}", value.error().message);
    }
  }
}

}  // namespace floe::sim
