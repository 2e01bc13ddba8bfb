#include "linux/files/file_call_handler.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>

#include "ipc/unobserved_call.h"
#include "linux/disk/file_system_sync.h"
#include "linux/files/call_changes.h"
#include "linux/files/caller_path.h"
#include "linux/files/code_files.h"
#include "linux/files/pinned_path.h"
#include "linux/files/shared_mappings.h"
#include "linux/files/shared_mounts.h"

namespace floe {
namespace {

namespace fs = std::filesystem;
using Kind = FileCall::Kind;

bool read_status(const std::string& path, int flags, struct statx& status) {
  return ::statx(AT_FDCWD, path.c_str(), flags, STATX_TYPE | STATX_SIZE | STATX_INO | STATX_BTIME | STATX_NLINK,
                 &status) == 0;
}

bool read_cached_status(const std::string& path, int flags, struct statx& status) {
  return read_status(path, flags | AT_STATX_DONT_SYNC, status);
}

// nfs(5): an open revalidates the attributes. Not every FUSE client does so for AT_STATX_FORCE_SYNC.
bool read_current_status(const std::string& link, struct statx& status) {
  const bool is_regular = read_cached_status(link, 0, status) && S_ISREG(status.stx_mode);
  const FileDescriptor file(is_regular ? ::open(link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC) : -1);
  return read_status(link, AT_STATX_FORCE_SYNC, status);
}

/// Whether it is the index of an SQLite log, which the next process builds again.
bool is_database_index(const std::string& path) {
  constexpr std::string_view kSuffix = "-shm";
  return path.ends_with(kSuffix) &&
         ::access((path.substr(0, path.size() - kSuffix.size()) + "-wal").c_str(), F_OK) == 0;
}

/// Whether the command is a shell that runs one pipeline, and nothing before or after it.
bool is_plain_pipeline(const TaskCommand& command) {
  if (!command.program.ends_with("sh") || command.arguments.size() < 3 || command.arguments[1] != "-c") {
    return false;
  }
  const std::string script = absl::StrReplaceAll(command.arguments[2], {{">&", ">"}, {"|&", "|"}});
  return script.find_first_of(";&\n`(") == std::string::npos && script.find("||") == std::string::npos;
}

/// Clones the empty range at the end of the source, which fails as the clone `call` will.
bool can_clone(const FileCall& call) {
  const auto open_descriptor = [&](int descriptor, int flags) {
    const std::string link = fmt::format("/proc/{}/fd/{}", call.thread_id, descriptor);
    return FileDescriptor(::open(link.c_str(), flags | O_NONBLOCK | O_CLOEXEC));
  };
  const FileDescriptor source = open_descriptor(call.source_descriptor, O_RDONLY);
  const FileDescriptor target = open_descriptor(call.descriptor, O_WRONLY);
  const file_clone_range range{.src_fd = source.get(),
                               .src_offset = static_cast<uint64_t>(::lseek(source.get(), 0, SEEK_END))};
  return ::ioctl(target.get(), FICLONERANGE, &range) == 0 || (errno != EOPNOTSUPP && errno != EXDEV && errno != ENOTTY);
}

/// The descriptors of a process that is not dumpable are hidden from an unprivileged node.
bool is_unobservable(const FileCall& call) {
  std::error_code error;
  std::ignore = fs::read_symlink(fmt::format("/proc/{}/fd/{}", call.thread_id, call.descriptor), error);
  return error == std::errc::permission_denied;
}

pid_t read_parent_id(pid_t thread_id) {
  std::ifstream fields(fmt::format("/proc/{}/status", thread_id));
  pid_t parent_id = 0;
  for (std::string name; fields >> name && !(name == "PPid:" && fields >> parent_id);) {
  }
  return parent_id;
}

bool is_same_file(const std::string& path, const struct statx& expected) {
  struct statx status {};
  return read_cached_status(path, AT_SYMLINK_NOFOLLOW, status) && status.stx_ino == expected.stx_ino &&
         status.stx_dev_major == expected.stx_dev_major && status.stx_dev_minor == expected.stx_dev_minor;
}

/// Returns 0 if `path` is absent.
uint64_t read_mount_id(pid_t thread_id, const PathArgument& path) {
  const FileDescriptor file = resolve_caller_path(thread_id, path, false).file;
  struct statx status {};
  return ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) == 0 ? status.stx_mnt_id
                                                                                                 : 0;
}

/// A restore names `path` and leaves it as it is. If only one name of a rename is logged, undoing that one could
/// destroy the file's only copy.
FileChange describe_unlogged_change(std::string path) {
  return {.path = std::move(path), .flags = kHasChangedContents | kHasUnloggedFiles};
}

/// Whether the source exists, on the mount of the target's directory.
bool can_rename(const FileCall& call) {
  const uint64_t mount_id = read_mount_id(call.thread_id, call.path);
  const PathArgument target_directory{call.new_path.directory, fs::path(call.new_path.name).parent_path() / "."};
  return mount_id != 0 && mount_id == read_mount_id(call.thread_id, target_directory);
}

}  // namespace

