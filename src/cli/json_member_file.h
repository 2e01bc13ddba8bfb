#pragma once

#include "cli/files.h"
#include "env/member_file.h"
#include "linux/worker_pool.h"

namespace floe::cli {

/// The file members.json in the directory of a node's configuration file. docs/configuration.md describes it.
class JsonMemberFile : public MemberFile {
 public:
  JsonMemberFile(EventLoop& loop, const Path& configuration_path, std::string cluster_id);

  Result<MemberList> read_members() override;
  Future<> write_members(MemberList members) override;

 private:
  const Path path_;
  const std::string cluster_id_;
  WorkerPool writer_;
};

}  // namespace floe::cli
