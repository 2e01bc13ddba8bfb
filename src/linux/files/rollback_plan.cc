#include "linux/files/rollback_plan.h"

#include <algorithm>
#include <list>
#include <ranges>

namespace floe {
namespace {

namespace fs = std::filesystem;

/// Whether one of `paths` is a directory above `path`.
bool has_ancestor(const std::set<std::string>& paths, fs::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (paths.contains(path)) {
      return true;
    }
  }
  return false;
}

/// Programs use empty files as markers that outlive a rollback, so one is rolled back only with its directory.
bool is_marker(const std::string& path, const FileHistory& history, const std::set<std::string>& replaced_paths) {
  const FileOrigin origin = history.get_origin();
  return !history.has_flag(kHasChangedContents) && origin.size == 0 && (origin.mode == 0 || S_ISREG(origin.mode)) &&
         !has_ancestor(replaced_paths, path);
}

/// Returns the names of each file that the job has linked and also changed. No name's history has all of its changes.
std::set<std::string> find_aliased_paths(const FileHistories& histories) {
  struct Names {
    std::vector<std::string> paths;
    bool is_linked = false;
    bool is_changed = false;
  };
  std::map<uint64_t, Names> names_by_identity;
  for (const auto& [path, history] : histories) {
    for (const HistoryEntry& entry : history.get_entries()) {
      for (const uint64_t identity : entry.file.identities) {
        Names& names = names_by_identity[identity];
        names.paths.push_back(path);
        names.is_linked |= (entry.file.summary.flags & kHasLinked) != 0;
        names.is_changed |= (entry.file.summary.flags & kHasChangedOtherNames) != 0;
      }
    }
  }
  std::set<std::string> paths;
  for (const auto& [identity, names] : names_by_identity) {
    if (names.is_linked && names.is_changed && identity != compute_entry_identity(0)) {
      paths.insert(names.paths.begin(), names.paths.end());
    }
  }
  return paths;
}

class RollbackPlan {
 public:
  /// The arguments outlive this object.
  RollbackPlan(const FileHistories& histories, RollbackContext& context)
      : context_(context), named_paths_(find_aliased_paths(histories)) {
    for (const auto& [path, history] : histories) {
      restorers_.emplace_back(path, history, context);
    }
  }

  Result<RestoredPaths> restore_paths(bool is_listing_only) {
    select_restorable_paths(is_listing_only);
    keep_renamed_files();
    preserve_removed_files();
    FLOE_RETURN_IF_ERROR(preserve_foreign_files());
    if (Result<> result = restore_selected_paths(); !result) {
      return_retained_files();
      return result.error();
    }
    FLOE_RETURN_IF_ERROR(preserve_retained_files());
    RestoredPaths paths{.named_paths = named_paths_};
    for (const FileRestorer& restorer : restorers_) {
      if (restorer.is_restored()) {
        usable_paths_.insert(restorer.get_path());
      }
    }
    if (!is_listing_only) {
      std::ranges::set_difference(named_paths_, usable_paths_,
                                  std::inserter(paths.inexact_paths, paths.inexact_paths.end()));
    }
    paths.named_paths.merge(foreign_paths_);
    return paths;
  }

 private:
  using Restorers = std::list<FileRestorer>;

  void keep_path(Restorers::iterator restorer) {
    named_paths_.insert(restorer->get_path());
    kept_restorers_.splice(kept_restorers_.end(), restorers_, restorer);
  }

