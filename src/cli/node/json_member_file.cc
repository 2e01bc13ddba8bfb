#include "cli/node/json_member_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <systemd/sd-id128.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/file_descriptor.h"
#include "base/system_error.h"

namespace floe::cli {
namespace {

/// A part that the machine or the file system lacks is 0.
Result<std::string> read_fingerprint(const Path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_system_error("stat {}", path.native());
  }
  sd_id128_t machine_id{};
  ::sd_id128_get_machine(&machine_id);
  return fmt::format("{:x}-{}-{}.{:09}", machine_id.qwords[0] ^ machine_id.qwords[1], status.stx_ino,
                     status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

nlohmann::json convert_to_json(const MemberList& members, const std::string& cluster_id, uint64_t instance_id) {
  return {{"cluster_id", cluster_id},
          {"instance_id", instance_id},
          {"lineage_id", members.lineage_id},
          {"record_term", members.record_term},
          {"record_version", members.record_version},
          {"sealed_lineage_id", members.last_seal.lineage_id},
          {"sealed_term", members.last_seal.term},
          {"sealed_version", members.last_seal.version},
          {"members", members.addresses}};
}

/// Atomically and durably replaces the file by `contents` and the new file's fingerprint.
Result<> write_with_fingerprint(const Path& path, nlohmann::json contents) {
  const Path temporary_path = path.parent_path() / ("." + path.filename().native());
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!directory || !file) {
    return make_system_error("create {}", temporary_path.native());
  }
  const Result<std::string> fingerprint = read_fingerprint(temporary_path);
  FLOE_RETURN_IF_ERROR(fingerprint);
  contents["fingerprint"] = *fingerprint;
  FLOE_RETURN_IF_ERROR(write_all(file.get(), contents.dump() + '\n', temporary_path));
  if (::fdatasync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0 ||
      ::fsync(directory.get()) != 0) {
    return make_system_error("replace {}", path.native());
  }
  return Ok{};
}

}  // namespace

JsonMemberFile::JsonMemberFile(EventLoop& loop, const Path& configuration_path, std::string cluster_id)
    : path_(std::filesystem::absolute(configuration_path).replace_filename("members.json")),
      cluster_id_(std::move(cluster_id)),
      writer_(loop, 1) {}

Result<MemberList> JsonMemberFile::read_members() {
  std::random_device entropy;
  instance_id_ = std::uniform_int_distribution<uint64_t>(1)(entropy);
  MemberList members;
  const Result<std::string> text = read_text_file(path_);
  if (!text.has_error(ErrorCode::kNotFound)) {
    FLOE_RETURN_IF_ERROR(text);
    const Result<std::string> fingerprint = read_fingerprint(path_);
    FLOE_RETURN_IF_ERROR(fingerprint);
    try {
      const nlohmann::json contents = nlohmann::json::parse(*text);
      if (contents.at("cluster_id") != cluster_id_) {
        return members;
      }
      contents.at("lineage_id").get_to(members.lineage_id);
      contents.at("record_term").get_to(members.record_term);
      contents.at("record_version").get_to(members.record_version);
      contents.at("members").get_to(members.addresses);
      members.last_seal = {.lineage_id = contents.value("sealed_lineage_id", uint64_t{0}),
                           .term = contents.value("sealed_term", uint64_t{0}),
                           .version = contents.value("sealed_version", uint64_t{0})};
      if (contents.value("fingerprint", "") == *fingerprint) {
        contents.at("instance_id").get_to(instance_id_);
        return members;
      }
    } catch (const nlohmann::json::exception& error) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", path_.native(), error.what());
    }
  }
  // The id must be durable before a record names it.
  if (const Result<> result = write_with_fingerprint(path_, convert_to_json(members, cluster_id_, instance_id_));
      !result) {
    spdlog::warn("cannot store the id of this installation: {}", result.error().message);
    instance_id_ = 0;
  }
  return members;
}

Future<> JsonMemberFile::write_members(MemberList members) {
  return writer_.run<Ok>([path = path_, contents = convert_to_json(members, cluster_id_, instance_id_)] {
    return write_with_fingerprint(path, contents);
  });
}

}  // namespace floe::cli
