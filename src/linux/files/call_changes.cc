#include "linux/files/call_changes.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <map>

#include "linux/files/caller_path.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// Makes `change` take the bytes that the write `call` copies from its source descriptor.
void add_copied_bytes(const FileCall& call, FileChange& change) {
  const std::string link = fmt::format("/proc/{}/fd/{}", call.thread_id, call.source_descriptor);
  struct stat status {};
  if (::stat(link.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_size == 0) {
    change.flags |= kHasUnobservedWrites;  // A pipe, or a file in /proc, which has no size.
    return;
  }
  const uint64_t size = status.st_size;
  const uint64_t offset = call.source_offset.value_or(read_descriptor_state(link).position);
  change.end_offset = change.offset + std::min(call.size, size - std::min(size, offset));
  change.read_new_bytes = [link, offset](uint64_t position, uint64_t count) {
    Result<std::string> bytes =
        read_file_range(FileDescriptor(::open(link.c_str(), O_RDONLY | O_CLOEXEC)).get(), offset + position, count);
    return bytes ? std::optional(*std::move(bytes)) : std::nullopt;
  };
}

/// Adds the move of everything at and below `source_path` to `changes`, which are by path.
void add_moves(const std::string& source_path, const std::string& target_path,
               std::map<std::string, FileChange>& changes) {
  const DirectoryEntry entry = open_directory_entry(source_path);
  changes[source_path].is_removal = true;
  changes[source_path].flags |= kHasMoved;
  if (changes[source_path].source_path.empty()) {  // Otherwise a file arrives there in an exchange.
    changes[source_path].identity = entry.get_identity();
  }
  FileChange& arrival = changes[target_path];
  arrival.growth = entry.get_size();
  arrival.identity = entry.get_identity();
  arrival.source_path = source_path;
  std::error_code error;
  if (S_ISDIR(entry.status.st_mode)) {
    for (fs::directory_iterator child(source_path, error), end; !error && child != end; child.increment(error)) {
      add_moves(child->path(), target_path / child->path().filename(), changes);
    }
  }
}

/// Neither a rename nor a link crosses mounts. `flags` apply to `source_path`.
bool is_on_same_mount(const std::string& source_path, int flags, const fs::path& target_path) {
  struct statx source {};
  struct statx target {};
  return ::statx(AT_FDCWD, source_path.c_str(), flags | AT_STATX_DONT_SYNC, STATX_MNT_ID, &source) == 0 &&
         ::statx(AT_FDCWD, target_path.parent_path().c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID, &target) == 0 &&
         source.stx_mnt_id == target.stx_mnt_id;
}

bool will_rename(const std::string& source_path, const std::string& target_path, int flags) {
  struct stat source {};
  struct stat target {};
  if (::lstat(source_path.c_str(), &source) != 0 || !is_on_same_mount(source_path, AT_SYMLINK_NOFOLLOW, target_path) ||
      target_path.starts_with(source_path + "/")) {
    return false;
  }
  if (::lstat(target_path.c_str(), &target) != 0) {
    return (flags & RENAME_EXCHANGE) == 0;
  }
  std::error_code ignored;
  return (flags & RENAME_NOREPLACE) == 0 && source.st_ino != target.st_ino &&
         ((flags & RENAME_EXCHANGE) != 0 ||
          (S_ISDIR(source.st_mode) ? S_ISDIR(target.st_mode) && fs::is_empty(target_path, ignored)
                                   : !S_ISDIR(target.st_mode)));
}

}  // namespace

DescriptorState read_descriptor_state(const fs::path& link) {
  // This precedes each write of a task, so it uses no stream and no components of a path.
  const std::string path = absl::StrReplaceAll(link.native(), {{"/fd/", "/fdinfo/"}});
  std::array<char, 128> text{};  // It begins with "pos:\t%lli\nflags:\t0%o\n".
  if (::read(FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), text.data(), text.size() - 1) <= 0) {
    return {};
  }
  char* position_end = nullptr;
  DescriptorState state;
  state.position = std::strtoull(&text[std::strlen("pos:")], &position_end, 10);
  state.flags = static_cast<int>(std::strtol(position_end + std::strlen("\nflags:"), nullptr, 8));
  return state;
}

