#include "client/files/file_flusher.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <stdio_ext.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>

#include "client/files/file_buffers.h"
#include "client/files/fortran_units.h"
#include "client/files/hdf5_files.h"
#include "client/files/netcdf_datasets.h"
#include "client/files/program_threads.h"
#include "client/interception/file_kinds.h"
#include "client/interception/import_table.h"
#include "env/task_file_log.h"

namespace floe {
namespace {

struct OpenFile {
  /// Those that are open for writing.
  std::vector<int> descriptors;
  /// The links in /proc of all of its descriptors.
  std::vector<std::filesystem::path> links;
};

/// Returns the regular files of the process with the /proc `directory`, by their paths.
std::map<std::string, OpenFile> list_regular_files(const std::filesystem::path& directory) {
  std::map<std::string, OpenFile> files;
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

/// Removes the files that a descendant of the process with the /proc `directory` has open for writing.
void erase_files_of_children(const std::filesystem::path& directory, std::vector<std::string>& paths) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(directory / "task", error), end;
       !error && thread != end && !paths.empty(); thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (std::string child; children >> child;) {
      for (const auto& [path, file] : list_regular_files("/proc/" + child)) {
        if (!file.descriptors.empty()) {
          std::erase(paths, path);
        }
      }
      erase_files_of_children("/proc/" + child, paths);
    }
  }
}

bool has_record_lock(const std::filesystem::path& link) {
  std::ifstream fields(link.parent_path().parent_path() / "fdinfo" / link.filename());
  return std::count(std::istream_iterator<std::string>(fields), {}, "POSIX") > 0;
}

/// Empty if the process has locked the file with `fcntl`, since closing any descriptor would release that lock.
std::string read_signature(const OpenFile& file) {
  if (std::ranges::any_of(file.links, has_record_lock)) {
    return {};
  }
  std::string bytes(4, '\0');
  std::ifstream stream(file.links.front());
  bytes.resize(stream.read(bytes.data(), static_cast<std::streamsize>(bytes.size())).gcount());
  return bytes;
}

bool has_dataset_signature(const OpenFile& file) {
  const std::string bytes = read_signature(file);
  return bytes.starts_with("CDF") || bytes == "\x89HDF";
}

/// A compressor may write through a stream, and keeps records in a buffer of its own.
bool may_be_compressed(const std::string& path, const OpenFile& file) {
  constexpr auto kSignatures =
      std::to_array<std::string_view>({"\x1f\x8b", "BZh", "\xfd\x37zX", "\x28\xb5\x2f\xfd", "PK\3\4"});
  const std::string bytes = read_signature(file);
  // libbz2 writes nothing before its first block is full.
  return has_compressed_suffix(path) ||
         (bytes.empty()
              ? is_symbol_imported("BZ2_bzWrite", "/libbz2") || is_symbol_imported("BZ2_bzwrite", "/libbz2") ||
                    is_symbol_imported("5boost9iostreams", "/libboost_iostreams")
              : std::ranges::any_of(kSignatures, [&](std::string_view text) { return bytes.starts_with(text); }));
}

bool is_standard_stream(const FILE* stream) { return stream == stdout || stream == stderr; }

}  // namespace

bool FileFlusher::may_have_files() const {
  bool has_stream = false;
  visit_c_streams([&](FILE* stream) { has_stream |= !is_standard_stream(stream) && ::__fwritable(stream) != 0; });
  return has_stream || binding_flusher_ != nullptr || !flushed_descriptors_.empty() || has_open_datasets();
}

// Each binding flushes its own buffers of stdout and stderr after a step.
std::set<int> FileFlusher::flush_streams(bool ignores_threads) {
  std::set<int> descriptors;
  std::set<FILE*> unused_streams;
  visit_c_streams([&](FILE* stream) {
    if (::__fwritable(stream) == 0 || classify_output(::fileno_unlocked(stream)) != OutputKind::kRegularFile) {
      return;
    }
    if (::__fbufsize(stream) == 0 && !is_standard_stream(stream)) {
      unused_streams.insert(stream);
    } else if (std::fflush(stream) == 0) {
      descriptors.insert(::fileno_unlocked(stream));
    }
  });
  descriptors.merge(cpp_streams_.flush_owners(unused_streams, ignores_threads));
  return descriptors;
}

// libgfortran reports no failure of a flush, so only errno shows it.
bool FileFlusher::flush_binding_file(int descriptor) const {
  errno = 0;
  return binding_flusher_ != nullptr && binding_flusher_(descriptor) != 0 && errno != ENOSPC && errno != EDQUOT &&
         errno != EFBIG && errno != EIO;
}

FlushedFiles FileFlusher::flush_rank_files() {
  std::set<std::string> hdf5_paths;
  const bool are_hdf5_files_flushed = flush_hdf5_files(hdf5_paths);
  FlushedFiles result = flush_files(true, std::move(hdf5_paths), flush_fortran_units());
  result.has_unflushed_dataset |= !are_hdf5_files_flushed;
  return result;
}

FlushedFiles FileFlusher::flush_files(bool ignores_threads, std::set<std::string> dataset_paths,
                                      const std::set<int>& unit_descriptors) {
  const std::map<std::string, OpenFile> files = list_regular_files("/proc/self");
  FlushedFiles result;
  if (has_open_datasets()) {
    result.has_unflushed_dataset = (!ignores_threads && has_other_program_threads()) || !flush_datasets(dataset_paths);
    result.has_hidden_dataset = std::cmp_greater(
        count_open_datasets(),
        std::ranges::count_if(files, has_dataset_signature, [](const auto& entry) { return entry.second; }));
  }
  const std::set<int> stream_descriptors = flush_streams(ignores_threads);
  for (const auto& [path, file] : files) {
    const auto is_flushed = [&](int descriptor) {
      return flushed_descriptors_.contains(descriptor) ||
             (stream_descriptors.contains(descriptor) && !may_be_compressed(path, file));
    };
    // Datasets and Fortran units are found by their paths, so a second descriptor may belong to something else.
    if (!file.descriptors.empty() &&
        (std::ranges::all_of(file.descriptors, is_flushed) ||
         (file.links.size() == 1 && !stream_descriptors.contains(file.descriptors.front()) &&
          (dataset_paths.contains(path) || unit_descriptors.contains(file.descriptors.front()) ||
           flush_binding_file(file.descriptors.front()))))) {
      result.paths.push_back(path);
    }
  }
  erase_files_of_children("/proc/self", result.paths);
  return result;
}

}  // namespace floe
