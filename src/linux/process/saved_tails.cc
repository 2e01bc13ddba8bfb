#include "linux/process/saved_tails.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

std::filesystem::path get_tail_directory(const std::filesystem::path& path) { return path.native() + ".floe-removed"; }

/// Writes at the position of `destination`. Sets errno on failure.
bool copy_and_sync(int source, uint64_t offset, uint64_t end_offset, int destination) {
  for (auto position = static_cast<off_t>(offset); static_cast<uint64_t>(position) < end_offset;) {
    errno = ENODATA;
    if (::sendfile(destination, source, &position, end_offset - position) <= 0) {
      return false;
    }
  }
  return ::fsync(destination) == 0;
}

Result<PinnedDirectory> open_tail_directory(const std::filesystem::path& path, CreationMode mode) {
  Result<PinnedDirectory> directory = PinnedDirectory::open_owned(get_tail_directory(path), mode);
  if (directory) {
    ::chmod(directory->get_entry_path().c_str(), S_IRWXU);  // Earlier releases gave it the mode of the umask.
  }
  return directory;
}

}  // namespace

std::vector<SavedTail> list_saved_tails(const std::filesystem::path& path) {
  std::vector<SavedTail> tails;
  Result<PinnedDirectory> opened = open_tail_directory(path, CreationMode::kOpenExisting);
  if (!opened) {
    return tails;
  }
  const auto directory = std::make_shared<const PinnedDirectory>(*std::move(opened));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory->get_entry_path(), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const DirectoryEntry tail = open_directory_entry(entry->path());
    if (uint64_t offset = 0;
        check_private_file(tail.file.get(), name) && absl::SimpleAtoi(name.substr(0, name.find('-')), &offset)) {
      tails.push_back({entry->path(), offset, offset + tail.get_size(), directory});
    }
  }
  std::ranges::sort(tails, std::greater(), &SavedTail::offset);
  return tails;
}

Result<> save_tail(const std::filesystem::path& path, int file, uint64_t offset, uint64_t end_offset,
                   uint64_t version) {
  const Result<PinnedDirectory> directory = open_tail_directory(path, CreationMode::kCreateMissing);
  FLOE_RETURN_IF_ERROR(directory);
  const std::string tail_path = directory->get_entry_path(fmt::format("{}-{:016x}", offset, version));
  std::string temporary_path = directory->get_entry_path("partial.XXXXXX");
  const FileDescriptor tail(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (tail && copy_and_sync(file, offset, end_offset, tail.get()) &&
      ::rename(temporary_path.c_str(), tail_path.c_str()) == 0 && sync_directory(directory->get_entry_path())) {
    return Ok{};
  }
  Error failure = make_system_error(
      "cannot save the records of later cuts in {} (two checkpoints expire such cuts, unless they are pinned)",
      directory->get_path().native());
  ::unlink(temporary_path.c_str());
  return failure;
}

Result<> write_tail(const SavedTail& tail, uint64_t first_offset, int file) {
  if (first_offset >= tail.end_offset) {
    return Ok{};
  }
  const uint64_t size = tail.end_offset - tail.offset;
  const FileDescriptor source(::open(tail.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!source || ::lseek(file, static_cast<off_t>(first_offset), SEEK_SET) < 0 ||
      !copy_and_sync(source.get(), first_offset - tail.offset, size - 1, file) ||
      !copy_and_sync(source.get(), size - 1, size, file)) {
    return make_system_error("cannot copy back the records in {}",
                             (tail.directory->get_path() / tail.path.filename()).native());
  }
  return Ok{};
}

bool have_same_bytes(const SavedTail& left, const SavedTail& right, uint64_t end_offset) {
  constexpr uint64_t kBlockSize = 1 << 20;
  for (uint64_t offset = std::max(left.offset, right.offset); offset < end_offset; offset += kBlockSize) {
    const auto read_block = [offset, size = std::min(kBlockSize, end_offset - offset)](const SavedTail& tail) {
      std::string block(size, '\0');
      std::ifstream(tail.path)
          .seekg(static_cast<std::streamoff>(offset - tail.offset))
          .read(block.data(), std::ssize(block));
      return block;
    };
    if (read_block(left) != read_block(right)) {
      return false;
    }
  }
  return true;
}

void remove_saved_tails(const std::filesystem::path& path) {
  for (const SavedTail& tail : list_saved_tails(path)) {
    ::unlink(tail.path.c_str());
  }
  ::rmdir(get_tail_directory(path).c_str());
}

}  // namespace floe
