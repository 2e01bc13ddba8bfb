#pragma once

#include <map>
#include <string>

#include "base/future.h"
#include "base/ids.h"

namespace floe {

/// The last cluster record whose seal this machine has acknowledged. A `version` of 0 stands for none.
struct SealVersion {
  uint64_t lineage_id = 0;
  uint64_t term = 0;
  uint64_t version = 0;

  bool operator==(const SealVersion&) const = default;
};

/// The attached members of one published version of the cluster record.
struct MemberList {
  uint64_t lineage_id = 0;
  uint64_t record_term = 0;
  uint64_t record_version = 0;
  std::map<NodeId, std::string> addresses;  ///< HOST:PORT.
  SealVersion last_seal;
};

/// The members that this machine last knew. The file is outside the data disk, so it outlasts the loss of that disk.
class MemberFile {
 public:
  virtual ~MemberFile() = default;

  /// Returns no members if the file is absent or belongs to another cluster. May block, so it is for start-up only.
  virtual Result<MemberList> read_members() = 0;
  /// Atomically and durably replaces the file. Calls take effect in order.
  virtual Future<> write_members(MemberList members) = 0;
  /// Identifies this installation of the node. `read_members` draws a new id if the file is absent or is a copy, which
  /// may be old, and whose original may run elsewhere. 0 if the machine cannot store an id.
  virtual uint64_t get_instance_id() const = 0;
};

}  // namespace floe
