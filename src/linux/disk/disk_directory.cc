#include "linux/disk/disk_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <fstream>

#include "base/pages.h"
#include "base/system_error.h"

namespace floe {
namespace {

/// A new etcd member preallocates two log segments of 64 MB, if the kernel refuses its seccomp filter.
constexpr uint64_t kEtcdStartSize = 128 << 20;
/// What a member with sparse log segments needs of a quota.
constexpr uint64_t kEtcdQuotaSize = 16 << 20;
constexpr uint32_t kMaxEtcdMemberCount = 5;
/// For the files of an etcd member, a seal and the segments of a flush.
constexpr uint64_t kMinFreeInodeCount = 64;

/// As `make_system_error`, but a lack of descriptors or of memory is kUnavailable: it says nothing about the disk.
template <typename... Arguments>
Error make_disk_error(fmt::format_string<Arguments...> operation, Arguments&&... arguments) {
  const bool is_shortage = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  Error error = make_system_error(operation, std::forward<Arguments>(arguments)...);
  error.code = is_shortage ? ErrorCode::kUnavailable : error.code;
  return error;
}

/// Sets O_DIRECT, unless it needs more alignment than a page has, as on a device with larger sectors.
bool enable_direct_io(const FileDescriptor& file) {
  struct statx status {};
  ::statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  // Unlike open, fcntl leaves a usable descriptor where O_DIRECT is unsupported, as on tmpfs before Linux 6.6.
  return std::max(status.stx_dio_mem_align, status.stx_dio_offset_align) <= kPageSize &&
         ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
}

Buffer gather_aligned(const std::vector<Buffer>& parts) {
  Buffer buffer = Buffer::allocate_aligned(count_bytes(parts));
  std::byte* destination = buffer.data();
  for (const Buffer& part : parts) {
    destination = std::copy_n(part.data(), part.size(), destination);
  }
  return buffer;
}

/// Returns the bytes of `parts` as whole aligned pages, which O_DIRECT needs. It copies only the parts that are not.
std::vector<Buffer> align_parts(const std::vector<Buffer>& parts) {
  std::vector<Buffer> aligned_parts;
  std::vector<Buffer> unaligned_parts;
  size_t offset = 0;
  for (const Buffer& part : parts) {
    if ((offset | part.size() | reinterpret_cast<uintptr_t>(part.data())) % kPageSize != 0) {
      unaligned_parts.push_back(part);
    } else {
      if (!unaligned_parts.empty()) {
        aligned_parts.push_back(gather_aligned(std::exchange(unaligned_parts, {})));
      }
      aligned_parts.push_back(part);
    }
    offset += part.size();
  }
  if (!unaligned_parts.empty()) {
    aligned_parts.push_back(gather_aligned(unaligned_parts));
  }
  return aligned_parts;
}

Result<> write_fully(const FileDescriptor& file, const std::string& path, uint64_t offset,
                     const std::vector<Buffer>& parts) {
  std::vector<iovec> vectors;
  vectors.reserve(parts.size());
  for (const Buffer& part : parts) {
    vectors.push_back({part.data(), part.size()});
  }
  for (std::span<iovec> unwritten = vectors; !unwritten.empty();) {
    const ssize_t count =
        ::pwritev(file.get(), unwritten.data(), static_cast<int>(std::min<size_t>(unwritten.size(), IOV_MAX)),
                  static_cast<off_t>(offset));
    if (count < 0) {
      return make_disk_error("writing {} bytes at offset {} of {}", count_bytes(parts), offset, path);
    }
    auto size = static_cast<size_t>(count);
    offset += size;
    for (; !unwritten.empty() && size >= unwritten.front().iov_len; unwritten = unwritten.subspan(1)) {
      size -= unwritten.front().iov_len;
    }
    if (size > 0) {
      unwritten.front() = {static_cast<std::byte*>(unwritten.front().iov_base) + size,
                           unwritten.front().iov_len - size};
    }
  }
  return Ok{};
}

/// Reads up to `size` bytes, and never past the end of the file.
Result<Buffer> read_fully(const FileDescriptor& file, const std::string& path, uint64_t offset, uint64_t size) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) {
    return make_disk_error("reading the size of {}", path);
  }
  const auto file_size = static_cast<uint64_t>(status.st_size);
  size = std::min(size, file_size - std::min(offset, file_size));
  const Buffer buffer = Buffer::allocate_aligned(count_pages(size) * kPageSize);
  size_t total = 0;
  while (total < size) {
    const ssize_t count =
        ::pread(file.get(), buffer.data() + total, buffer.size() - total, static_cast<off_t>(offset + total));
    if (count < 0) {
      return make_disk_error("reading {} bytes at offset {} of {}", size, offset, path);
    }
    if (count == 0) {
      break;
    }
    total += count;
  }
  return buffer.slice(0, total);
}