std::optional<FileChange> describe_write(const FileCall& call, uint64_t file_size) {
  // The size was read first, so a concurrent write through the same descriptor can only increase the growth.
  const DescriptorState descriptor =
      read_descriptor_state(fmt::format("/proc/{}/fd/{}", call.thread_id, call.descriptor));
  const bool is_mapping = call.kind == FileCall::Kind::kMap;
  const bool is_data = !is_mapping && call.contents == FileCall::Contents::kData;
  const bool is_append = is_data && ((descriptor.flags | call.flags) & O_APPEND) != 0;
  FileChange change{.offset = is_append ? file_size : call.offset.value_or(descriptor.position)};
  change.end_offset = change.offset + call.size;
  change.is_digested = call.contents != FileCall::Contents::kUnchanged;
  if (is_mapping || call.contents == FileCall::Contents::kUnknown) {
    change.flags |= kHasUnobservedWrites | (is_mapping ? uint64_t{kWasMapped} : 0);
  } else if (call.source_descriptor >= 0) {
    add_copied_bytes(call, change);
  } else if (is_data) {
    change.read_new_bytes = std::bind_front(read_written_bytes, std::cref(call));
  }
  if (change.offset == change.end_offset || (descriptor.flags & O_ACCMODE) == O_RDONLY ||
      (call.source_descriptor >= 0 && is_append)) {
    return std::nullopt;
  }
  if (is_append || (!call.offset && change.offset >= file_size)) {
    change.flags |= kHasAppended;
  }
  change.growth = is_mapping ? 0 : change.end_offset - std::min(change.end_offset, file_size);
  return change;
}

FileChange describe_asynchronous_writes(int open_flags) {
  return {.end_offset = (open_flags & O_APPEND) != 0 ? 0 : UINT64_MAX,
          .growth = INT64_MAX,
          .flags = kHasChangedContents | kHasUnobservedWrites};
}

std::vector<FileChange> describe_rename(const std::string& source_path, const std::string& target_path, int flags) {
  if (!will_rename(source_path, target_path, flags)) {
    return {};
  }
  std::map<std::string, FileChange> changes_by_path;
  add_moves(source_path, target_path, changes_by_path);
  if ((flags & RENAME_EXCHANGE) != 0) {
    add_moves(target_path, source_path, changes_by_path);
  }
  std::vector<FileChange> changes;
  bool moves_only_markers = true;
  for (auto& [path, change] : changes_by_path) {
    const DirectoryEntry entry = open_directory_entry(path);
    change.path = path;
    change.end_offset = UINT64_MAX;
    change.previous_size = entry.get_size();
    moves_only_markers &= entry.get_size() == 0 && (entry.status.st_mode == 0 || S_ISREG(entry.status.st_mode));
    changes.push_back(std::move(change));
  }
  for (FileChange& change : changes) {
    change.flags = moves_only_markers ? 0 : change.flags;
  }
  return changes;
}

std::optional<FileChange> describe_link(const FileCall& call, const std::string& path) {
  // A file of O_TMPFILE has no other path than such a link.
  const FileDescriptor source =
      call.path.name.empty()
          ? FileDescriptor(::open(call.path.directory.c_str(), O_PATH | O_CLOEXEC))
          : resolve_caller_path(call.thread_id, call.path, (call.flags & AT_SYMLINK_FOLLOW) != 0).file;
  const std::string source_link = get_own_link(source);
  DirectoryEntry entry;
  if (::fstat(source.get(), &entry.status) != 0 || S_ISDIR(entry.status.st_mode) ||
      !is_on_same_mount(source_link, 0, path)) {
    return std::nullopt;
  }
  if (S_ISLNK(entry.status.st_mode)) {
    entry.link_target = read_link_target(source, "");
  } else if (S_ISREG(entry.status.st_mode)) {
    entry.file.reset(::open(source_link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    ::fstat(entry.file.get(), &entry.status);  // As in `open_directory_entry`.
  }
  const std::optional<ContentDigest> digest = entry.get_size() <= kMaxDigestedLinkSize || entry.status.st_nlink == 0
                                                  ? digest_file_range(entry.file.get(), 0, entry.get_size())
                                                  : std::nullopt;
  return FileChange{.end_offset = UINT64_MAX,
                    .growth = entry.get_size(),
                    .identity = entry.get_identity(),
                    .flags = kHasChangedContents | (entry.status.st_nlink > 0 ? uint64_t{kHasLinked} : 0) |
                             (digest ? 0 : uint64_t{kHasUnobservedWrites}),
                    .added_digest = digest.value_or(ContentDigest())};
}

}  // namespace floe
