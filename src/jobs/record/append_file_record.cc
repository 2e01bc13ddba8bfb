#include "jobs/record/append_file_record.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <filesystem>

namespace floe {
namespace {

constexpr size_t kMaxNamedFileCount = 16;
/// A version that no file has.
constexpr uint64_t kUnknownFileVersion = 0;

uint64_t get_max_view_size(const FileViews& views) {
  return views.empty() ? 0 : std::ranges::max(views, {}, &wire::FileStatus::size).size();
}

bool has_recorded_fingerprint(const wire::AppendFileRecordT& file, const FileViews& views) {
  return std::ranges::any_of(views, [&](const wire::FileStatus& view) {
    return std::ranges::count(file.fingerprints, view.fingerprint()) > 0;
  });
}

}  // namespace

void record_file_size(wire::AppendFileRecordT& file, const FileViews& views) {
  file.is_size_current = !views.empty() && std::ranges::all_of(views, &wire::FileStatus::is_known) &&
                         (file.size == 0 || std::ranges::any_of(views, &wire::FileStatus::exists));
  if (!file.is_size_current) {
    return;
  }
  file.size = get_max_view_size(views);
  file.is_size_of_earlier_save = false;
  file.absence_time = std::ranges::min(views, {}, &wire::FileStatus::absence_time).absence_time();
  file.fingerprints.clear();
  for (const wire::FileStatus& view : views) {
    if (view.size() == file.size && std::ranges::count(file.fingerprints, view.fingerprint()) == 0) {
      file.fingerprints.push_back(view.fingerprint());
      file.path_hash = view.path_hash();
    }
  }
}

void record_restored_file(wire::AppendFileRecordT& file, const FileViews& views) {
  absl::btree_set<uint64_t> versions;
  for (const wire::FileStatus& view : views) {
    if (view.exists()) {
      versions.insert(view.version());
    }
  }
  if (file.restored_versions.empty()) {
    file.restored_versions.assign(versions.begin(), versions.end());
  }
  file.is_unchanged = !versions.empty() && std::ranges::includes(file.restored_versions, versions);
  // If the file is absent and its path is on another mount than at the cut, a later mount may still bring it.
  file.must_truncate = !is_file_at_cut(file, views) || (versions.empty() && !has_recorded_fingerprint(file, views));
}

bool has_file_changed(const wire::AppendFileRecordT& file, const FileViews& views) {
  // A shorter file may be that of an unfinished rebuild.
  return !file.restored_versions.empty() && get_max_view_size(views) >= file.size &&
         std::ranges::all_of(views, [&](const wire::FileStatus& view) {
           return view.exists() && std::ranges::count(file.restored_versions, view.version()) == 0;
         });
}

bool is_file_at_cut(const wire::AppendFileRecordT& file, const FileViews& views) {
  return std::ranges::all_of(views, &wire::FileStatus::is_known) && get_max_view_size(views) == file.size &&
         (file.size == 0 || file.fingerprints.empty() || has_recorded_fingerprint(file, views));
}

void plan_truncations(wire::JobRecordT& record, bool is_rollback) {
  record.is_restored = record.must_roll_back_files = true;
  record.untruncated_files.clear();
  for (size_t index = 0; index < record.append_files.size(); ++index) {
    wire::AppendFileRecordT& file = *record.append_files[index];
    if (!file.is_size_current) {
      skip_truncation(record, index);
      continue;
    }
    if (file.may_repeat_records) {
      add_untruncated_files(record, {record.request->append_files[index]});
    }
    // If a truncation was pending at the cut and the file had changed, its end holds records of the cut.
    if (!file.must_truncate || file.is_unchanged) {
      file.restored_versions.clear();
    }
    if (!is_rollback) {
      file.restored_versions = {kUnknownFileVersion};  // Until `apply_restored_files`.
    }
    file.is_size_of_earlier_save |= record.saves && record.saves->stop_outcome != wire::SaveOutcome::kNone;
    file.must_truncate = true;
    file.is_unchanged = false;
  }
}

void apply_restored_files(wire::JobRecordT& record, const wire::StoreRestoredFilesRequestT& restored) {
  for (size_t index = 0; index < std::min(record.append_files.size(), restored.files.size()); ++index) {
    wire::AppendFileRecordT& file = *record.append_files[index];
    const wire::AppendFileRecordT& observed = *restored.files[index];
    if (file.must_truncate && file.restored_versions == std::vector{kUnknownFileVersion} && observed.is_size_current &&
        (!observed.must_truncate || !observed.restored_versions.empty())) {
      file = observed;
    }
  }
}

void skip_truncation(wire::JobRecordT& record, size_t file_index) {
  record.append_files[file_index]->must_truncate = record.append_files[file_index]->is_size_current = false;
  add_untruncated_files(record, {record.request->append_files[file_index]});
}

void add_untruncated_files(wire::JobRecordT& record, const std::vector<std::string>& paths) {
  add_named_files(record.untruncated_files, paths);
}

void add_named_files(std::vector<std::string>& named_paths, const std::vector<std::string>& paths) {
  absl::btree_set<std::string> all_paths(paths.begin(), paths.end());
  all_paths.insert(named_paths.begin(), named_paths.end());
  named_paths.assign(all_paths.begin(), all_paths.end());
  named_paths.resize(std::min(all_paths.size(), kMaxNamedFileCount));
}

std::vector<std::string> list_inexact_files(const wire::JobRecordT& record) {
  std::vector<std::string> paths = record.untruncated_files;
  add_named_files(paths, record.damaged_files);
  if ((record.is_restored && record.has_unlogged_files) || (record.lacks_source_logs && record.has_logged_files)) {
    add_named_files(paths, {record.request->working_directory + "/"});
  }
  return paths;
}

void convert_file_sizes(wire::JobRecordT& record) {
  const auto is_former_host = [&](const auto& entry) {
    return std::ranges::count(record.tasks, entry->node, &wire::TaskRecord::node) == 0;
  };
  if (!std::ranges::all_of(record.file_sizes, is_former_host)) {
    std::erase_if(record.file_sizes, is_former_host);
  }
  for (size_t index = record.append_files.size(); index < record.request->append_files.size(); ++index) {
    wire::AppendFileRecordT& file = *record.append_files.emplace_back(std::make_unique<wire::AppendFileRecordT>());
    for (const auto& entry : record.file_sizes) {
      file.size = std::max(file.size, index < entry->sizes.size() ? entry->sizes[index] : 0);
    }
    // In this form a paused job has the sizes of its pause, and 0 also stands for a file that was not reachable.
    file.is_size_current = record.file_size_state == wire::FileSizeState::kCurrent &&
                           record.state == wire::JobState::kRunning && (file.size > 0 || record.step_index == 0);
  }
  record.file_sizes.clear();
}

void raise_converted_sizes(wire::JobRecordT& record, const wire::StoreStopSizesRequestT& other) {
  const auto normalize_path = [](const std::string& path) { return std::filesystem::path(path).lexically_normal(); };
  for (size_t index = 0; index < record.append_files.size(); ++index) {
    wire::AppendFileRecordT& file = *record.append_files[index];
    for (size_t other_index = 0; other_index < std::min(other.paths.size(), other.sizes.size()); ++other_index) {
      if (file.must_truncate && file.fingerprints.empty() &&
          normalize_path(record.request->append_files[index]) == normalize_path(other.paths[other_index])) {
        file.size = std::max(file.size, other.sizes[other_index]);
      }
    }
  }
}

}  // namespace floe
