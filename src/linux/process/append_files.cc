#include "linux/process/append_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <thread>

#include "base/duration.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/system_error.h"
#include "linux/disk/mount_table.h"
#include "linux/files/preserved_bytes.h"
#include "linux/files/undo_log.h"
#include "linux/process/saved_tails.h"

namespace floe {
namespace {

/// The bytes at the end of a file from which its fingerprint is computed.
constexpr uint64_t kFingerprintSize = 512;
/// A lock that is held for longer is that of another program, and not of another job's truncation.
constexpr Duration kLockTimeout = 2s;
constexpr Duration kLockPollInterval = 20ms;

/// Reads the clock from which the kernel takes the times of files.
int64_t read_file_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return time.tv_sec * std::nano::den + time.tv_nsec;
}

/// Returns the fingerprint of the first `size` bytes of `file`, which is open on `path`. `size` is not 0.
Result<uint64_t> read_fingerprint(int file, const std::string& path, uint64_t size) {
  std::string bytes(std::min(size, kFingerprintSize), '\0');
  const ssize_t byte_count = ::pread(file, bytes.data(), bytes.size(), static_cast<off_t>(size - bytes.size()));
  if (byte_count < 0) {
    return make_system_error("cannot read the append-only file {}", path);
  }
  bytes.resize(byte_count);
  return hash_bytes(bytes);
}

/// An append-only file, or the absence of one.
class AppendFile {
 public:
  explicit AppendFile(std::string path) : path_(std::move(path)) {}

