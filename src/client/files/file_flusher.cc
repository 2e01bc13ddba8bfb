#include "client/files/file_flusher.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <optional>

#include "client/files/buffering_libraries.h"
#include "client/files/file_buffers.h"
#include "client/files/fortran_units.h"
#include "client/files/gzip_streams.h"
#include "client/files/hdf5_files.h"
#include "client/files/netcdf_datasets.h"
#include "client/files/output_filters.h"
#include "client/files/program_threads.h"
#include "client/files/tee_filters.h"
#include "client/files/write_origins.h"
#include "client/interception/file_kinds.h"
#include "client/interception/import_table.h"
#include "env/task_file_log.h"
#include "ipc/unobserved_call.h"

namespace floe {
namespace {

constexpr Duration kFilterTimeoutAtCut = 2s;
constexpr Duration kFilterTimeoutAfterStep = 100ms;
constexpr std::string_view kHdf5Signature = "\x89HDF";

/// Removes the files that a descendant of the process with the /proc `directory` has open for writing.
void erase_files_of_children(const std::filesystem::path& directory, FlushedFiles& flushed) {
  for (const std::filesystem::path& child : list_child_directories(directory)) {
    for (const auto& [path, file] : list_regular_files(child)) {
      if (!file.descriptors.empty()) {
        std::erase(flushed.paths, path);
        std::erase(flushed.presumed_paths, path);
      }
    }
    erase_files_of_children(child, flushed);
  }
}

bool has_dataset_signature(const OpenFile& file) {
  const std::string bytes = read_first_bytes(file);
  return bytes.starts_with("CDF") || bytes.starts_with(kHdf5Signature);
}

/// Whether the file has a format that only a library writes. That library may be a part of the program's executable.
bool has_library_format(const std::string& path, const OpenFile& file) {
  constexpr auto kSignatures = std::to_array<std::string_view>(
      {kHdf5Signature, "CDF\1", "CDF\2", "CDF\5", "SIMPLE  =", "PK\3\4", "PAR1", "ARROW1", "\x04\x22\x4d\x18"});
  const std::string bytes = read_first_bytes(file);
  // libbz2 writes nothing before its first block is full.
  return has_compressed_suffix(path) || has_compressed_signature(bytes) ||
         std::ranges::any_of(kSignatures, [&](std::string_view text) { return bytes.starts_with(text); }) ||
         (bytes.empty() &&
          (is_symbol_imported("BZ2_bzWrite", "/libbz2") || is_symbol_imported("BZ2_bzwrite", "/libbz2")));
}

/// A library that buffers text writes blocks, which rarely end with a line. An empty file is
/// usually a log of errors.
bool ends_with_text_line(const OpenFile& file) {
  const std::string bytes = read_last_bytes(file);
  if (std::error_code error; bytes.empty() && std::filesystem::is_empty(file.links.front(), error)) {
    return !is_symbol_imported("xmlTextWriter", "/libxml2") && !is_symbol_imported("ffinit", "/libcfitsio");
  }
  return bytes.ends_with('\n') && bytes.find('\0') == std::string::npos;
}

/// Whether `path` is an SQLite database or its journal, and this process has no transaction that writes to it.
bool is_idle_database(std::string path, const OpenFileMap& files) {
  if (path.ends_with("-wal") || path.ends_with("-shm") || path.ends_with("-journal")) {
    path.resize(path.rfind('-'));
  }
  const auto database = files.find(path);
  const auto index = files.find(path + "-shm");
  return database != files.end() && read_first_bytes(database->second).starts_with("SQLite format 3") &&
         !has_write_lock(database->second) && (index == files.end() || !has_write_lock(index->second));
}

// libgfortran reports no failure of a flush, so only errno shows it.
bool run_checked_flush(const auto& flush) {
  errno = 0;
  return flush() && errno != ENOSPC && errno != EDQUOT && errno != EFBIG && errno != EIO;
}

/// Whether the process has opened a path such as /dev/stdout.
bool has_second_output_stream() {
  std::error_code error;
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/fd", error), [](const auto& entry) {
    const int descriptor = std::stoi(entry.path().filename());
    return descriptor > STDERR_FILENO && !is_node_output_pipe(descriptor) &&
           classify_output(descriptor) == OutputKind::kStandardStream;
  });
}

bool is_standard_stream(const FILE* stream) { return stream == stdout || stream == stderr; }

}  // namespace