FileCallHandler::FileCallHandler(TaskCommand command, fs::path configured_directory, TaskFileState& state)
    : command_(std::move(command)),
      state_(state),
      undo_log_(command_, std::move(configured_directory), state),
      restart_tracker_(command_.files, state, [this] { return undo_log_.list_directories(); }),
      mapping_version_(state.version),
      bare_mount_points_(list_bare_mount_points(command_.files.mounts)) {}

// A file that neither the node nor the caller can reach has been renamed or unmounted.
bool FileCallHandler::check_file_reachable(const std::string& path, const struct statx& status) {
  if (is_same_file(path, status)) {
    return true;
  }
  if (is_same_file(fmt::format("/proc/{}/root{}", caller_id_, path), status)) {
    report_unlogged_files();
  }
  return false;
}

std::optional<ObservedFile> FileCallHandler::find_open_file(const std::string& link, Freshness freshness) {
  std::string path = read_link_target({}, link);  // fs::read_symlink would resolve `link` at least twice.
  struct statx status {};
  if (path.empty() && errno == EACCES) {
    report_unlogged_files();  // The caller is not dumpable.
  }
  if (!is_job_file(path, command_.working_directory) || is_database_index(path) ||
      !(freshness == Freshness::kCached ? read_cached_status(link, 0, status) : read_current_status(link, status)) ||
      !check_file_reachable(path, status)) {
    return std::nullopt;
  }
  const std::scoped_lock lock(state_.mutex);
  if (state_.path_by_inode.size() >= kMaxRememberedPathCount) {
    state_.path_by_inode.clear();
  }
  state_.path_by_inode[status.stx_ino] = path;
  return ObservedFile{std::move(path),  status.stx_mode, status.stx_size, compute_file_identity(status),
                      status.stx_nlink, status.stx_ino};
}

std::optional<ObservedFile> FileCallHandler::find_file(const PathArgument& path, bool follows_link,
                                                       bool* is_process_link) {
  // Another task may replace the file before its path has been read.
  FileDescriptor previous_file;
  ResolvedPath resolved = resolve_caller_path(caller_id_, path, follows_link);
  if (resolved.parent) {
    revalidate_directory(get_own_link(resolved.parent));
    resolved = resolve_caller_path(caller_id_, path, follows_link);
  }
  for (; resolved.file; resolved = resolve_caller_path(caller_id_, path, follows_link)) {
    if (is_process_link != nullptr) {
      *is_process_link = resolved.is_process_link;
    }
    if (previous_file && read_file_identity(resolved.file.get()) == read_file_identity(previous_file.get())) {
      return std::nullopt;
    }
    if (std::optional<ObservedFile> found = find_open_file(get_own_link(resolved.file), Freshness::kRevalidated)) {
      return found;
    }
    previous_file = std::move(resolved.file);
  }
  std::error_code error;
  const fs::path parent_path = fs::read_symlink(get_own_link(resolved.parent), error);
  std::string absent_path = parent_path / resolved.name;
  struct statx status {};
  const bool is_valid = is_job_file(absent_path, command_.working_directory) && !is_database_index(absent_path) &&
                        read_cached_status(get_own_link(resolved.parent), 0, status) &&
                        check_file_reachable(parent_path, status);
  return is_valid ? std::optional(ObservedFile{std::move(absent_path)}) : std::nullopt;
}

