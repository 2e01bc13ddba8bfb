#include "jobs/record/observed_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/hash.h"
#include "jobs/record/directory_check.h"
#include "jobs/record/job_record.h"

namespace floe {
namespace {

/// Every cut and replica has a copy. Installed Python packages leave room for the job's own code.
constexpr size_t kMaxLoadedFileCount = 1024;
constexpr size_t kMaxCountWithPackages = 512;
constexpr size_t kMaxMountCount = 64;

std::string get_loaded_path(const std::string& file) { return file.substr(file.find(' ') + 1); }

}  // namespace

void add_continued_file(wire::JobRecordT& record, std::string_view text) {
  constexpr size_t kKeyCountPerTask = 8;
  std::vector<uint64_t>& hashes = record.continued_files;
  if (text.ends_with('/') && hashes.size() >= kMaxFileKeyCount + kKeyCountPerTask * record.request->task_count &&
      !std::ranges::binary_search(hashes, hash_bytes(text))) {
    text.remove_prefix(text.find_last_not_of('/') + 1);
  }
  if (const uint64_t hash = hash_bytes(text); !std::ranges::binary_search(hashes, hash)) {
    hashes.insert(std::ranges::lower_bound(hashes, hash), hash);
  }
}

void add_loaded_file(wire::JobRecordT& record, const std::string& file) {
  std::vector<std::string>& files = record.loaded_files;
  const bool is_package = file.find("/site-packages/") != std::string::npos;
  if (files.size() < (is_package ? kMaxCountWithPackages : kMaxLoadedFileCount) &&
      !std::ranges::binary_search(files, file) && std::ranges::count(record.accepted_files, file) == 0) {
    files.insert(std::ranges::lower_bound(files, file), file);
  }
}

std::vector<std::string> list_loaded_paths(const wire::JobRecordT& record) {
  std::set<std::string> paths;
  std::ranges::transform(record.loaded_files, std::inserter(paths, paths.end()), get_loaded_path);
  return {paths.begin(), paths.end()};
}

std::string find_changed_loaded_file(const wire::JobRecordT& record, const std::vector<std::string>& files) {
  const auto changed = std::ranges::find_if(files, [&](const std::string& file) {
    return !std::ranges::binary_search(record.loaded_files, file) &&
           std::ranges::count(record.accepted_files, file) == 0 &&
           std::ranges::count(record.loaded_files, get_loaded_path(file), get_loaded_path) > 0;
  });
  return changed == files.end() ? "" : get_loaded_path(*changed);
}

void add_undo_log(wire::JobRecordT& record, std::string_view text) {
  record.has_logged_files = true;
  FileVersion version = 0;
  std::string directory;
  std::istringstream fields{std::string(text)};
  if (!std::getline(fields >> version >> std::ws, directory, '\0')) {
    return;
  }
  record.first_log_version = record.first_log_version != 0 ? record.first_log_version : version;
  if (std::ranges::count(record.used_undo_directories, directory) == 0) {
    record.used_undo_directories.push_back(std::move(directory));
  }
}

// A job that is restored from a backup keeps its id, but not its logs.
uint64_t get_first_log_version(const wire::JobRecordT& record, const wire::JobLocationT* location) {
  const bool may_follow_cut = record.first_log_version == 0 && record.must_roll_back_files && location != nullptr &&
                              location->job_id == record.id && record.request->undo_log_id == 0;
  return may_follow_cut ? location->first_log_version : record.first_log_version;
}

std::unique_ptr<wire::JobDirectoriesT> make_job_directories(const wire::JobRecordT& record) {
  const UndoLogLocation location =
      make_undo_log_location(get_undo_log_id(record), record.request->working_directory, record.request->environment);
  return std::make_unique<wire::JobDirectoriesT>(wire::JobDirectoriesT{.job_id = location.job_id,
                                                                       .working_directory = location.working_directory,
                                                                       .home_directory = location.home_directory,
                                                                       .used_directories = record.used_undo_directories,
                                                                       .group = record.request->group,
                                                                       .rollback_version = record.rollback_version});
}

void add_yielded_steps(wire::JobRecordT& record) {
  std::vector<wire::YieldedSteps>& steps = record.yielded_steps;
  std::erase_if(steps, [&](const wire::YieldedSteps& entry) { return entry.end_step_index() <= record.step_index; });
  const uint64_t end_step_index = get_end_step_index(record);
  if (record.request->is_restartable && !record.saves &&
      (steps.empty() || steps.back().end_step_index() < end_step_index)) {
    steps.emplace_back(end_step_index, record.file_version);
  }
}

FileVersion get_step_file_version(const wire::JobRecordT& record) {
  const auto steps =
      std::ranges::upper_bound(record.yielded_steps, record.step_index, {}, &wire::YieldedSteps::end_step_index);
  const bool has_yielded = steps != record.yielded_steps.end() && record.state != wire::JobState::kDone;
  return has_yielded ? steps->file_version() : record.file_version;
}

void add_host_mounts(wire::JobRecordT& record, const std::vector<std::unique_ptr<wire::JobMountT>>& mounts) {
  for (const auto& mount : mounts) {
    if (record.mounts.size() < kMaxMountCount && !may_have_own_copy(*record.request, mount->path) &&
        std::ranges::count(record.mounts, mount->path, &wire::JobMountT::path) == 0) {
      record.mounts.push_back(std::make_unique<wire::JobMountT>(*mount));
    }
  }
}

std::vector<std::string> encode_mounts(const wire::JobRecordT& record) {
  std::vector<std::string> entries;
  for (const auto& mount : record.mounts) {
    if (!mount->is_optional) {
      entries.push_back(fmt::format("{} {:d} {}", mount->inode, mount->is_remote, mount->path));
    }
  }
  return entries;
}

std::vector<JobMount> decode_mounts(const std::vector<std::string>& entries) {
  std::vector<JobMount> mounts;
  for (const std::string& entry : entries) {
    JobMount& mount = mounts.emplace_back();
    std::istringstream fields(entry);
    std::getline(fields >> mount.inode >> mount.is_remote >> std::ws, mount.path, '\0');
  }
  return mounts;
}

}  // namespace floe