  // NFS revalidates its cached size at an open, but not at a stat.
  Result<AppendFileStatus> open_file(int access_mode) {
    file_.reset();
    file_.reset(::open(path_.c_str(), access_mode | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
    if (!file_ && errno != ENOENT) {
      return make_system_error("cannot open the append-only file {}", path_);
    }
    if (file_ && access_mode == O_RDWR) {
      // Otherwise another job could truncate the file and append to it between this job's check and its truncation.
      // A file server that has no locks refuses the call.
      for (Duration time = 0s;
           time < kLockTimeout && ::flock(file_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
           time += kLockPollInterval) {
        std::this_thread::sleep_for(kLockPollInterval);
      }
    }
    return read_status();
  }

  Result<> apply_truncation(const AppendFileTruncation& truncation, const std::filesystem::path& undo_directory,
                            const FileFence& fence) {
    // The first check takes no lock, which the tasks of a job that has already truncated the file may hold.
    Result<AppendFileStatus> status = AppendFileStatus();
    std::optional<Plan> plan;
    for (const int access_mode : {O_RDONLY, O_RDWR}) {
      status = open_file(access_mode);
      FLOE_RETURN_IF_ERROR(status);
      plan = plan_truncation(*status, truncation);
      if (!plan) {
        return Ok{};
      }
    }
    // A rebuild does not wait for the job's start, so it must destroy nothing.
    uint64_t kept_size = plan->kept_size;
    if (status->size > kept_size) {
      Result<> saved = Ok{};
      if (const Result<std::string> directory = preserve_job_bytes(
              list_undo_directories(undo_directory, truncation.location), resolved_path_, {.ranges = {{kept_size}}});
          !directory) {
        saved = directory.error();
      } else if (truncation.must_save_tail || !plan->tails.empty()) {
        saved = save_tail(resolved_path_, file_.get(), kept_size - std::min(kept_size, kFingerprintSize), status->size,
                          status->version);
      }
      // The copy may have outlasted another node's wait for the lock.
      const Result<AppendFileStatus> current = measure_append_file(path_);
      FLOE_RETURN_IF_ERROR(current);
      if (current->version != status->version) {
        return apply_truncation(truncation, undo_directory, fence);  // That node may have begun a rebuild.
      }
      FLOE_RETURN_IF_ERROR(saved);
    }
    FLOE_RETURN_IF_ERROR(fence());
    if (status->size > kept_size && ::ftruncate(file_.get(), static_cast<off_t>(kept_size)) != 0) {
      return make_system_error("cannot truncate {} to {} bytes", path_, kept_size);
    }
    // From here on the file is a prefix of the cut's. A job's launch completes a rebuild that has failed or is still
    // running, with the same bytes at the same offsets, so no tail overwrites a new record.
    for (const SavedTail& tail : plan->tails) {
      FLOE_RETURN_IF_ERROR(fence());
      FLOE_RETURN_IF_ERROR(write_tail(tail, kept_size, file_.get()));
      kept_size = std::max(kept_size, tail.end_offset);
    }
    if (!truncation.must_save_tail && !truncation.is_rebuild_only) {
      remove_saved_tails(resolved_path_);
    }
    return Ok{};
  }

 private:
  using Tails = std::vector<SavedTail>;
  /// The file is truncated to `kept_size`, and then extended from `tails`.
  struct Plan {
    uint64_t kept_size = 0;
    Tails tails;
  };

  /// The size of the file that `tail` continues. Unless that is 0, the tail begins with the bytes of its fingerprint.
  static uint64_t get_base_size(const SavedTail& tail) { return tail.offset == 0 ? 0 : tail.offset + kFingerprintSize; }

  /// Returns nothing if the file must stay as it is.
  std::optional<Plan> plan_truncation(const AppendFileStatus& status, const AppendFileTruncation& truncation) const {
    const bool may_remove_bytes = std::ranges::count(truncation.versions, status.version) > 0;
    if (!status.exists || (!may_remove_bytes && status.size >= truncation.size) ||
        (truncation.absence_time != 0 && !is_created_since(truncation.absence_time))) {
      return std::nullopt;
    }
    if (has_prefix(status, truncation.size, truncation.fingerprints)) {
      return truncation.is_rebuild_only || status.size == truncation.size ? std::nullopt
                                                                          : std::optional(Plan{truncation.size});
    }
    const std::optional<Tails> tails =
        find_tails(status, list_saved_tails(resolved_path_), truncation.size, truncation.fingerprints);
    if (!tails) {
      return std::nullopt;
    }
    const auto matches_file = [&](const SavedTail& tail) {
      return have_same_bytes({.path = resolved_path_}, tail, std::min(status.size, tail.end_offset));
    };
    if (status.size < truncation.size && std::ranges::all_of(*tails, matches_file)) {
      return Plan{status.size, *tails};
    }
    return may_remove_bytes ? std::optional(Plan{get_base_size(tails->front()), *tails}) : std::nullopt;
  }

  bool has_prefix(const AppendFileStatus& status, uint64_t size, const std::vector<uint64_t>& fingerprints) const {
    if (status.size < size) {
      return false;
    }
    const Result<uint64_t> fingerprint = compute_fingerprint(size);
    return fingerprint && (fingerprints.empty() || std::ranges::count(fingerprints, *fingerprint) > 0);
  }

  /// Returns the parts of `candidates` that extend a prefix of the file to `size` bytes with one of `fingerprints`.
  /// Returns nothing if different ones do, as when all records end alike.
  std::optional<Tails> find_tails(const AppendFileStatus& status, const Tails& candidates, uint64_t size,
                                  const std::vector<uint64_t>& fingerprints) const {
    std::vector<std::pair<SavedTail, uint64_t>> matches;
    for (const SavedTail& tail : candidates) {
      const uint64_t base_size = get_base_size(tail);
      if (size <= base_size || size > tail.end_offset) {
        continue;
      }
      const FileDescriptor source(::open(tail.path.c_str(), O_RDONLY | O_CLOEXEC));
      const Result<uint64_t> fingerprint = read_fingerprint(source.get(), tail.path, size - tail.offset);
      const Result<uint64_t> base_fingerprint = read_fingerprint(source.get(), tail.path, kFingerprintSize);
      if (!fingerprint || !base_fingerprint || std::ranges::count(fingerprints, *fingerprint) == 0) {
        continue;
      }
      if (!matches.empty() && !have_same_bytes(matches.back().first, tail, size)) {
        return std::nullopt;
      }
      matches.emplace_back(tail, *base_fingerprint);
    }
    for (const auto& [tail, base_fingerprint] : matches) {
      const uint64_t base_size = get_base_size(tail);
      std::optional<Tails> tails = base_size == 0 || has_prefix(status, base_size, {base_fingerprint})
                                       ? Tails()
                                       : find_tails(status, candidates, base_size, {base_fingerprint});
      if (tails) {
        tails->push_back({tail.path, tail.offset, size, tail.directory});
        return tails;
      }
    }
    return std::nullopt;
  }

  bool is_created_since(int64_t time) const {
    struct statx status {};
    return ::statx(file_.get(), "", AT_EMPTY_PATH, STATX_BTIME, &status) == 0 && (status.stx_mask & STATX_BTIME) != 0 &&
           status.stx_btime.tv_sec * std::nano::den + status.stx_btime.tv_nsec >= time;
  }

  Result<AppendFileStatus> read_status() {
    struct stat status {};
    if (file_ && ::fstat(file_.get(), &status) != 0) {
      return make_system_error("cannot examine the append-only file {}", path_);
    }
    if (file_ && !S_ISREG(status.st_mode)) {
      return make_error(ErrorCode::kInvalidArgument, "the append-only file {} is not a regular file", path_);
    }
    std::error_code error;
    resolved_path_ = std::filesystem::weakly_canonical(path_, error);
    if (error) {
      return make_error(ErrorCode::kSystem, "cannot resolve the path {}: {}", path_, error.message());
    }
    const auto size = static_cast<uint64_t>(status.st_size);
    const Result<uint64_t> fingerprint = compute_fingerprint(size);
    FLOE_RETURN_IF_ERROR(fingerprint);
    return AppendFileStatus{
        .is_known = true,
        .exists = static_cast<bool>(file_),
        .size = size,
        .fingerprint = *fingerprint,
        .version = hash_bytes(fmt::format("{} {} {}", size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec)),
        .path_hash = hash_bytes(resolved_path_.native()),
        .absence_time = file_ ? 0 : read_file_clock()};
  }

  Result<uint64_t> compute_fingerprint(uint64_t size) const {
    if (size == 0) {
      const Result<std::vector<Mount>> mounts = read_mount_table();
      FLOE_RETURN_IF_ERROR(mounts);
      const Mount* mount = find_mount(*mounts, resolved_path_);
      return hash_bytes(mount == nullptr ? "" : mount->type + mount->directory.native());
    }
    return read_fingerprint(file_.get(), path_, size);
  }

  std::string path_;
  std::filesystem::path resolved_path_;
  FileDescriptor file_;
};

}  // namespace

Result<AppendFileStatus> measure_append_file(const std::string& path) { return AppendFile(path).open_file(O_RDONLY); }

Result<std::vector<AppendFileStatus>> measure_append_files(const std::vector<std::string>& paths,
                                                           const std::vector<AppendFileTruncation>& truncations,
                                                           const std::filesystem::path& undo_directory,
                                                           const FileFence& fence) {
  std::vector<AppendFileStatus> statuses;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (index < truncations.size()) {
      FLOE_RETURN_IF_ERROR(AppendFile(paths[index]).apply_truncation(truncations[index], undo_directory, fence));
    }
    const Result<AppendFileStatus> status = measure_append_file(paths[index]);
    statuses.push_back(status ? *status : AppendFileStatus());
  }
  return statuses;
}

}  // namespace floe