Result<CallResult> FileCallHandler::handle_call(const FileCall& call) {
  caller_id_ = call.thread_id;
  log_result_ = Ok{};
  log_mapped_files();
  FLOE_RETURN_IF_ERROR(log_result_);
  Result<CallResult> result = dispatch_call(call);
  FLOE_RETURN_IF_ERROR(log_result_);
  return result;
}

Result<CallResult> FileCallHandler::dispatch_call(const FileCall& call) {
  if (call.kind == Kind::kOpen) {
    return handle_open(call);
  }
  if (call.kind == Kind::kRename) {
    FLOE_RETURN_IF_ERROR(handle_rename(call));
  } else if (call.kind == Kind::kUnobservable) {
    report_unlogged_files();
  } else if (call.kind == Kind::kExecute) {
    report_code_file(call.path.directory, call.path.name);
  } else if (call.kind == Kind::kSetUpAio || call.kind == Kind::kSetUpRing) {
    handle_asynchronous_setup(call);
  } else if (call.kind == Kind::kCreate || call.kind == Kind::kLink) {
    handle_creation(call);
  } else if (call.kind != Kind::kOther && !(call.is_read_only && is_unobservable(call))) {
    const bool follows_link = call.kind != Kind::kRemove && (call.flags & AT_SYMLINK_NOFOLLOW) == 0;
    // The open has revalidated the size for a write. Doing so again would cost each write a round trip.
    const std::optional<ObservedFile> file =
        call.descriptor < 0 ? find_file(call.path, follows_link)
                            : find_open_file(fmt::format("/proc/{}/fd/{}", call.thread_id, call.descriptor),
                                             call.kind == Kind::kWrite ? Freshness::kCached : Freshness::kRevalidated);
    if (!file) {
      note_output(call);
      return CallResult();
    }
    if (call.kind == Kind::kRemove && S_ISDIR(file->mode) != ((call.flags & AT_REMOVEDIR) != 0)) {
      return CallResult();
    }
    if (call.kind == Kind::kSetAttributes && file->mode != 0) {
      log_change(*file, {.flags = kHasChangedAttributes});
    } else if (call.kind == Kind::kRemove && !S_ISSOCK(file->mode)) {
      FLOE_RETURN_IF_ERROR(handle_removal(*file));
    } else if (S_ISREG(file->mode)) {
      return call.kind == Kind::kResize ? handle_resize(call, *file) : handle_write(call, *file);
    }
  }
  return CallResult();
}

// Between its fork and its exec, a member of a pipeline is still the shell. The files of `tee` are like its
// redirections.
void FileCallHandler::note_open_for_writing() {
  const auto read_program = [](pid_t thread_id) {
    std::error_code error;
    return fs::read_symlink(fmt::format("/proc/{}/exe", thread_id), error);
  };
  if (!state_.has_own_files && !(is_plain_pipeline(command_) && read_parent_id(caller_id_) == state_.process_id &&
                                 (read_program(caller_id_) == read_program(state_.process_id) ||
                                  read_program(caller_id_).filename() == "tee"))) {
    state_.has_own_files = true;
  }
}

void FileCallHandler::note_output(const FileCall& call) {
  const auto read_target = [](pid_t thread_id, int descriptor) {
    std::error_code error;
    return fs::read_symlink(fmt::format("/proc/{}/fd/{}", thread_id, descriptor), error);
  };
  if (call.kind == Kind::kWrite && !state_.has_started && !state_.has_filtered_start_text) {
    const fs::path target = read_target(caller_id_, call.descriptor);
    state_.has_filtered_start_text =
        target == read_target(caller_id_, STDOUT_FILENO) && target != read_target(state_.process_id, STDOUT_FILENO);
  }
}

