#include "linux/files/file_history.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <ranges>

#include "linux/files/shared_mounts.h"

namespace floe {
namespace {

/// Bounds the time of a DigestSearch to about 50 ms.
constexpr uint64_t kMaxSearchStepCount = 1 << 22;

/// Looks for a choice of calls that did not finish whose missing parts add up to a digest. Fewer calls are tried first.
class DigestSearch {
 public:
  using Call = std::vector<ContentDigest>;

  DigestSearch(std::vector<const Call*> calls, bool compares_offsets)
      : calls_(std::move(calls)), compares_offsets_(compares_offsets) {}

  bool find_calls(ContentDigest missing) {
    for (size_t call_count = 0; call_count <= calls_.size(); ++call_count) {
      if (choose_calls(missing, 0, call_count)) {
        return true;
      }
    }
    return false;
  }

 private:
  bool choose_calls(ContentDigest missing, size_t first_index, size_t call_count) {
    if (call_count == 0) {
      return missing.value_sum == 0 && (missing.weighted_sum == 0 || !compares_offsets_);
    }
    for (size_t index = first_index; index + call_count <= calls_.size(); ++index) {
      for (const ContentDigest part : *calls_[index]) {
        if (++step_count_ > kMaxSearchStepCount) {
          return false;
        }
        if (choose_calls(missing - part, index + 1, call_count - 1)) {
          return true;
        }
      }
    }
    return false;
  }

  const std::vector<const Call*> calls_;
  const bool compares_offsets_;
  uint64_t step_count_ = 0;
};

}  // namespace

FileHistory::FileHistory(std::vector<HistoryEntry> entries) : entries_(std::move(entries)) {
  std::ranges::sort(entries_, {}, &HistoryEntry::get_order);
}

std::span<const HistoryEntry> FileHistory::list_version_entries(FileVersion version) const {
  return std::ranges::equal_range(entries_, version, {}, &HistoryEntry::version);
}

// A file that has only grown needs no agreement of the machines' clocks.
FileOrigin FileHistory::find_origin(FileVersion version) const {
  const std::span<const HistoryEntry> entries = list_version_entries(version);
  const auto has_only_grown = [](const HistoryEntry& entry) {
    return entry.file.blocks.empty() && entry.file.unsaved_offset == UINT64_MAX && !entry.file.is_removed &&
           !entry.file.reference;
  };
  const auto get_extent = [](const HistoryEntry& entry) {
    return std::pair(entry.file.origin.size, entry.file.origin.mode != 0);
  };
  return (std::ranges::all_of(entries, has_only_grown) ? std::ranges::min_element(entries, {}, get_extent)
                                                       : entries.begin())
      ->file.origin;
}

bool FileHistory::has_flag(uint64_t flag) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) { return (entry.file.summary.flags & flag) != 0; });
}

bool FileHistory::has_removal() const {
  return std::ranges::any_of(entries_, [](const HistoryEntry& entry) { return entry.file.is_removed; });
}

uint64_t FileHistory::get_original_identity() const {
  const std::vector<uint64_t>& identities = entries_.front().file.identities;
  return identities.empty() ? 0 : identities.front();
}

const HistoryEntry* FileHistory::find_reference() const {
  const HistoryEntry* first = nullptr;
  for (const HistoryEntry& entry : entries_) {
    if (entry.file.reference && (first == nullptr || (entry.version == first->version &&
                                                      entry.file.reference->time < first->file.reference->time))) {
      first = &entry;
    }
  }
  return first;
}

ContentDigest FileHistory::sum_digests() const {
  ContentDigest sum;
  for (const HistoryEntry& entry : entries_) {
    sum += entry.file.summary.digest;
  }
  return sum;
}

bool FileHistory::has_concurrent_writers(const HistoryEntry& entry) const {
  return (entry.file.summary.flags & kHasSeveralThreads) != 0 || list_version_entries(entry.version).size() > 1;
}

bool FileHistory::explains_digest(ContentDigest difference) const {
  std::vector<const DigestSearch::Call*> calls;
  bool are_offsets_known = true;
  for (const HistoryEntry& entry : entries_ | std::views::reverse) {
    for (const DigestSearch::Call& call : entry.file.unfinished_changes) {
      calls.push_back(&call);
    }
    are_offsets_known &= (entry.file.summary.flags & kHasAppended) == 0 || !has_concurrent_writers(entry);
  }
  return DigestSearch(std::move(calls), are_offsets_known).find_calls(sum_digests() - difference);
}

bool FileHistory::is_digest_uncertain() const {
  return has_flag(kHasUnobservedWrites | kIsBeingRestored) ||
         std::ranges::any_of(entries_, [this](const HistoryEntry& entry) {
           return !entry.is_complete ||
                  ((entry.file.summary.flags & kHasOverwritten) != 0 && has_concurrent_writers(entry));
         });
}

bool FileHistory::has_only_appends() const {
  return !has_flag(kHasOverwritten | kHasMoved | kHasLinked | kHasUnobservedWrites) && !has_removal();
}