/// Creates `path` and its missing ancestors, and syncs the parent of each.
Result<> create_directories_durably(const std::filesystem::path& path) {
  if (path.empty() || ::access(path.c_str(), F_OK) == 0 || errno != ENOENT) {
    return Ok{};
  }
  FLOE_RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_disk_error("creating the directory {}", path.native());
  }
  const FileDescriptor parent(::open((path / "..").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!parent || ::fsync(parent.get()) != 0) {
    return make_disk_error("syncing the parent of {}", path.native());
  }
  return Ok{};
}

std::string read_kernel_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

}  // namespace

size_t count_bytes(const std::vector<Buffer>& parts) {
  size_t byte_count = 0;
  for (const Buffer& part : parts) {
    byte_count += part.size();
  }
  return byte_count;
}

Result<std::unique_ptr<DiskDirectory>> DiskDirectory::open(const std::filesystem::path& path) {
  FLOE_RETURN_IF_ERROR(create_directories_durably(path));
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor) {
    return make_disk_error("opening the data directory {}", path.native());
  }
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? make_error(ErrorCode::kUnavailable,
                                             "the data directory {} is in use by another node process", path.native())
                                : make_disk_error("locking the data directory {}", path.native());
  }
  const Result<BackingStore> store = find_backing_store(path);
  FLOE_RETURN_IF_ERROR(store);
  auto directory = std::make_unique<DiskDirectory>(path, std::move(descriptor), *store);
  // A killed predecessor may have renamed a file without syncing: what this process reads must be durable.
  FLOE_RETURN_IF_ERROR(directory->sync_directory(0));
  FLOE_RETURN_IF_ERROR(directory->check_permissions());
  directory->refresh_quota();
  return directory;
}

// Such a file is intact, so it must not be treated as damaged and replaced.
Result<> DiskDirectory::check_permissions() const {
  const Result<std::vector<FileInfo>> files = list_files();
  FLOE_RETURN_IF_ERROR(files);
  for (const FileInfo& file : *files) {
    if (::faccessat(descriptor_.get(), file.name.c_str(), R_OK | W_OK, AT_EACCESS) != 0 && errno == EACCES) {
      return make_error(ErrorCode::kSystem,
                        "opening {}: Permission denied; give the data directory and its files to user id {}",
                        get_path(file.name), ::geteuid());
    }
  }
  return Ok{};
}

Result<std::vector<FileInfo>> DiskDirectory::list_files() const {
  std::vector<FileInfo> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end; entry.increment(error)) {
    std::string name = entry->path().filename();
    struct stat status {};
    // A file with an unreadable inode is listed as empty, so that the other files stay usable and its name stays taken.
    const bool is_unreadable = ::fstatat(descriptor_.get(), name.c_str(), &status, 0) != 0 && errno != ENOENT;
    if ((is_unreadable || S_ISREG(status.st_mode)) && !name.starts_with('.')) {
      files.push_back({std::move(name), static_cast<uint64_t>(status.st_size)});
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "listing {}: {}", path_.native(), error.message());
  }
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

Result<> DiskDirectory::write(const std::string& name, uint64_t offset, const std::vector<Buffer>& parts) {
  const auto file = get_cached_file(name, O_CREAT);
  FLOE_RETURN_IF_ERROR(file);
  Result<> result = write_fully((*file)->descriptor, get_path(name), offset, align_parts(parts));
  refresh_existing_quota();
  return result;
}

