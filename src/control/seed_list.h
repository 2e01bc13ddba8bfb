#pragma once

#include <optional>

#include "base/async_mutex.h"
#include "control/cluster_record.h"
#include "control/node_options.h"
#include "env/member_file.h"

namespace floe {

/// Makes a node's seeds follow the membership. A node that starts with an empty or an old data disk therefore contacts
/// the present members, even if every configured seed has left. The same file shows which records that disk lacks.
class SeedList : public AsyncScope {
 public:
  /// A file that cannot be read is logged, and later replaced.
  explicit SeedList(MemberFile& file);

  /// Returns `options` with the other stored members added to `seeds`. A configured address takes precedence.
  NodeOptions add_stored_seeds(NodeOptions options) const;

  /// Returns the stored members if they are from a later record than the given one, which is therefore old.
  std::vector<NodeId> list_later_members(uint64_t lineage_id, uint64_t term, uint64_t version) const;

  /// Returns an empty version unless the last seal was of `lineage_id`.
  SealVersion get_last_seal(uint64_t lineage_id) const;
  /// Stores that the data disk has sealed `seal`. A failure is only logged.
  Future<> record_seal(SealVersion seal);

  /// Notes the attached members and the last cut of `record`, which is from a running leader: that of a seal may be
  /// old.
  void update_members(const ClusterRecord& record);
  /// The leader of the last such record has published `version`. Stores the members if that covers their last change,
  /// so the file never names a record that a power cut can lose.
  void record_publication(uint64_t version);
  /// Completes once every change has been written, or the write has failed.
  Future<> write_file();
  uint64_t get_instance_id() const { return file_.get_instance_id(); }
  bool has_write_failed() const { return has_write_failed_; }

 private:
  MemberFile& file_;
  MemberList members_;
  /// Replaces `members_` once its version is published.
  std::optional<MemberList> unpublished_members_;
  std::map<std::string, CutId> last_cuts_;
  AsyncMutex write_mutex_;
  bool must_write_ = false;
  bool is_writing_ = false;
  bool has_write_failed_ = false;
};

}  // namespace floe
