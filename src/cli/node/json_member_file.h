#pragma once

#include "cli/files.h"
#include "env/member_file.h"
#include "linux/worker_pool.h"

namespace floe::cli {

/// The file members.json in the directory of a node's configuration file. docs/configuration.md describes it.
///
/// Each version is a new file that contains its own fingerprint: its inode number, its birth time and the machine id.
/// So a copy does not match its contents, even if it overwrites a later version. Renaming it or changing its owner does
/// not change the fingerprint.
class JsonMemberFile : public MemberFile {
 public:
  JsonMemberFile(EventLoop& loop, const Path& configuration_path, std::string cluster_id);

  Result<MemberList> read_members() override;
  Future<> write_members(MemberList members) override;
  uint64_t get_instance_id() const override { return instance_id_; }

 private:
  const Path path_;
  const std::string cluster_id_;
  uint64_t instance_id_ = 0;
  WorkerPool writer_;
};

}  // namespace floe::cli