void FileCallHandler::log_mapped_files() {
  const FileVersion version = state_.version;
  if (version == mapping_version_) {
    return;
  }
  std::unique_lock lock(state_.mutex);
  const std::vector<SharedMapping> mappings = update_shared_mappings(state_.mapper_by_inode, state_.process_id);
  lock.unlock();
  for (const SharedMapping& mapping : mappings) {
    if (const std::optional<ObservedFile> file = find_file({"/", mapping.path}, false); file && S_ISREG(file->mode)) {
      log_change(*file, {.offset = mapping.offset,
                         .end_offset = mapping.offset + mapping.size,
                         .flags = kHasChangedContents | kHasUnobservedWrites | kWasMapped});
    }
  }
  mapping_version_ = log_result_ ? version : mapping_version_;
}

void FileCallHandler::handle_creation(const FileCall& call) {
  const bool is_link = call.kind == Kind::kLink;
  const std::optional<ObservedFile> file = find_file(is_link ? call.new_path : call.path, false);
  if (!file || file->mode != 0) {
    return;
  }
  state_.has_own_files = true;
  const bool follows_link = (call.flags & AT_SYMLINK_FOLLOW) != 0;
  if (const std::optional<FileChange> change =
          is_link ? describe_link(call, file->path)
                  : FileChange{.identity = compute_entry_identity(call.type, call.link_target)}) {
    if (const std::optional<ObservedFile> source = is_link ? find_file(call.path, follows_link) : std::nullopt) {
      log_change(*source, {.flags = 0});
    }
    log_change(*file, *change);
  }
}

// A ring can also open, rename and delete files, of which the node learns nothing.
void FileCallHandler::handle_asynchronous_setup(const FileCall& call) {
  if (call.kind == Kind::kSetUpRing) {
    report_unlogged_files();
  }
  has_asynchronous_writes_ = true;
  for (const auto& [path, link] : list_writable_files({call.thread_id})) {
    if (const std::optional<ObservedFile> file = find_open_file(link, Freshness::kRevalidated);
        file && S_ISREG(file->mode)) {
      log_change(*file, describe_asynchronous_writes(read_descriptor_state(link).flags));
    }
  }
}

// The path keeps its symbolic links, since the next process may find them pointing to other code.
void FileCallHandler::report_code_file(const std::string& directory, const std::string& name) {
  std::error_code error;
  const fs::path parent = name.starts_with('/') ? fs::path() : fs::read_symlink(directory, error);
  const std::string path = parent / (name.starts_with("./") ? name.substr(2) : name);
  if (!is_job_file(path, command_.working_directory) || known_code_paths_.contains(path)) {
    return;
  }
  if (const std::optional<std::string> digest = digest_code_file(path)) {
    if (!generated_paths_.contains(fs::canonical(path, error))) {
      state_.add_event(FileEventKind::kCodeLoaded, fmt::format("{} {}", *digest, path));
    }
    known_code_paths_.insert(path);
  }
}

