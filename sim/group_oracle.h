#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/participant.h"
#include "sim/env/simulated_mapping.h"
#include "sim/memory_model.h"
#include "wire/admin.fbs.h"

namespace floe::sim {

/// Replaces the models of the MemoryOracle and the CutOracle in a cluster with named groups. It keeps the words of each
/// group, copies them at each capture, and aborts if:
///  - a load does not return the latest store, or else the word of the one cut that the group was restored to;
///  - a client accesses another group's region, or its own group after a rollback;
///  - a store follows the capture of a completed freeze, or the parts of a cut have different instants;
///  - a cut is reported to have saved a group, but lacks a store that preceded its request;
///  - a restore that names no cut chooses one that is older than the group's last reported cut or restore;
///  - a group is rolled back with no request, although no lost node has had its pages or its jobs;
///  - such a rollback discards a plain client's store, unless an alarm reports the group as unsaved.
class GroupOracle {
 public:
  /// Identifies the contents of a group.
  struct Position {
    Generation generation = kAnyGeneration;
    uint64_t rollback_version = 0;
    uint64_t store_count = 0;
    auto operator<=>(const Position&) const = default;
  };
  using Positions = std::map<std::string, Position>;
  /// The contents that a region has had.
  struct RegionHistory {
    /// `words` are those of the region's group.
    void add_state(const Words& words);
    bool has_image(std::span<const std::byte> image) const;

    wire::RegionT region;
    /// Without the words that are 0.
    std::set<Words> states;
  };

  void handle_commit(const ClusterRecord& record);
  void record_capture(Generation generation, Epoch epoch);
  void check_access(NodeId node, const Participant& participant, const WordAccess& access, bool is_plain);
  /// A client of `node` is about to store, which may mark the node even if the store never takes effect.
  void record_writer(const std::string& group, NodeId node) { groups_[group].involved_nodes.insert(node); }

  /// Omits the groups that are rolling back.
  Positions get_positions() const;
  /// Whether the base cut of `group` holds its stores up to `position`.
  bool is_saved(const std::string& group, const Position& position) const;
  /// `start` is from the time of the request. If it `is_delayed` by a paused node, a rollback may precede its arrival.
  void check_cut_reply(const wire::CutRequestT& request, const Positions& start, bool is_delayed,
                       const wire::CutReplyT& reply);
  /// The result has the present contents, and gets all later ones for as long as it exists.
  std::shared_ptr<const RegionHistory> watch_region(const wire::RegionT& region);
  RegionHistory get_saved_region(const wire::RegionT& region, CutId cut) const;
  /// A request may take effect from now on, until `record_recovery`.
  void begin_restore(const wire::RestoreRequestT& request) { open_restores_.push_back(request); }
  void record_recovery() { open_restores_.clear(); }

 private:
  struct Contents {
    Position position;
    Words words;
    /// Identifies the last store by a plain client. 0 if there is none.
    uint64_t last_plain_store = 0;
  };
  struct Group {
    Contents contents;
    /// The base cuts that a power-on may restore: the last one that was reported or written to, and all later ones.
    std::vector<CutId> base_cuts{kNoCut};
    CutId restored_cut = kNoCut;
    std::set<CutId> saved_cuts;
    /// The nodes that have had its pages or its jobs since it was last restored.
    std::set<NodeId> involved_nodes;
    /// Any node may be marked: the pages have moved with no store, or a formation has lacked the marks.
    bool are_all_nodes_involved = false;
  };
  using StopPoint = std::pair<Generation, Epoch>;

  void extend_histories(const std::string& group);
  void add_regions(const ClusterRecord& record);
  void check_new_cut(const ClusterRecord& record);
  void record_involved_nodes(const ClusterRecord& record, const std::string& name);
  /// Checks the commit that begins a rollback of the group.
  void check_rollback(const ClusterRecord& record, const std::string& name);
  void check_restored_cut(const ClusterRecord& record, const std::string& name);
  /// Gives the group the contents of its base cut.
  void restore_group(const ClusterRecord& record, const std::string& name);
  Contents get_saved_contents(const ClusterRecord& record, const std::string& name) const;
  bool is_restore_requested(const std::string& name, bool is_by_group, CutId cut) const;

  ClusterRecord record_;
  std::map<std::string, Group> groups_;
  /// The group and the `creation_id` of each region that has existed, by its first page.
  std::map<PageIndex, std::pair<std::string, uint64_t>> regions_;
  std::map<StopPoint, std::map<std::string, Contents>> captures_;
  std::map<CutId, StopPoint> stop_points_;
  std::vector<wire::RestoreRequestT> open_restores_;
  std::vector<std::weak_ptr<RegionHistory>> histories_;
  uint64_t plain_store_count_ = 0;
};

}  // namespace floe::sim
