#include "linux/files/code_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <mutex>
#include <tuple>

#include "linux/disk/file_digest.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCachedDigestCount = 16384;

bool is_exempt(const fs::path& path) {
  constexpr auto kSystemDirectories =
      std::to_array<std::string_view>({"/usr/", "/lib/", "/lib64/", "/bin/", "/sbin/", "/etc/", "/proc/", "/dev/"});
  std::error_code error;
  return std::ranges::any_of(kSystemDirectories,
                             [&](std::string_view prefix) { return path.native().starts_with(prefix); }) ||
         path.filename() == "floe" || path.filename().native().starts_with("libfloe.") ||
         (path.parent_path().filename() == "floe" && fs::exists(path.parent_path() / "_library.py", error));
}

/// The tasks of one machine load the same files.
struct DigestCache {
  /// The device, the inode, the size and the change time.
  using Key = std::tuple<uint64_t, uint64_t, int64_t, int64_t, int64_t>;

  std::mutex mutex;
  std::map<Key, std::string> digests;
};

}  // namespace

std::optional<std::string> find_code_path(std::string_view path) {
  constexpr auto kSuffixes =
      std::to_array<std::string_view>({".py", ".pyc", ".so", ".sh", ".bash", ".pl", ".R", ".jl", ".lua", ".jar"});
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (name.find(".so.") == name.npos &&
      std::ranges::none_of(kSuffixes, [&](std::string_view suffix) { return name.ends_with(suffix); })) {
    return std::nullopt;
  }
  const fs::path directory = fs::path(path).parent_path();
  return directory.filename() == "__pycache__"
             ? (directory.parent_path() / name.substr(0, name.find('.'))).native() + ".py"
             : std::string(path);
}

std::optional<std::string> digest_code_file(const std::string& path) {
  static auto* const cache = new DigestCache();  // Never destroyed: nothing joins the threads that use it.
  struct stat status {};
  if (is_exempt(path) || ::stat(path.c_str(), &status) != 0) {
    return std::nullopt;
  }
  const DigestCache::Key key{status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                             status.st_ctim.tv_nsec};
  std::unique_lock lock(cache->mutex);
  if (const auto found = cache->digests.find(key); found != cache->digests.end()) {
    return found->second;
  }
  lock.unlock();
  const Result<std::string> digest = digest_file(path);
  if (!digest) {
    return std::nullopt;
  }
  lock.lock();
  if (cache->digests.size() >= kMaxCachedDigestCount) {
    cache->digests.clear();
  }
  return cache->digests[key] = *digest;
}

}  // namespace floe
