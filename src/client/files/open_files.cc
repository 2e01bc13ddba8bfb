#include "client/files/open_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/file_descriptor.h"
#include "client/interception/import_table.h"

namespace floe {
namespace {

constexpr off_t kSampleSize = 512;

/// Returns 0 if it is not open.
ino_t read_inode(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

/// By descriptor, when libfloe is loaded. A shell's redirections use low numbers.
const std::array<ino_t, 16> initial_inodes = []() noexcept {
  std::array<ino_t, 16> inodes{};
  for (int descriptor = STDERR_FILENO + 1; descriptor < std::ssize(inodes); ++descriptor) {
    inodes[descriptor] = read_inode(descriptor);
  }
  return inodes;
}();

/// `kind` is a part of the line that describes the lock in /proc/ID/fdinfo.
bool has_record_lock(const OpenFile& file, std::string_view kind) {
  return std::ranges::any_of(file.links, [&](const std::filesystem::path& link) {
    std::ifstream fields(link.parent_path().parent_path() / "fdinfo" / link.filename());
    for (std::string line; std::getline(fields, line);) {
      if (line.find("POSIX") != std::string::npos && line.find(kind) != std::string::npos) {
        return true;
      }
    }
    return false;
  });
}

// Closing any descriptor of a file releases the process's `fcntl` locks on it.
std::string read_sample(const OpenFile& file, bool is_at_end) {
  int descriptor = file.descriptors.empty() ? -1 : file.descriptors.front();
  FileDescriptor reader;
  if (descriptor < 0 || (::fcntl(descriptor, F_GETFL) & (O_ACCMODE | O_DIRECT)) != O_RDWR) {
    reader.reset(has_record_lock(file, "") ? -1 : ::open(file.links.front().c_str(), O_RDONLY | O_CLOEXEC));
    descriptor = reader.get();
  }
  struct stat status {};
  ::fstat(descriptor, &status);
  std::string bytes(kSampleSize, '\0');
  const off_t offset = is_at_end ? std::max<off_t>(status.st_size - kSampleSize, 0) : 0;
  bytes.resize(std::max<ssize_t>(::pread(descriptor, bytes.data(), bytes.size(), offset), 0));
  return bytes;
}

}  // namespace

OpenFileMap list_regular_files(const std::filesystem::path& directory) {
  OpenFileMap files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "fd", error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored;
    const std::string path = std::filesystem::read_symlink(entry->path(), ignored);
    struct stat link_status {};
    if (int descriptor = 0; path.starts_with('/') && !path.starts_with("/memfd:") && entry->is_regular_file(ignored) &&
                            absl::SimpleAtoi(entry->path().filename().native(), &descriptor) &&
                            ::lstat(entry->path().c_str(), &link_status) == 0) {
      files[path].links.push_back(entry->path());
      if ((link_status.st_mode & S_IWUSR) != 0) {
        files[path].descriptors.push_back(descriptor);
      }
    }
  }
  return files;
}

std::vector<std::filesystem::path> list_child_directories(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(directory / "task", error), end; !error && thread != end;
       thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (std::string child; children >> child;) {
      directories.emplace_back("/proc/" + child);
    }
  }
  return directories;
}

bool is_inherited_descriptor(int descriptor) {
  return descriptor < std::ssize(initial_inodes) && initial_inodes[descriptor] == read_inode(descriptor) &&
         is_symbol_imported("libfloe.so", "/libfloe");
}

bool has_write_lock(const OpenFile& file) { return has_record_lock(file, "WRITE"); }

std::string read_first_bytes(const OpenFile& file) { return read_sample(file, false); }

std::string read_last_bytes(const OpenFile& file) { return read_sample(file, true); }

}  // namespace floe
