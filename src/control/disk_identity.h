// What a data disk says about its node: the seal, and marker files whose names hold a lineage id. A name stays readable
// when the contents of every file are damaged, so fragments never pass to a lineage that did not write them.
#pragma once

#include <optional>

#include "control/node_options.h"
#include "env/disk.h"
#include "wire/cluster_record.fbs.h"

namespace floe {

struct DiskIdentity {
  /// Empty if the seal is absent, damaged or unreadable.
  std::optional<wire::SealT> seal;
  /// Reading the seal failed with another error than kNotFound. It may be intact, and hold the newest record.
  bool is_seal_unreadable = false;
  /// According to the lineage marker.
  std::optional<uint64_t> lineage_id;
  bool has_fragments = false;
};

/// Fails if the disk belongs to another node, cluster or format version, or holds cuts or fragments of a superseded
/// lineage. A superseded disk with neither loses its seal, and passes to the superseding lineage. `disk` and `options`
/// outlive `scope`.
Future<DiskIdentity> load_disk_identity(const AsyncScope& scope, Disk& disk, const NodeOptions& options);

Future<> write_lineage_marker(Disk& disk, uint64_t lineage_id);
Future<> write_superseded_marker(Disk& disk, uint64_t superseding_lineage_id);

}  // namespace floe
