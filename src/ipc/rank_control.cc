#include "ipc/rank_control.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/system_error.h"
#include "ipc/mapped_memory.h"
#include "ipc/rank_directory.h"

namespace floe::ipc {

Result<RankControl*> map_rank_control(const std::filesystem::path& path, bool must_create) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | (must_create ? O_CREAT : 0), S_IRUSR | S_IWUSR));
  // Allocated now, since a store to a full file system would raise SIGBUS.
  void* const address = file && ::fallocate(file.get(), 0, 0, sizeof(RankControl)) == 0
                            ? ::mmap(nullptr, sizeof(RankControl), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                            : MAP_FAILED;
  if (address == MAP_FAILED) {
    return make_system_error("cannot map {}", path.native());
  }
  RankControl* const control = must_create ? new (address) RankControl() : static_cast<RankControl*>(address);
  if (control->layout_version != RankControl::kLayoutVersion) {
    return make_error(ErrorCode::kConflict,
                      "the node's release uses version {} of a rank's memory, and this libfloe uses version {}",
                      control->layout_version, RankControl::kLayoutVersion);
  }
  return control;
}

void increment_and_wake(std::atomic<uint32_t>& count) {
  ++count;
  ::syscall(SYS_futex, &count, FUTEX_WAKE, INT_MAX);
}

void wait_for_increment(std::atomic<uint32_t>& count, uint32_t value, Duration timeout) {
  MappedMemory::wait_for_wake(count, value, FUTEX_BITSET_MATCH_ANY, timeout);
}

void store_message(RankControl::Message& destination, std::string_view text) {
  destination = {};
  text.copy(destination.data(), destination.size());
}

std::string load_message(const RankControl::Message& source) {
  return {source.data(), ::strnlen(source.data(), source.size())};
}

void store_flushed_paths(RankControl& control, const std::vector<std::string>& paths) {
  std::string text;
  for (const std::string& path : paths) {
    if (text.size() + path.size() + 2 <= control.flushed_paths.size()) {
      text += path + '\0';
    }
  }
  std::ranges::copy(text + '\0', control.flushed_paths.begin());
}

std::vector<std::string> load_flushed_paths(const RankControl& control) {
  std::vector<std::string> paths;
  for (std::string_view text(control.flushed_paths.data(), control.flushed_paths.size());
       !text.empty() && text.front() != '\0'; text.remove_prefix(std::min(paths.back().size() + 1, text.size()))) {
    paths.emplace_back(text.substr(0, text.find('\0')));
  }
  return paths;
}

Result<> empty_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directory(directory, error);  // The rank may have removed it.
  make_directories_writable(directory);
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;) {
    if (std::filesystem::remove_all(entry->path(), error); !error) {
      entry.increment(error);
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot empty {}: {}", directory.native(), error.message());
  }
  return Ok{};
}

}  // namespace floe::ipc