Result<> DiskDirectory::sync(const std::string& name) {
  if (const std::scoped_lock lock(mutex_); sync_errors_.contains(name)) {
    return sync_errors_.at(name);
  }
  const auto file = get_cached_file(name);
  FLOE_RETURN_IF_ERROR(file);
  if (::fdatasync((*file)->descriptor.get()) != 0) {
    Error error = make_disk_error("syncing {}", get_path(name));
    const std::scoped_lock lock(mutex_);
    sync_errors_.emplace(name, error);
    return error;
  }
  if (!(*file)->is_direct) {
    ::posix_fadvise((*file)->descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);  // A scrub must read the disk.
  }
  if (!(*file)->is_directory_entry_synced) {
    FLOE_RETURN_IF_ERROR(sync_directory((*file)->directory_error_count));
    (*file)->is_directory_entry_synced = true;
  }
  return Ok{};
}

Result<Buffer> DiskDirectory::read(const std::string& name, uint64_t offset, size_t size) {
  const auto file = get_cached_file(name);
  FLOE_RETURN_IF_ERROR(file);
  return read_fully((*file)->descriptor, get_path(name), offset, size);
}

Result<> DiskDirectory::punch_hole(const std::string& name, uint64_t offset, uint64_t size) {
  const auto file = get_cached_file(name);
  FLOE_RETURN_IF_ERROR(file);
  if (size > 0 && ::fallocate((*file)->descriptor.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                              static_cast<off_t>(offset), static_cast<off_t>(size)) != 0) {
    return make_disk_error("freeing {} bytes at offset {} of {}", size, offset, get_path(name));
  }
  has_uncommitted_deletions_ = true;
  refresh_existing_quota();
  return Ok{};
}

Result<> DiskDirectory::remove_file(const std::string& name) {
  close_file(name);
  const uint64_t error_count = directory_error_count_;
  if (::unlinkat(descriptor_.get(), name.c_str(), 0) != 0) {
    return make_disk_error("removing {}", get_path(name));
  }
  has_uncommitted_deletions_ = true;
  refresh_existing_quota();
  clear_sync_error(name);
  return sync_directory(error_count);
}

Result<> DiskDirectory::replace_file(const std::string& name, const Buffer& contents) {
  close_file(name);
  const uint64_t error_count = directory_error_count_;
  const std::string temporary_name = "." + name;
  const auto file = open_file(temporary_name, O_WRONLY | O_CREAT | O_TRUNC);
  FLOE_RETURN_IF_ERROR(file);
  Result<> result = write_fully(*file, get_path(temporary_name), 0, {contents});
  if (result && (::fdatasync(file->get()) != 0 ||
                 ::renameat(descriptor_.get(), temporary_name.c_str(), descriptor_.get(), name.c_str()) != 0)) {
    result = make_disk_error("replacing {}", get_path(name));
  }
  if (!result) {
    ::unlinkat(descriptor_.get(), temporary_name.c_str(), 0);
    return result;
  }
  clear_sync_error(name);
  return sync_directory(error_count);
}

Result<Buffer> DiskDirectory::read_file(const std::string& name) const {
  const auto file = open_file(name, O_RDONLY);
  FLOE_RETURN_IF_ERROR(file);
  return read_fully(*file, get_path(name), 0, UINT64_MAX);
}