  void select_restorable_paths(bool is_listing_only) {
    std::set<std::string> replaced_paths;
    // The paths that are no directory now.
    std::set<std::string> present_files;
    for (auto next = restorers_.begin(); next != restorers_.end();) {  // A directory precedes its files.
      const auto restorer = next++;
      const std::string& path = restorer->get_path();
      const FileHistory& history = restorer->get_history();
      const bool is_absent = has_ancestor(present_files, path);
      if (is_marker(path, history, replaced_paths)) {
        restorers_.erase(restorer);
      } else if (is_listing_only || history.has_flag(kHasUnloggedFiles) || named_paths_.contains(path) ||
                 has_ancestor(named_paths_, path) || (is_absent && !restorer->check_restorable(true))) {
        named_paths_.insert(path);
        is_removed_file_lost_ |= restorer->was_removed();
        restorers_.erase(restorer);
      } else if (!is_absent && !restorer->check_restorable(false)) {
        if (history.has_only_appends()) {
          usable_paths_.insert(path);
        }
        keep_path(restorer);
      } else {
        const mode_t original_mode = restorer->get_origin().mode;
        if (original_mode == 0 || history.has_removal()) {
          replaced_paths.insert(path);
        }
        if (restorer->get_present_mode() != 0 && !S_ISDIR(restorer->get_present_mode())) {
          present_files.insert(path);
        }
        if (original_mode != 0 && !S_ISDIR(original_mode)) {
          original_files_.insert(path);
        }
        if (original_mode == 0 && is_absent) {
          restorers_.erase(restorer);
        }
      }
    }
  }

  /// A file that has left a path that is not restored stays where it is, so that path is not restored either.
  void keep_renamed_files() {
    std::multimap<uint64_t, Restorers::iterator> restorers_by_identity;
    for (auto restorer = restorers_.begin(); restorer != restorers_.end(); ++restorer) {
      const uint64_t identity = restorer->get_present_identity();
      if (identity != 0 && !restorer->get_history().is_original_file(identity)) {
        restorers_by_identity.emplace(identity, restorer);
      }
    }
    for (const FileRestorer& kept : kept_restorers_) {  // It grows.
      if (!kept.get_history().has_flag(kHasMoved)) {
        continue;
      }
      for (const HistoryEntry& entry : kept.get_history().get_entries()) {
        for (const uint64_t identity : entry.file.identities) {
          while (const auto node = restorers_by_identity.extract(identity)) {
            keep_path(node.mapped());
          }
        }
      }
    }
  }

  /// If the bytes of a removed file are lost, any file that was created or overwritten may hold their only copy.
  void preserve_removed_files() {
    std::set<uint64_t> kept_identities;
    for (const FileRestorer& kept : kept_restorers_) {
      kept_identities.insert(kept.get_present_identity());
    }
    for (const FileRestorer& kept : kept_restorers_) {
      is_removed_file_lost_ |= kept.was_removed() && !kept.preserve_original(kept_identities);
    }
    for (auto next = restorers_.begin(); is_removed_file_lost_ && next != restorers_.end();) {
      if (const auto restorer = next++; restorer->was_created_or_overwritten()) {
        keep_path(restorer);
      }
    }
  }

  /// The job may have renamed or deleted a file with another program's bytes. Those return to no path of the cut.
  Result<> preserve_foreign_files() {
    std::set<uint64_t> moved_identities;
    for (const Restorers* const restorers : {&restorers_, &kept_restorers_}) {
      for (const FileRestorer& restorer : *restorers) {
        for (const HistoryEntry& entry : restorer.has_unexplained_digest() ? restorer.get_history().get_entries()
                                                                           : std::span<const HistoryEntry>()) {
          if ((entry.file.summary.flags & kHasMoved) != 0) {
            moved_identities.insert(entry.file.identities.begin(), entry.file.identities.end());
          }
          for (const uint64_t identity : entry.file.shared_identities) {
            FLOE_RETURN_IF_ERROR(preserve_shared_file(restorer.get_path(), identity));
          }
        }
      }
    }
    for (FileRestorer& restorer : restorers_) {
      const uint64_t identity = restorer.get_present_identity();
      if (moved_identities.contains(identity) && !restorer.get_history().is_original_file(identity)) {
        restorer.mark_in_doubt();
      }
    }
    return Ok{};
  }

  Result<> preserve_shared_file(const std::string& path, uint64_t identity) {
    foreign_paths_.insert(path);
    if (const auto file = context_.referenced_files.find(identity);
        file != context_.referenced_files.end() && file->second.retained) {
      FLOE_RETURN_IF_ERROR(preserve_bytes(path, {.source_path = file->second.path}));
    }
    return Ok{};
  }