/// The state of one call of `flush_files`.
struct FileFlusher::Flush {
  FlushOccasion occasion;
  OpenFileMap files = list_regular_files("/proc/self");
  std::set<std::string> netcdf_paths;
  /// Set once the HDF5 files have been flushed.
  std::optional<std::set<std::string>> hdf5_paths;
  std::set<int> stream_descriptors;
  /// Those for which the binding knows that a library still holds records.
  std::set<std::string> buffered_paths;

  bool is_for_cut() const { return occasion != FlushOccasion::kStepBoundary; }
  /// Whether no other thread can be inside a library that has no lock.
  bool may_call_libraries() const { return occasion == FlushOccasion::kRankSave || are_program_threads_idle(); }
  /// Another thread may have records in a queue, which only the exit would write.
  Certainty get_library_certainty() const {
    return occasion == FlushOccasion::kRankSave || !has_other_program_threads() ? Certainty::kKnown
                                                                                : Certainty::kPresumed;
  }
};

bool FileFlusher::may_have_files() const {
  bool has_stream = false;
  visit_c_streams([&](FILE* stream) { has_stream |= !is_standard_stream(stream) && ::__fwritable(stream) != 0; });
  return has_stream || has_presumed_files_ || binding_flusher_ != nullptr || library_flusher_ != nullptr ||
         !flushed_descriptors_.empty() || has_open_datasets();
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

FileFlusher::Certainty FileFlusher::flush_descriptor(Flush& flush, const std::string& path, const OpenFile& file,
                                                     int descriptor) const {
  if (flushed_descriptors_.contains(descriptor)) {
    return Certainty::kKnown;
  }
  if (flush.stream_descriptors.contains(descriptor)) {
    if (has_library_format(path, file) || (descriptor > STDERR_FILENO && has_unknown_stream_runtime())) {
      return Certainty::kUnflushed;
    }
    if (descriptor > STDERR_FILENO && has_unknown_library()) {
      return is_written_by_program(descriptor) || ends_with_text_line(file) ? Certainty::kPresumed
                                                                            : Certainty::kUnflushed;
    }
    return has_cpp_file_stream() ? flush.get_library_certainty() : Certainty::kKnown;
  }
  // It is a C stream that the program has not used yet.
  if (cpp_streams_.has_no_owner(descriptor) && !has_library_format(path, file) && !has_unknown_stream_runtime()) {
    return Certainty::kPresumed;
  }
  // Datasets and Fortran units are found by their paths, so a second descriptor may belong to something else.
  const bool is_only_descriptor = file.links.size() == 1;
  if (is_only_descriptor && flush.netcdf_paths.contains(path)) {
    return flush.get_library_certainty();
  }
  if (is_only_descriptor && binding_flusher_ != nullptr &&
      run_checked_flush([&] { return binding_flusher_(descriptor) != 0; })) {
    return Certainty::kKnown;
  }
  const int library_result = library_flusher_ == nullptr ? 0 : library_flusher_(descriptor, flush.is_for_cut() ? 1 : 0);
  if (library_result < 0) {
    flush.buffered_paths.insert(path);
  }
  if (library_result != 0) {
    return library_result > 0 ? Certainty::kPresumed : Certainty::kUnflushed;
  }
  if (is_only_descriptor && flush.is_for_cut() && flush.may_call_libraries() &&
      (run_checked_flush([&] { return flush_fortran_unit(descriptor); }) ||
       (!has_dataset_signature(file) && finish_gzip_member(descriptor)))) {
    return Certainty::kPresumed;
  }
  bool has_stream = false;
  visit_c_streams([&](FILE* stream) { has_stream |= ::fileno_unlocked(stream) == descriptor; });
  const bool may_be_unit = (::fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0 && has_fortran_runtime();
  const bool may_be_gzip_stream = read_first_bytes(file).empty() && is_symbol_imported("gzopen", "/libz");
  const bool may_have_library =
      !is_inherited_descriptor(descriptor) &&
      (may_be_unit || may_be_gzip_stream || (has_unknown_library() && !is_written_by_program(descriptor)));
  return has_stream || may_have_library || has_library_format(path, file) || has_unknown_descriptor_runtime()
             ? Certainty::kUnflushed
             : Certainty::kPresumed;
}

bool FileFlusher::mark_hdf5_file_closed(const Flush& flush, int descriptor) {
  const uint8_t flags = read_hdf5_status_flags(descriptor);
  if (flags == 0) {
    return true;
  }
  hdf5_status_flags_[descriptor] = flags;
  return flush.is_for_cut() && write_hdf5_status_flags(descriptor, 0);
}

FileFlusher::Certainty FileFlusher::flush_file(Flush& flush, const std::string& path, const OpenFile& file) {
  if (is_idle_database(path, flush.files)) {
    return Certainty::kPresumed;
  }
  Certainty certainty = Certainty::kKnown;
  for (const int descriptor : file.descriptors) {
    certainty = std::min(certainty, flush_descriptor(flush, path, file, descriptor));
  }
  if (certainty == Certainty::kKnown || flush.netcdf_paths.contains(path) || flush.buffered_paths.contains(path)) {
    return certainty;
  }
  const std::string signature = read_first_bytes(file);
  if (!flush.hdf5_paths && signature.starts_with(kHdf5Signature)) {
    flush.hdf5_paths.emplace();
    run_beside_program_threads([&] { flush_hdf5_files(*flush.hdf5_paths); });
  }
  if (flush.hdf5_paths && flush.hdf5_paths->contains(path) && file.links.size() == 1) {
    return mark_hdf5_file_closed(flush, file.descriptors.front()) ? Certainty::kPresumed : Certainty::kUnflushed;
  }
  // These libraries may write through a binding's file, which does not see them.
  const bool has_hidden_writer =
      signature.starts_with(kHdf5Signature) || signature.starts_with("PAR1") || signature.starts_with("ARROW1");
  return has_hidden_writer ? Certainty::kUnflushed : certainty;
}

// The node lists "/dev/stdout" as open if the output has a second stream or a filter.
void FileFlusher::flush_output(const Flush& flush, FlushedFiles& result) {
  const bool has_second_stream = has_second_output_stream();
  const bool is_stream_flushed = has_second_stream && flush.is_for_cut() && flush.may_call_libraries();
  if (is_stream_flushed) {
    flush_unclosed_streams();
    flush_fortran_output();
  }
  const DrainedFilters filters = drain_tee_filters(flush.is_for_cut() ? kFilterTimeoutAtCut : kFilterTimeoutAfterStep);
  std::ranges::copy_if(filters.paths, std::back_inserter(result.paths),
                       [&](const std::string& path) { return !flush.files.contains(path); });
  if (filters.are_all_drained && (has_second_stream ? is_stream_flushed : filters.has_filter)) {
    (has_second_stream ? result.presumed_paths : result.paths).emplace_back("/dev/stdout");
  }
}

FlushedFiles FileFlusher::flush_files(FlushOccasion occasion) {
  has_flushed_ = true;
  observe_write_origins();
  Flush flush{occasion};
  FlushedFiles result;
  if (occasion == FlushOccasion::kRankSave) {
    result.has_unflushed_dataset = !flush_hdf5_files(flush.hdf5_paths.emplace());
    flush_fortran_output();
  }
  if (has_open_datasets()) {
    result.has_hidden_dataset = std::cmp_greater(
        count_open_datasets(),
        std::ranges::count_if(flush.files, has_dataset_signature, [](const auto& entry) { return entry.second; }));
    bool are_flushed = false;
    const auto flush_netcdf = [&] { are_flushed = flush_datasets(flush.netcdf_paths); };
    // A dataset without a descriptor has no path that could tell the node of a presumed flush.
    if (flush.get_library_certainty() == Certainty::kKnown) {
      flush_netcdf();
    } else if (!result.has_hidden_dataset) {
      run_beside_program_threads(flush_netcdf);
    }
    result.has_unflushed_dataset |= !are_flushed;
  }
  flush.stream_descriptors = flush_streams(has_cpp_file_stream() && flush.may_call_libraries());
  for (const auto& [path, file] : flush.files) {
    if (const Certainty certainty = file.descriptors.empty() ? Certainty::kUnflushed : flush_file(flush, path, file);
        certainty != Certainty::kUnflushed) {
      (certainty == Certainty::kKnown ? result.paths : result.presumed_paths).push_back(path);
    }
  }
  erase_files_of_children("/proc/self", result);
  has_presumed_files_ = !result.presumed_paths.empty();
  flush_output(flush, result);
  return result;
}

void FileFlusher::resume_files() {
  advance_write_step();
  if (std::exchange(has_flushed_, false)) {
    ::syscall(SYS_ftruncate, STDIN_FILENO, ipc::kResumptionNoticeLength);
    for (const auto& [descriptor, flags] : std::exchange(hdf5_status_flags_, {})) {
      if (read_hdf5_status_flags(descriptor) == 0) {
        write_hdf5_status_flags(descriptor, flags);
      }
    }
  }
}

}  // namespace floe