bool FileHistory::explains_appended_bytes(uint64_t original_size, uint64_t present_size) const {
  std::vector<uint64_t> possible_sizes{original_size};
  for (auto next = entries_.begin(); next != entries_.end();) {
    const std::span<const HistoryEntry> entries = list_version_entries(next->version);
    uint64_t size = find_origin(next->version).size;
    next += std::ssize(entries);
    if (std::ranges::count(possible_sizes, size) == 0) {
      return false;
    }
    for (const HistoryEntry& entry : entries) {
      size += entry.file.summary.growth;
    }
    possible_sizes = {original_size, size};
    for (const HistoryEntry& entry : entries) {  // Its process may have been killed before its last write.
      possible_sizes.push_back(size - (entry.file.summary.next_size - entry.file.summary.previous_size));
    }
  }
  return std::ranges::count(possible_sizes, present_size) > 0;
}

// Whether the job's own writes in `version` can explain that the file has `size` after them.
bool FileHistory::is_size_explained(FileVersion version, uint64_t size) const {
  const uint64_t original_size = find_origin(version).size;
  uint64_t growth = 0;
  bool is_removed = false;
  for (const HistoryEntry& entry : list_version_entries(version)) {
    // A crash may have lost some of the count.
    growth = !entry.is_complete ? INT64_MAX : std::min<uint64_t>(growth + entry.file.summary.growth, INT64_MAX);
    is_removed |= entry.file.is_removed;
  }
  return size == original_size || size <= (is_removed ? 0 : original_size) + growth;
}

bool FileHistory::has_foreign_bytes(uint64_t present_size) const {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const FileVersion version = entry->version;
    entry = std::ranges::upper_bound(entries_, version, {}, &HistoryEntry::version);
    if (!is_size_explained(version, entry == entries_.end() ? present_size : find_origin(entry->version).size)) {
      return true;
    }
  }
  return false;
}

// A FUSE server's inode numbers need not last, and a file that only unobserved writes have filled has no known one. A
// crash may have lost the record of the last one.
bool FileHistory::is_foreign_entry(const DirectoryEntry& entry) const {
  const auto has_identity = [identity = entry.get_identity()](const HistoryEntry& logged) {
    return std::ranges::count(logged.file.identities, identity) > 0;
  };
  struct statfs file_system {};
  return std::ranges::none_of(entries_, has_identity) && std::ranges::all_of(entries_, &HistoryEntry::is_complete) &&
         !(entry.file && has_flag(kHasUnobservedWrites)) &&
         (::fstatfs(entry.file.get(), &file_system) != 0 || file_system.f_type != FUSE_SUPER_MAGIC);
}

bool FileHistory::was_changed_later(const struct stat& status) const {
  // It covers the writeback of an NFS client, and a difference between the clocks.
  constexpr int64_t kMaxModificationDelayNanoseconds = 60 * std::nano::den;
  const std::span<const HistoryEntry> entries = list_version_entries(entries_.back().version);
  const auto explains_size = [size = static_cast<uint64_t>(status.st_size)](const HistoryEntry& entry) {
    return size == entry.file.summary.previous_size || size >= entry.file.summary.next_size;
  };
  const auto explains_time = [time = status.st_mtim.tv_sec * std::nano::den](const HistoryEntry& entry) {
    return time - kMaxModificationDelayNanoseconds <= entry.file.summary.time;
  };
  // A crash may have lost the end of the file or the latest entry.
  return std::ranges::all_of(entries, &HistoryEntry::is_complete) && !has_flag(kIsBeingRestored) &&
         (std::ranges::none_of(entries, explains_size) || std::ranges::none_of(entries, explains_time));
}

Result<FileHistories> read_file_histories(IndexedLogs& logs, const FileRollback& rollback) {
  std::map<std::string, std::vector<HistoryEntry>> entries_by_path;
  for (const PinnedDirectory& directory : logs.directories) {
    const auto paths = list_undo_logs(directory);
    FLOE_RETURN_IF_ERROR(paths);
    for (const auto& [version, log_path] :
         std::ranges::subrange(paths->lower_bound(rollback.target_version), paths->end())) {
      const std::string name = log_path.filename();
      Result<UndoLog> log = read_undo_log(directory, name, rollback.omits_shared_files);
      if (!log || log->is_damaged || (!log->has_start && logs.log_names.contains(name))) {
        logs.missing_log_reason =
            log ? fmt::format("the undo log {} is damaged", (directory.get_path() / name).native())
                : log.error().message;
        if (!rollback.accepts_missing_logs) {
          return Error{ErrorCode::kDataLoss, logs.missing_log_reason};
        }
        if (!log) {
          continue;
        }
      }
      for (auto& [path, file] : log->files) {
        if (!file.is_machine_local || log->is_of_this_machine || is_on_file_server(path)) {
          entries_by_path[path].push_back({version, log_path, log->is_complete, std::move(file)});
        }
      }
    }
  }
  FileHistories histories;
  for (auto& [path, entries] : entries_by_path) {
    histories.emplace(path, FileHistory(std::move(entries)));
  }
  return histories;
}

}  // namespace floe