  Result<> restore_selected_paths() {
    for (auto restorer = restorers_.begin(); restorer != restorers_.end();) {
      FLOE_RETURN_IF_ERROR(name_conflict(restorer->retain_referenced_file(), *restorer));
      restorer = named_paths_.contains(restorer->get_path()) ? restorers_.erase(restorer) : std::next(restorer);
    }
    return restore_entries();
  }

  /// Call it after a failure.
  void return_retained_files() {
    for (const ReferencedFile& file : std::views::values(context_.referenced_files)) {
      if (file.former_path.empty() || !file.retained || !context_.fence()) {
        continue;
      }
      if (open_logged_entry(file.former_path).status.st_mode == 0 && errno == ENOENT) {
        std::ignore = release_retained_file(*file.retained, file.former_path);
      } else {
        std::ignore = context_.keep_bytes(file.former_path, {.may_link = true, .source_path = file.path});
      }
    }
  }

  /// The files that this rollback has taken from their paths, and has put at no other, expire with its log.
  Result<> preserve_retained_files() {
    for (const ReferencedFile& file : std::views::values(context_.referenced_files)) {
      if (!file.former_path.empty() && file.retained) {
        FLOE_RETURN_IF_ERROR(context_.keep_bytes(file.former_path, {.may_link = true, .source_path = file.path}));
        allow_retained_file_expiry(*file.retained);
      }
    }
    return Ok{};
  }

  /// Names the path if `result` is kConflict. Returns any other error.
  Result<> name_conflict(const Result<>& result, const FileRestorer& restorer) {
    if (result.has_error(ErrorCode::kConflict)) {
      named_paths_.insert(restorer.get_path());
      return Ok{};
    }
    return result;
  }

  Result<> restore_entry(FileRestorer& restorer) {
    const bool must_keep = has_ancestor(named_paths_, restorer.get_path());
    return name_conflict(must_keep ? make_error(ErrorCode::kConflict, "") : restorer.restore_entry(), restorer);
  }

  // A directory is emptied before a file returns to its place. Other deletions come last, so that no failure leaves a
  // renamed file under neither of its names.
  Result<> restore_entries() {
    const auto is_below_file = [&](const FileRestorer& restorer) {
      return has_ancestor(original_files_, restorer.get_path());
    };
    for (FileRestorer& restorer : restorers_ | std::views::reverse) {
      if (is_below_file(restorer)) {
        FLOE_RETURN_IF_ERROR(restore_entry(restorer));
      }
    }
    for (FileRestorer& restorer : restorers_) {
      if (restorer.get_origin().mode != 0 && !is_below_file(restorer)) {
        FLOE_RETURN_IF_ERROR(restore_entry(restorer));
      }
    }
    for (FileRestorer& restorer : restorers_ | std::views::reverse) {
      if (!is_below_file(restorer)) {
        FLOE_RETURN_IF_ERROR(name_conflict(restorer.detach_from_mappings(), restorer));
        FLOE_RETURN_IF_ERROR(restorer.get_origin().mode == 0 ? restore_entry(restorer)
                                                             : name_conflict(restorer.restore_attributes(), restorer));
      }
    }
    return Ok{};
  }

  RollbackContext& context_;
  /// By path.
  Restorers restorers_;
  /// Of the paths that have been examined and are left as they are.
  Restorers kept_restorers_;
  std::set<std::string> named_paths_;
  /// Those of them with which the job can run on: they are restored, or are logs that another program appends to.
  std::set<std::string> usable_paths_;
  /// Also named: a file with another program's bytes has been deleted there.
  std::set<std::string> foreign_paths_;
  /// The paths that were no directory at the cut.
  std::set<std::string> original_files_;
  bool is_removed_file_lost_ = false;
};

}  // namespace

Result<RestoredPaths> restore_logged_paths(const FileHistories& histories, RollbackContext& context,
                                           bool is_listing_only) {
  return RollbackPlan(histories, context).restore_paths(is_listing_only);
}

}  // namespace floe
