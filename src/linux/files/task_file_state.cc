#include "linux/files/task_file_state.h"

#include <fcntl.h>

#include <fstream>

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

bool is_job_file(std::string_view path) {
  constexpr auto kSystemDirectories = std::to_array<std::string_view>({"/dev/", "/proc/", "/sys/"});
  constexpr auto kCacheDirectories = std::to_array<std::string_view>({"/__pycache__/", "/.cache/"});
  return path.starts_with('/') && !path.ends_with(" (deleted)") &&
         std::ranges::none_of(kSystemDirectories, [&](std::string_view prefix) { return path.starts_with(prefix); }) &&
         std::ranges::none_of(kCacheDirectories, [&](std::string_view name) {
           return path.find(name) != path.npos || path.ends_with(name.substr(0, name.size() - 1));
         });
}

}  // namespace floe
