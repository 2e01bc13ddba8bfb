// Pure functions on the placement map. The leader calls them and publishes the result.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "wire/store_format.fbs.h"

namespace floe {

struct PlacementGoal {
  /// The nodes that are to hold fragments. Not empty.
  std::vector<NodeId> holders;
  /// Nodes whose fragments cannot be relied on: absent, wiped, or back with an old disk. They may be in `holders`.
  std::vector<NodeId> lost_nodes;
  /// No set gets more holders of a rack than a stripe can lose, if there are enough sets for that rack.
  std::map<NodeId, std::string> racks;
  /// Also counts the nodes whose disks are excluded or have failed. A rack of an eighth of this many nodes, or of
  /// `holders` if those are more, must be able to fail.
  size_t node_count = 0;
  /// In ascending order, the nodes that have no rack. Any consecutive ones, up to that eighth, count as a rack: a
  /// *window*. Former holders stay listed, so that the removal of a holder shifts no window.
  std::vector<NodeId> unracked_nodes;
  /// Allows a new partition of all holders, and the removal of members from a set, to end the exposure of a rack or a
  /// window. The remaining members can then need twice the space.
  bool may_regroup = true;
};

/// The fragments that the holders of one set copy in one go.
struct MigrationStep {
  uint32_t set_index = 0;
  /// Of the set's target layout. Every plan that changes the set raises it, and so ends the step.
  uint64_t layout_version = 0;
  /// In ascending order. The step copies only what lets these nodes go; if there are none, it completes the migration.
  std::vector<NodeId> nodes_to_evacuate;

  bool operator==(const MigrationStep&) const = default;
};

/// One node's share of the pending migrations.
struct MigrationProgress {
  uint64_t stripe_count = 0;
  uint64_t done_count = 0;
};

struct PendingMigration {
  /// The step that completes it.
  MigrationStep step;
  /// In ascending order, the nodes that every step needs.
  std::vector<NodeId> holders;
  /// Those of them that the target layout lacks, and that a step can therefore evacuate.
  std::vector<NodeId> source_only_holders;
  /// Whether it replaces lost fragments.
  bool is_rebuild = false;
};

/// Checks a map that was received or read from a disk. The other functions require a valid map.
Result<> validate_placement(const wire::PlacementMapT& map);

/// Returns the successor of `current` (empty for a new cluster), or `current` itself if it already meets `goal`.
/// In the result, new stripes go only to `goal.holders`, and every group that must move, be rebuilt or be re-coded
/// has a pending migration. `current` may itself have pending migrations. Remove a node from `goal.lost_nodes` once
/// its migration has finished, or it is rebuilt again.
wire::PlacementMapT plan_placement(const wire::PlacementMapT& current, const PlacementGoal& goal);

bool has_pending_migration(const wire::PlacementMapT& map);

std::vector<PendingMigration> list_pending_migrations(const wire::PlacementMapT& map);

/// Returns the successor of `map` once Store::migrate_fragments has succeeded for each of `steps` on all its holders.
/// Steps that a later plan has ended have no effect.
wire::PlacementMapT finish_migration_steps(const wire::PlacementMapT& map, const std::vector<MigrationStep>& steps);
/// The same for the steps that complete all pending migrations.
wire::PlacementMapT finish_migration(const wire::PlacementMapT& map);

/// Whether any stripe may have, or may get, a fragment on `node`.
bool depends_on_node(const wire::PlacementMapT& map, NodeId node);

/// How many more disks every stripe can lose, given the lost fragments that `map` records.
uint32_t get_redundancy(const wire::PlacementMapT& map);
/// The same without the disks of `missing_nodes`, and with those of `returned_nodes` even if `map` records them as
/// lost. It is negative if a stripe may be unreadable.
int predict_redundancy(const wire::PlacementMapT& map, const std::vector<NodeId>& missing_nodes,
                       const std::vector<NodeId>& returned_nodes = {});

/// For each set, the nodes that get its new stripes.
std::vector<std::vector<NodeId>> list_writable_sets(const wire::PlacementMapT& map);

/// Whether every stripe stays readable without the disks of `nodes`, some of which `map` may already record as lost,
/// and without the disks of `damaged_nodes`.
bool can_lose_disks(const wire::PlacementMapT& map, const std::vector<NodeId>& nodes,
                    const std::vector<NodeId>& damaged_nodes = {});

/// Whether the evacuation `step` could leave a stripe with more fragments in one rack than it can lose, although no
/// layout of its set has that many.
bool would_expose_rack(const wire::PlacementMapT& map, const MigrationStep& step, const PlacementGoal& goal);
/// Returns an upper estimate of the bytes that each holder receives if `planned` replaces `current`.
std::map<NodeId, double> estimate_migration_bytes(const wire::PlacementMapT& current,
                                                  const wire::PlacementMapT& planned,
                                                  const std::map<NodeId, uint64_t>& used_bytes_by_node);
/// Returns the successor of `current` with the layouts of `planned` in only those sets whose migration `has_room`
/// accepts, together with the sets before them. It is `current` if `planned` changes any set's writable nodes.
wire::PlacementMapT limit_plan_to_sets(const wire::PlacementMapT& current, const wire::PlacementMapT& planned,
                                       const std::function<bool(const wire::PlacementMapT&)>& has_room);
/// Returns a rack or a window that must be able to fail and cannot until a migration ends or more nodes hold fragments.
/// Otherwise "".
std::string find_exposed_rack(const wire::PlacementMapT& map, const PlacementGoal& goal);

/// Disk bytes written for each byte of a new stripe: 1.25 for 8+2.
double get_write_amplification(const wire::PlacementMapT& map);

}  // namespace floe
