#pragma once

#include "env/clock.h"
#include "env/compute_pool.h"
#include "env/creation_token.h"
#include "env/disk.h"
#include "env/member_file.h"
#include "env/metadata_store.h"
#include "env/network.h"
#include "env/page_mapping.h"
#include "env/power_supply.h"
#include "env/random.h"
#include "env/task_files.h"
#include "env/task_launcher.h"

namespace floe {

class SharedFiles;

/// The seam between node code and its machine, real or simulated. Only Node takes all of it; each component takes
/// the parts that it uses. Everything runs on one event loop thread, except the functions given to `compute`.
struct Environment {
  Clock& clock;
  Random& random;
  ComputePool& compute;
  Network& network;
  Disk& disk;
  CreationToken& creation_token;
  PageMapping& mapping;
  MetadataStore& metadata;
  TaskLauncher& launcher;
  MemberFile& member_file;
  PowerSupply* power = nullptr;     ///< Null on a machine with no power signals.
  TaskFiles* task_files = nullptr;  ///< Null on a machine whose tasks have no file system.
  /// Null on a machine that cannot write or read a backup.
  SharedFiles* shared_files = nullptr;
};

}  // namespace floe
