#include "linux/files/caller_path.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <algorithm>
#include <climits>
#include <filesystem>

namespace floe {
namespace {

/// MAXSYMLINKS of Linux.
constexpr int kMaxFollowedLinkCount = 40;

/// `directory` is the root for an absolute `name`. Fails with ELOOP if it would have to follow a symbolic link.
FileDescriptor open_without_links(const FileDescriptor& directory, const std::string& name, int flags) {
  const open_how how{
      .flags = static_cast<uint64_t>(flags | O_PATH | O_CLOEXEC),
      .resolve = static_cast<uint64_t>(RESOLVE_NO_SYMLINKS | (name.starts_with('/') ? RESOLVE_IN_ROOT : 0))};
  long descriptor = -1;
  do {
    descriptor = ::syscall(SYS_openat2, directory.get(), name.c_str(), &how, sizeof(how));
  } while (descriptor < 0 && errno == EAGAIN);
  return FileDescriptor(static_cast<int>(descriptor));
}

FileDescriptor open_with_links(int directory, const std::string& name) {
  return FileDescriptor(::openat(directory, name.c_str(), O_PATH | O_CLOEXEC));
}

/// Follows the symbolic links of one path.
class CallerPathResolver {
 public:
  explicit CallerPathResolver(pid_t thread_id) : process_directory_(fmt::format("/proc/{}", thread_id)) {}

  /// `flags` are 0, O_NOFOLLOW or O_DIRECTORY, which also triggers an automount.
  ResolvedPath resolve_path(const FileDescriptor& directory, const std::string& name, int flags) {
    if (FileDescriptor file = open_without_links(directory, name, flags)) {
      return {std::move(file)};
    }
    if (errno != ELOOP && errno != ENOENT) {
      return {};
    }
    const std::filesystem::path path = name.substr(0, name.find_last_not_of('/') + 1);
    if (!path.has_filename()) {
      return {};
    }
    FileDescriptor parent =
        resolve_path(directory, path.has_parent_path() ? path.parent_path() : ".", O_DIRECTORY).file;
    if (!parent) {
      return {};
    }
    if (FileDescriptor file = open_without_links(parent, path.filename(), flags)) {
      return {std::move(file)};
    }
    return errno == ELOOP    ? follow_link(parent, path.filename(), flags)
           : errno == ENOENT ? ResolvedPath{.parent = std::move(parent), .name = path.filename()}
                             : ResolvedPath();
  }

 private:
  ResolvedPath follow_link(const FileDescriptor& parent, const std::string& name, int flags) {
    if (++followed_link_count_ > kMaxFollowedLinkCount) {
      return {};
    }
    // Only `self` and `thread-self` depend on who follows them. The other links in /proc are no text to resolve.
    if (struct statfs file_system{};
        ::fstatfs(parent.get(), &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC) {
      return {
          .file = open_with_links(parent.get(), name == "self" || name == "thread-self" ? process_directory_ : name),
          .is_process_link = true};
    }
    const std::string target = read_link_target(parent, name);
    return target.starts_with('/')
               ? resolve_path(open_with_links(AT_FDCWD, process_directory_ + "/root"), target, flags)
               : resolve_path(parent, target, flags);
  }

  const std::string process_directory_;
  int followed_link_count_ = 0;
};

}  // namespace

ResolvedPath resolve_caller_path(pid_t thread_id, const PathArgument& path, bool follows_link) {
  return CallerPathResolver(thread_id).resolve_path(open_with_links(AT_FDCWD, path.directory), path.name,
                                                    follows_link ? 0 : O_NOFOLLOW);
}

std::string read_link_target(const FileDescriptor& directory, const std::string& name) {
  std::string target(PATH_MAX, '\0');
  target.resize(std::max<ssize_t>(::readlinkat(directory.get(), name.c_str(), target.data(), target.size()), 0));
  return target;
}

std::string get_own_link(const FileDescriptor& file) { return fmt::format("/proc/thread-self/fd/{}", file.get()); }

}  // namespace floe
