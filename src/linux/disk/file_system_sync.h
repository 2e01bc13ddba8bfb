// The blocking system calls behind TaskFileSyncer.
#pragma once

#include <sys/types.h>

#include <future>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace floe {

/// What to sync on one file system.
struct SyncPlan {
  std::string mount_point;  ///< Ends in a slash.
  bool is_remote = false;
  /// A task has, or had, its working directory or an open file here.
  bool is_used = false;
  /// Paths on the file system. Any one that can be opened serves for syncfs.
  std::set<std::string> directories;
  /// If not negative, a descriptor that serves instead. syncfs reports each writeback error since it was opened,
  /// whereas a new descriptor misses one that another process has been told of.
  int descriptor = -1;
  /// The files that are open for writing, each with its link in /proc, which survives a rename.
  std::map<std::string, std::string> link_by_path;
};

/// By a key that identifies the file system.
using SyncPlans = std::map<std::string, SyncPlan>;

/// Returns a plan for every writable file system that is not in memory, since a closed file may be on any of them.
/// Reads only /proc, for `process_ids` and their descendants, so a hung file server cannot block it. Those of
/// `written_paths` that are on a file server are synced like open files, since FUSE does not pass syncfs on.
Result<SyncPlans> plan_syncs(const std::vector<pid_t>& process_ids, std::set<std::string> used_directories,
                             const std::vector<std::string>& written_paths = {});

/// Returns `process_ids` and their descendants.
std::vector<pid_t> list_process_trees(std::vector<pid_t> process_ids);

/// Returns the files that `process_ids` and their descendants have open for writing, as in SyncPlan::link_by_path.
std::map<std::string, std::string> list_writable_files(const std::vector<pid_t>& process_ids);

/// Returns the files that no sync can make durable because their file system is in memory: those of `declared_files`,
/// those of `closed_files` that exist and are not empty, and those that `process_ids` and their descendants have open
/// for writing outside /dev, /proc, /run and /sys.
Result<std::set<std::string>> list_volatile_files(const std::vector<pid_t>& process_ids,
                                                  std::set<std::string> declared_files,
                                                  const std::set<std::string>& closed_files);

/// Runs `plan` on a thread that nothing joins, since it may never end. The result is the paths whose sync failed.
std::future<std::map<std::string, Error>> start_sync(SyncPlan plan);

/// Returns the bytes of this machine's page cache that are dirty or being written.
uint64_t read_unwritten_byte_count();

}  // namespace floe