Result<CallResult> FileCallHandler::handle_open(const FileCall& call) {
  if ((call.flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY || (call.flags & (O_PATH | O_DIRECTORY)) != 0) {
    if (const std::optional<std::string> name = find_code_path(call.path.name)) {
      report_code_file(call.path.directory, *name);
    }
    restart_tracker_.handle_read_only_open(call);
    return CallResult();
  }
  bool is_process_link = false;
  const std::optional<ObservedFile> file = find_file(call.path, (call.flags & O_NOFOLLOW) == 0, &is_process_link);
  if (is_process_link) {
    report_condition(FileEventKind::kOpened);
    const std::scoped_lock lock(state_.mutex);
    state_.output_opener_ids.insert(call.thread_id);
  }
  const bool is_exclusive = (call.flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
  if (!file || (file->mode == 0 ? (call.flags & O_CREAT) == 0 : !S_ISREG(file->mode) || is_exclusive)) {
    return CallResult();
  }
  for (const std::string& mount_point : bare_mount_points_) {
    if (file->path.starts_with(mount_point + "/")) {
      state_.add_event(FileEventKind::kMountMissing, mount_point);
      return CallResult{.error_number = EROFS};
    }
  }
  if (find_code_path(file->path)) {
    generated_paths_.insert(file->path);
  }
  report_condition(FileEventKind::kOpened);
  note_open_for_writing();
  Result<FileDescriptor> continued = restart_tracker_.handle_open(call, *file);
  FLOE_RETURN_IF_ERROR(continued);
  log_open(*continued ? call.flags & ~O_TRUNC : call.flags, *file);
  return CallResult{*std::move(continued)};
}

void FileCallHandler::log_open(int flags, const ObservedFile& file) {
  if (file.mode == 0) {
    // A repeated step could not create the file exclusively again, so it is no marker.
    log_change(file, {.flags = (flags & O_EXCL) != 0 ? uint64_t{kHasChangedContents} : 0});
  } else if ((flags & O_TRUNC) != 0 && file.size > 0) {
    log_change(file, {.end_offset = UINT64_MAX});
  }
  if (has_asynchronous_writes_ && (flags & O_ACCMODE) != O_RDONLY) {
    log_change(file, describe_asynchronous_writes(flags));
  }
}

Result<> FileCallHandler::handle_removal(const ObservedFile& file) {
  state_.has_own_files = true;
  if (file.mode != 0 && !S_ISREG(file.mode)) {
    log_change(file, {.is_removal = true});
    return Ok{};
  }
  FLOE_RETURN_IF_ERROR(restart_tracker_.handle_removal(file));
  if (file.mode != 0) {
    const uint64_t flags = file.size > 0 ? uint64_t{kHasChangedContents} : 0;
    log_change(file, {.end_offset = UINT64_MAX, .is_removal = true, .flags = flags});
  }
  return Ok{};
}

void FileCallHandler::apply_truncation(const RestartTracker::Outcome& outcome, ObservedFile& file) {
  if (outcome.truncated_size) {
    log_change(file, {.offset = *outcome.truncated_size, .end_offset = UINT64_MAX});
    if (log_result_ && ::truncate(file.path.c_str(), static_cast<off_t>(*outcome.truncated_size)) == 0) {
      file.size = *outcome.truncated_size;
    }
  }
}

Result<CallResult> FileCallHandler::handle_resize(const FileCall& call, ObservedFile file) {
  if (call.size > INT64_MAX) {
    const auto length = static_cast<long>(call.size);
    if (length == ipc::kContinuationQueryLength || length == ipc::kPlainDescriptorNoticeLength) {
      return CallResult{.value = restart_tracker_.position_stream(file, length == ipc::kPlainDescriptorNoticeLength)};
    }
    return CallResult();
  }
  state_.has_own_files = true;
  const Result<RestartTracker::Outcome> outcome = restart_tracker_.handle_resize(call, file);
  FLOE_RETURN_IF_ERROR(outcome);
  if (outcome->is_skipped) {
    return CallResult{.value = 0};
  }
  apply_truncation(*outcome, file);
  if (call.size != file.size) {
    log_change(file,
               {.offset = call.size, .end_offset = UINT64_MAX, .growth = call.size - std::min(call.size, file.size)});
  }
  return CallResult();
}

Result<CallResult> FileCallHandler::handle_write(const FileCall& call, ObservedFile file) {
  std::optional<FileChange> change = call.is_clone && !can_clone(call) ? std::nullopt : describe_write(call, file.size);
  if (change && command_.files.is_resumed) {
    const Result<RestartTracker::Outcome> outcome = restart_tracker_.handle_write(call, file);
    FLOE_RETURN_IF_ERROR(outcome);
    if (outcome->is_skipped) {
      return CallResult{.value = call.size};
    }
    apply_truncation(*outcome, file);
    if (change->offset < file.size || outcome->truncated_size) {  // The position or the size may have changed.
      change = describe_write(call, file.size);
    }
  }
  if (!change) {
    return CallResult();
  }
  ++state_.write_count;
  if (call.is_read_only) {  // Its file is named only if it has changed.
    change->flags &= ~uint64_t{kWasMapped};
  }
  restart_tracker_.note_write(call, file, change->offset);
  if (call.kind == Kind::kMap) {
    const std::scoped_lock lock(state_.mutex);
    state_.mapper_by_inode[file.inode] = call.thread_id;
  }
  log_change(file, *change);
  return CallResult();
}

Result<> FileCallHandler::handle_rename(const FileCall& call) {
  const std::optional<ObservedFile> source = find_file(call.path, false);
  const std::optional<ObservedFile> target = find_file(call.new_path, false);
  if ((source && source->mode == 0) || (target && target->mode != 0 && (call.flags & RENAME_NOREPLACE) != 0)) {
    return Ok{};
  }
  if (source || target) {
    state_.has_own_files = true;
  }
  if (source && target) {
    FLOE_RETURN_IF_ERROR(restart_tracker_.handle_rename(call, *source, *target));
    std::vector<FileChange> changes = describe_rename(source->path, target->path, call.flags);
    std::set<std::string> unlogged_paths;
    for (const FileChange& change : changes) {
      if (!change.source_path.empty() && (is_declared_file(change.source_path) || is_declared_file(change.path))) {
        unlogged_paths.insert({change.source_path, change.path});
      }
    }
    for (FileChange& change : changes) {
      if (unlogged_paths.contains(change.path)) {
        change = describe_unlogged_change(change.path);
      }
    }
    log_changes(std::move(changes));
  } else if ((source || target) && can_rename(call)) {
    log_changes({describe_unlogged_change(source ? source->path : target->path)});
  }
  return Ok{};
}

bool FileCallHandler::is_declared_file(const std::string& path) {
  if (!declared_paths_) {
    declared_paths_.emplace();
    for (const std::string& declared_path : command_.append_files) {
      std::error_code error;
      declared_paths_->insert(fs::weakly_canonical(declared_path, error));
    }
  }
  return declared_paths_->contains(path);
}

void FileCallHandler::start_log_writeback() { undo_log_.start_writeback(); }

void FileCallHandler::log_change(const ObservedFile& file, FileChange change) {
  change.path = file.path;
  change.previous_size = S_ISREG(file.mode) ? file.size : 0;
  change.identity = S_ISREG(file.mode) ? file.identity : change.identity;
  if (S_ISREG(file.mode) && file.link_count > 1 && change.flags != 0 && !change.is_removal) {
    change.flags |= kHasChangedOtherNames;
  }
  log_changes({std::move(change)});
}

void FileCallHandler::log_changes(std::vector<FileChange> changes) {
  for (FileChange& change : changes) {
    change.thread_id = caller_id_;
    if (change.growth > 0 || (change.previous_size > 0 && (change.flags & kHasChangedContents) != 0)) {
      state_.written_files->add_path(change.path, false);
    }
    if (is_declared_file(change.path)) {
      std::ignore = undo_log_.record_append_file_change(change);  // Otherwise the bytes count as another program's.
    }
  }
  std::erase_if(changes, [this](const FileChange& change) { return is_declared_file(change.path); });
  if (changes.empty()) {
    return;
  }
  report_condition(FileEventKind::kOpened);
  if (log_result_) {
    log_result_ = undo_log_.record_changes(changes);
  }
}

// A restore takes the job's record from its cut, so only the log can tell it what began later.
void FileCallHandler::report_unlogged_files() {
  report_condition(FileEventKind::kOpened);
  if (log_result_) {
    log_result_ = undo_log_.mark_version_inexact();
  }
}

void FileCallHandler::report_condition(FileEventKind kind) {
  if (reported_conditions_.insert(kind).second) {
    state_.add_event(kind);
  }
}

}  // namespace floe