// After an error, ext4 since Linux 6.6 and XFS stay mounted read-write, and only an open shows their state.
Result<> DiskDirectory::check_writable(const std::string& name) const {
  if (::faccessat(descriptor_.get(), ".", W_OK, AT_EACCESS) != 0) {
    return make_disk_error("writing to {}", path_.native());
  }
  const FileDescriptor file(::openat(descriptor_.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file && (errno == EROFS || errno == EIO)) {
    return make_disk_error("opening {}", get_path(name));
  }
  return Ok{};
}

void DiskDirectory::refresh_quota() {
  const DiskQuota quota = read_disk_quota(descriptor_, store_);
  const std::scoped_lock lock(quota_mutex_);
  quota_ = quota;
}

bool DiskDirectory::needs_commit() const {
  const DiskQuota quota = get_quota();
  return has_uncommitted_deletions_ && quota.needs_commit_to_free && quota.free_bytes < quota.limit_bytes / 2;
}

// BTRFS_IOC_START_SYNC would write less, but can wait 30 s for the next periodic commit.
void DiskDirectory::commit_deletions() {
  if (has_uncommitted_deletions_.exchange(false)) {
    ::syncfs(descriptor_.get());
    refresh_quota();
  }
}

DiskQuota DiskDirectory::get_quota() const {
  const std::scoped_lock lock(quota_mutex_);
  return quota_;
}

void DiskDirectory::refresh_existing_quota() {
  if (get_quota() != DiskQuota()) {
    refresh_quota();
  }
}

uint64_t DiskDirectory::get_free_bytes() const {
  struct statvfs status {};
  return ::fstatvfs(descriptor_.get(), &status) == 0
             ? std::min<uint64_t>(status.f_bavail * status.f_frsize, get_quota().free_bytes)
             : 0;
}

uint64_t DiskDirectory::get_power_on_reserve_bytes(uint32_t node_count) const {
  struct statvfs status {};
  const DiskQuota quota = get_quota();
  // A file system that allocates inodes on demand, such as Btrfs, reports none at all.
  if (::fstatvfs(descriptor_.get(), &status) != 0 || (status.f_files > 0 && status.f_favail < kMinFreeInodeCount) ||
      quota.free_inode_count < kMinFreeInodeCount) {
    return UINT64_MAX;
  }
  // An ensemble has an odd size. Nothing is reserved for members that the empty file system could not host.
  const uint64_t member_count = std::min(node_count % 2 == 0 ? node_count - 1 : node_count, kMaxEtcdMemberCount);
  const uint64_t reserve_bytes =
      kEtcdStartSize * std::min<uint64_t>(member_count, status.f_blocks * status.f_frsize / (kEtcdStartSize / 4 * 5));
  const uint64_t free_bytes = status.f_bavail * status.f_frsize;
  if (quota.free_bytes >= free_bytes) {
    return reserve_bytes;
  }
  // The result is subtracted from the quota's free bytes, and the blocks beyond those count toward `reserve_bytes`.
  return std::max(reserve_bytes - std::min(reserve_bytes, free_bytes - quota.free_bytes),
                  std::min(member_count * kEtcdQuotaSize, quota.limit_bytes / 8));
}

// A device number is unique within one running kernel, which containers share. Cloned machines have equal UUIDs.
uint64_t DiskDirectory::compute_file_system_id() const {
  const std::string boot_id = read_kernel_boot_id();
  struct stat status {};
  if (boot_id.empty() || ::fstat(descriptor_.get(), &status) != 0) {
    return 0;
  }
  const Result<std::vector<Mount>> mounts = read_mount_table();
  const Mount* mount = mounts ? find_mount(*mounts, canonical_path_) : nullptr;
  std::string pool_name = mount != nullptr ? get_pool_name(*mount) : "";
  // An overlay has its own device number, and a container cannot see the upper file system, but it reports that size.
  if (struct statvfs space{};
      mount != nullptr && mount->type == "overlay" && ::fstatvfs(descriptor_.get(), &space) == 0) {
    pool_name = fmt::format("overlay of {} blocks", space.f_blocks);
  }
  return std::hash<std::string>()(fmt::format("{} {} {}", boot_id, pool_name.empty() ? status.st_dev : 0, pool_name));
}

std::vector<uint64_t> DiskDirectory::compute_device_ids() const {
  std::vector<uint64_t> ids;
  if (const std::string boot_id = read_kernel_boot_id(); !boot_id.empty()) {
    for (const std::filesystem::path& disk : store_.disks) {
      ids.push_back(std::hash<std::string>()(boot_id + disk.native()));
    }
  }
  return ids;
}

std::string DiskDirectory::describe_durability_problem() {
  return durability_problem_.empty() ? describe_displaced_files() : durability_problem_;
}

// These inodes are open and on a local disk, so no call waits for I/O.
std::string DiskDirectory::describe_displaced_files() {
  if (!durability_problem_.empty()) {
    return "";
  }
  const auto is_named = [this](const FileDescriptor& file, const char* path) {
    struct stat opened {};
    struct stat named {};
    if (::fstat(file.get(), &opened) != 0 || ::fstatat(descriptor_.get(), path, &named, 0) != 0) {
      return errno == EIO || errno == ENOMEM;  // A failed disk is reported as such.
    }
    return named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
  };
  const std::scoped_lock lock(mutex_);
  for (const std::shared_ptr<OpenFile>& file : cached_files_) {
    displaced_files_.emplace(file->name, file);
  }
  std::erase_if(displaced_files_,
                [&](const auto& entry) { return is_named(entry.second->descriptor, entry.first.c_str()); });
  if (!displaced_files_.empty()) {
    const OpenFile& file = *displaced_files_.begin()->second;
    struct stat status {};
    const bool is_moved = ::fstat(file.descriptor.get(), &status) == 0 && status.st_nlink > 0;
    return fmt::format("{} was {} while the node ran; detach the node before it stops", get_path(file.name),
                       is_moved ? "moved" : "deleted");
  }
  if (!is_named(descriptor_, canonical_path_.c_str())) {
    return fmt::format("{} was moved, unmounted or hidden by a mount while the node ran", path_.native());
  }
  return "";
}

Result<FileDescriptor> DiskDirectory::open_file(const std::string& name, int flags) const {
  FileDescriptor file(::openat(descriptor_.get(), name.c_str(), flags | O_CLOEXEC, 0600));
  if (!file) {
    Error error = make_disk_error("opening {}", get_path(name));
    // With O_CREAT, ENOENT means that the directory was deleted. The disk has then failed, and must be probed.
    if ((flags & O_CREAT) != 0 && error.code == ErrorCode::kNotFound) {
      error.code = ErrorCode::kSystem;
    }
    return error;
  }
  return file;
}

Result<std::shared_ptr<DiskDirectory::OpenFile>> DiskDirectory::get_cached_file(const std::string& name,
                                                                                int creation_flags) {
  std::unique_lock lock(mutex_);
  const auto cached = std::ranges::find(cached_files_, name, &OpenFile::name);
  if (cached != cached_files_.end()) {
    cached_files_.splice(cached_files_.begin(), cached_files_, cached);
    return *cached;
  }
  if (const auto displaced = displaced_files_.find(name); displaced != displaced_files_.end()) {
    return displaced->second;
  }
  lock.unlock();
  const uint64_t error_count = directory_error_count_;
  auto descriptor = open_file(name, O_RDWR | creation_flags);
  FLOE_RETURN_IF_ERROR(descriptor);
  const bool is_direct = enable_direct_io(*descriptor);
  auto file = std::make_shared<OpenFile>(OpenFile{name, *std::move(descriptor), error_count, is_direct});
  lock.lock();
  cached_files_.push_front(file);
  if (cached_files_.size() > kMaxCachedFileCount) {
    cached_files_.pop_back();
  }
  return file;
}

void DiskDirectory::close_file(const std::string& name) {
  // The last close of an unlinked file frees its blocks, which is too slow to do under the lock.
  std::vector<std::shared_ptr<OpenFile>> closed_after_unlock;
  const std::scoped_lock lock(mutex_);
  if (const auto displaced = displaced_files_.extract(name)) {
    closed_after_unlock.push_back(displaced.mapped());
  }
  cached_files_.remove_if([&](const std::shared_ptr<OpenFile>& file) {
    if (file->name == name) {
      closed_after_unlock.push_back(file);
    }
    return file->name == name;
  });
}

void DiskDirectory::clear_sync_error(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  sync_errors_.erase(name);
}

// Linux reports a writeback error once, so no later sync vouches for an entry that had changed before a failed one.
Result<> DiskDirectory::sync_directory(uint64_t initial_error_count) {
  const std::scoped_lock lock(directory_sync_mutex_);
  if (directory_error_count_ != initial_error_count) {
    return make_error(ErrorCode::kSystem, "syncing the directory {}: an earlier sync has failed", path_.native());
  }
  if (::fsync(descriptor_.get()) != 0) {
    ++directory_error_count_;
    return make_disk_error("syncing the directory {}", path_.native());
  }
  return Ok{};
}

}  // namespace floe
