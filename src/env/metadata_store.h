#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/duration.h"
#include "base/future.h"
#include "base/ids.h"

namespace floe {

/// The size limit of one value.
inline constexpr size_t kMaxMetadataValueSize = 8 << 20;

/// One consensus cluster with a fixed set of members. Floe never changes an ensemble's members and never restarts a
/// member on old data: it forms a new, empty ensemble and copies its one record.
struct Ensemble {
  struct Member {
    NodeId node = NodeId::kNone;
    std::string address;  ///< The HOST:PORT of the node. The member uses HOST and ports after PORT.
  };

  uint64_t id = 0;   ///< Unique and nonzero.
  uint8_t slot = 0;  ///< 0 or 1: selects the ports, so that a node can be in an ensemble and in its successor.
  std::vector<Member> members;
  std::string authority;  ///< From `MetadataStore::create_authority`. It is secret, and never stored.
};

struct VersionedValue {
  Buffer value;
  uint64_t revision = 0;  ///< Changes at every write. 0 if the key is absent.
};

/// This node's members of ensembles, and linearizable access to an ensemble's keys through the local member.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  /// Returns the secret with which the members of one new ensemble authenticate each other, if the store needs one.
  virtual Result<std::string> create_authority() { return std::string(); }
  /// Makes the running and all later members refuse the nodes in `text`, as `Network::set_revocation_list` does.
  virtual Result<> reload_revocation_list(const std::string& /*text*/) { return Ok{}; }

  /// Starts this node's member with no data, replacing any other member in the same slot. Does nothing if it is
  /// already running. The ensemble serves once a majority of its members run.
  virtual Future<> start_member(Ensemble ensemble) = 0;
  /// Stops the member in `slot`, if any, and deletes its data.
  virtual void stop_member(uint8_t slot) = 0;
  /// False once the member's process has exited.
  virtual bool is_member_running(uint64_t ensemble_id) const = 0;

  virtual Future<VersionedValue> get(uint64_t ensemble_id, std::string key, Duration timeout) = 0;

  /// Writes `value`, of at most 8 MiB, if the key's revision is `expected_revision`, and returns the new revision.
  /// kConflict means that it was not written. After any other error it may have been, or may yet be.
  virtual Future<uint64_t> compare_and_swap(uint64_t ensemble_id, std::string key, uint64_t expected_revision,
                                            Buffer value, Duration timeout) = 0;
};

}  // namespace floe
