#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"
#include "env/disk.h"
#include "linux/disk/backing_store.h"
#include "linux/disk/disk_quota.h"

namespace floe {

/// The blocking system calls behind DirectDisk; env/disk.h defines the operations. Thread-safe, provided that
/// `remove_file` and `replace_file` overlap no other call for their file, and that its `sync` calls do not overlap.
/// Names that start with a dot are reserved for temporary files.
class DiskDirectory {
 public:
  static constexpr size_t kMaxCachedFileCount = 64;

  /// Creates `path` if it is absent, and locks it until destruction. Fails if a file denies this account access.
  static Result<std::unique_ptr<DiskDirectory>> open(const std::filesystem::path& path);
  DiskDirectory(std::filesystem::path path, FileDescriptor descriptor, const BackingStore& store)
      : path_(std::move(path)),
        canonical_path_(std::filesystem::weakly_canonical(path_)),
        descriptor_(std::move(descriptor)),
        durability_problem_(describe_nonlocal_store(path_, store)),
        store_(store) {}

  std::string get_path(const std::string& name) const { return path_ / name; }
  Result<std::vector<FileInfo>> list_files() const;
  Result<> write(const std::string& name, uint64_t offset, const std::vector<Buffer>& parts);
  Result<> sync(const std::string& name);
  Result<Buffer> read(const std::string& name, uint64_t offset, size_t size);
  Result<> punch_hole(const std::string& name, uint64_t offset, uint64_t size);
  Result<> remove_file(const std::string& name);
  Result<> replace_file(const std::string& name, const Buffer& contents);
  Result<Buffer> read_file(const std::string& name) const;
  /// See Disk::check_writable. It opens the file `name`, if that exists, and does not change it.
  Result<> check_writable(const std::string& name) const;
  /// Whether a quota is over half used, and does not count the deletions until `commit_deletions`.
  bool needs_commit() const;
  void commit_deletions();
  /// Reads the quota that the next two functions use. A change of a file does that too, if there is a quota.
  void refresh_quota();
  uint64_t get_free_bytes() const;
  uint64_t get_power_on_reserve_bytes(uint32_t node_count) const;
  uint64_t get_file_system_id() const { return file_system_id_; }
  const std::vector<uint64_t>& get_device_ids() const { return device_ids_; }
  bool has_hidden_pool() const { return store_.hidden_pool_bytes.has_value(); }
  /// For a local disk it is `describe_displaced_files`.
  std::string describe_durability_problem();
  /// Notices that another process has deleted or moved an open file of a local disk, or moved or hidden the directory.
  /// Its descriptors keep working then, but the next process would not find the files.
  std::string describe_displaced_files();

 private:
  struct OpenFile {
    std::string name;
    FileDescriptor descriptor;
    /// `directory_error_count_` before the file was opened.
    uint64_t directory_error_count = 0;
    bool is_direct = false;
    bool is_directory_entry_synced = false;
  };

  Result<> check_permissions() const;
  DiskQuota get_quota() const;
  void refresh_existing_quota();
  uint64_t compute_file_system_id() const;
  std::vector<uint64_t> compute_device_ids() const;
  Result<FileDescriptor> open_file(const std::string& name, int flags) const;
  Result<std::shared_ptr<OpenFile>> get_cached_file(const std::string& name, int creation_flags = 0);
  void close_file(const std::string& name);
  void clear_sync_error(const std::string& name);
  /// Makes durable the changes of entries that began when `directory_error_count_` was `initial_error_count`.
  Result<> sync_directory(uint64_t initial_error_count);

  const std::filesystem::path path_;
  const std::filesystem::path canonical_path_;  ///< A symbolic link in `path_` may be on a file server.
  const FileDescriptor descriptor_;
  const uint64_t file_system_id_ = compute_file_system_id();

  const std::string durability_problem_;
  const BackingStore store_;
  const std::vector<uint64_t> device_ids_ = compute_device_ids();

  std::mutex mutex_;  // Guards the next three members.
  /// They stay open, since no name leads to them, until they are back or this process removes them.
  std::map<std::string, std::shared_ptr<OpenFile>> displaced_files_;
  /// Most recently used first.
  std::list<std::shared_ptr<OpenFile>> cached_files_;
  /// Linux reports a writeback error once, and a second sync would succeed without the data.
  std::map<std::string, Error> sync_errors_;

  mutable std::mutex quota_mutex_;
  DiskQuota quota_;
  std::atomic<bool> has_uncommitted_deletions_ = false;

  std::mutex directory_sync_mutex_;
  std::atomic<uint64_t> directory_error_count_ = 0;
};

/// Returns the total size of `parts`.
size_t count_bytes(const std::vector<Buffer>& parts);

}  // namespace floe
