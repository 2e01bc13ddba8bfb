#pragma once

#include <deque>
#include <string>
#include <vector>

#include "sim/operator.h"
#include "sim/plain_clients.h"
#include "sim/ring_job.h"
#include "sim/scenario.h"

namespace floe::sim {

/// The workload of a simulation with named groups, and the commands that concern one group. Each group has a region
/// and plain clients on some of the nodes, and may have a RingJob there.
class GroupDriver : public PlainClients, public AsyncScope {
 public:
  /// Registers the programs, so it is constructed before the nodes start.
  GroupDriver(CheckedCluster& cluster, Operator& cluster_operator, const Scenario& scenario);

  void create_regions_and_jobs();
  void start_clients();
  void stop_clients() { clients_.clear(); }
  std::deque<RingJob>& get_jobs() { return jobs_; }

  void request_checkpoint(double deadline_seconds);
  /// Restores a random group to its last cut, or to a retained one from `first_cut` on.
  void request_restore(CutId first_cut);
  /// Exports the region of a random group, live or as of such a cut.
  void request_export(CutId first_cut);
  /// Once a cut holds the stores of a random group's plain clients, the loss of a node can roll it back automatically.
  void stop_writing();

  void set_idle_nodes(std::vector<NodeId> nodes) override { idle_nodes_ = std::move(nodes); }
  void reset_progress() override;
  std::string describe_stall() const override;
  /// Loads every word that clients store to, which the GroupOracle checks.
  void load_all_words();

 private:
  struct Group {
    std::string name;
    std::vector<NodeId> nodes;
    wire::RegionT region;
    bool is_writing = false;
  };
  struct Client : AsyncScope {
    explicit Client(Group& group) : group(group) {}
    Group& group;
    uint64_t round_count = 0;
  };

  /// Returns kNoCut, or a retained cut of `group` from `first_cut` on.
  CutId draw_cut(const std::string& group, CutId first_cut);
  static uint64_t get_word_offset(const Group& group, uint64_t word_index);
  static Future<> run_client(Client& client, GroupDriver& driver);
  static Future<> run_round(Client& client, GroupDriver& driver, Connection connection);
  static Future<> replace_region(Client& client, GroupDriver& driver, Connection connection);

  CheckedCluster& cluster_;
  Operator& operator_;
  Random random_;
  Duration think_time_;
  std::vector<NodeId> idle_nodes_;
  std::deque<Group> groups_;
  std::deque<RingJob> jobs_;
  std::deque<Client> clients_;
};

}  // namespace floe::sim
