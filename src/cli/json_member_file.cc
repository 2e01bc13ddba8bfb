#include "cli/json_member_file.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/system_error.h"
#include "linux/disk/disk_directory.h"

namespace floe::cli {

JsonMemberFile::JsonMemberFile(EventLoop& loop, const Path& configuration_path, std::string cluster_id)
    : path_(std::filesystem::absolute(configuration_path).replace_filename("members.json")),
      cluster_id_(std::move(cluster_id)),
      writer_(loop, 1) {}

Result<MemberList> JsonMemberFile::read_members() {
  const Result<std::string> text = read_text_file(path_);
  if (text.has_error(ErrorCode::kNotFound)) {
    return MemberList();
  }
  FLOE_RETURN_IF_ERROR(text);
  try {
    const nlohmann::json contents = nlohmann::json::parse(*text);
    MemberList members;
    if (contents.at("cluster_id") == cluster_id_) {
      contents.at("lineage_id").get_to(members.lineage_id);
      contents.at("record_term").get_to(members.record_term);
      contents.at("record_version").get_to(members.record_version);
      contents.at("members").get_to(members.addresses);
      members.last_seal = {.lineage_id = contents.value("sealed_lineage_id", uint64_t{0}),
                           .term = contents.value("sealed_term", uint64_t{0}),
                           .version = contents.value("sealed_version", uint64_t{0})};
    }
    return members;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path_.native(), error.what());
  }
}

Future<> JsonMemberFile::write_members(MemberList members) {
  const nlohmann::json contents = {{"cluster_id", cluster_id_},
                                   {"lineage_id", members.lineage_id},
                                   {"record_term", members.record_term},
                                   {"record_version", members.record_version},
                                   {"sealed_lineage_id", members.last_seal.lineage_id},
                                   {"sealed_term", members.last_seal.term},
                                   {"sealed_version", members.last_seal.version},
                                   {"members", members.addresses}};
  return writer_.run<Ok>([path = path_, text = contents.dump() + '\n']() -> Result<> {
    FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory) {
      return make_system_error("open {}", path.parent_path().native());
    }
    return DiskDirectory(path.parent_path(), std::move(directory), /*durability_problem=*/"")
        .replace_file(path.filename(), Buffer::copy_from(std::as_bytes(std::span(text))));
  });
}

}  // namespace floe::cli
