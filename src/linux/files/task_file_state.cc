#include "linux/files/task_file_state.h"

#include <fcntl.h>

#include <fstream>

#include "base/hash.h"
#include "linux/files/call_changes.h"

namespace floe {

bool has_mapping(const std::filesystem::path& process_directory, std::string_view text) {
  std::ifstream mappings(process_directory / "maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(text) != std::string::npos) {
      return true;
    }
  }
  return false;
}

bool may_buffer_records(const std::filesystem::path& path, const std::filesystem::path& link) {
  const int flags = read_descriptor_state(link).flags;
  return has_compressed_suffix(path.native()) ||
         ((flags & O_APPEND) == 0 &&
          ((flags & O_ACCMODE) == O_RDWR || has_mapping(link.parent_path().parent_path(), "/libgfortran")));
}

void TaskFileState::add_event(FileEventKind kind, std::string path) {
  const std::scoped_lock lock(mutex);
  events.push_back({kind, std::move(path)});
  has_events = true;
}

std::optional<uint64_t> TaskFileState::read_step_index() {
  const std::scoped_lock lock(mutex);
  return step_reader ? std::optional(step_reader()) : std::nullopt;
}

void TaskFileState::add_created_file(const std::string& path) {
  const std::scoped_lock lock(mutex);
  if (!step_reader) {
    return;
  }
  if (const uint64_t step_index = step_reader(); std::exchange(creation_step_index, step_index) != step_index) {
    created_paths.clear();
  }
  if (created_paths.size() < kMaxRememberedPathCount) {
    created_paths.insert(path);
  }
}

void TaskFileState::add_deleted_file(const std::string& path) {
  const std::scoped_lock lock(mutex);
  if (deleted_paths.size() < kMaxRememberedPathCount) {
    deleted_paths.insert(path);
  }
}

void TaskFileState::forget_deleted_file(const std::string& path) {
  const std::scoped_lock lock(mutex);
  deleted_paths.erase(path);
}

void TaskFileState::mark_started() {
  const std::scoped_lock lock(mutex);
  has_started = true;
  for (const std::string& path : std::exchange(deleted_paths, {})) {
    events.push_back({FileEventKind::kDamaged, path});
    has_events = true;
  }
}

bool is_job_file(std::string_view path, std::string_view working_directory) {
  constexpr auto kSystemDirectories = std::to_array<std::string_view>({"/dev/", "/proc/", "/sys/"});
  const std::string directory_prefix = std::string(working_directory) + "/";
  const size_t common_size = std::ranges::mismatch(path, directory_prefix).in1 - path.begin();
  const std::string_view own_part = path.substr(common_size == 0 ? 0 : path.rfind('/', common_size - 1));
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return path.starts_with('/') && !path.ends_with(" (deleted)") &&
         std::ranges::none_of(kSystemDirectories, [&](std::string_view prefix) { return path.starts_with(prefix); }) &&
         own_part.find("/.cache/") == path.npos && name != ".cache" && name != "__pycache__" &&
         (path.find("/__pycache__/") == path.npos ||
          (name.find(".pyc") == name.npos && name.find(".nb") == name.npos));  // Numba's caches are .nbi and .nbc.
}

bool has_file_key(const FileObservation& observation, const std::string& key) {
  return observation.is_resumed && std::ranges::binary_search(observation.continued_files, hash_bytes(key));
}

bool lacks_file_keys(const FileObservation& observation) {
  return observation.is_resumed && observation.submission_unix_seconds == 0 && observation.continued_files.empty();
}

}  // namespace floe
