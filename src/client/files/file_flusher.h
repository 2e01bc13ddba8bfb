// A cut must hold what libraries have buffered for a task's files. Ending the process achieves that for any library,
// but runs the program's exit and start again, which may change its files. So the process first flushes the files whose
// library libfloe knows. A freeze ends it for any other file, and a checkpoint names that file.
#pragma once

#include <floe/floe.h>

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/files/cpp_streams.h"
#include "client/files/open_files.h"

namespace floe {

/// As wire::ReportFlushedFilesRequest.
struct FlushedFiles {
  std::vector<std::string> paths;
  std::vector<std::string> presumed_paths;
  bool has_unflushed_dataset = false;
  bool has_hidden_dataset = false;

  bool operator==(const FlushedFiles&) const = default;
};

enum class FlushOccasion : uint8_t {
  /// No cut has asked for it, so no file gets bytes that the program would not write.
  kStepBoundary,
  /// It also ends the members of compressed files, and marks HDF5 files as closed.
  kCut,
  /// The same at a save of an MPI rank, where the flush of a parallel file is collective. MPI has threads of its own,
  /// so
  /// the program must keep its others from using its files.
  kRankSave
};

/// For the thread that runs the steps, between two of them.
class FileFlusher {
 public:
  // As floe_set_file_flusher, floe_set_library_flusher and floe_set_flushed_descriptors.
  void set_binding_flusher(floe_file_flusher flusher) { binding_flusher_ = flusher; }
  void set_library_flusher(floe_library_flusher flusher) { library_flusher_ = flusher; }
  void set_flushed_descriptors(std::span<const int> descriptors) {
    flushed_descriptors_ = {descriptors.begin(), descriptors.end()};
  }

  /// False if `flush_files` would flush nothing. It makes no system call.
  bool may_have_files() const;
  /// Omits a file whose flush fails, and one for which another library or a child process may still hold data.
  FlushedFiles flush_files(FlushOccasion occasion);
  /// Call it before the program runs again. It makes no system call unless `flush_files` has run since the last call.
  void resume_files();

 private:
  enum class Certainty : uint8_t { kUnflushed, kPresumed, kKnown };
  struct Flush;

  /// Returns the descriptors of the C and C++ streams that are flushed.
  std::set<int> flush_streams(bool ignores_threads);
  Certainty flush_file(Flush& flush, const std::string& path, const OpenFile& file);
  Certainty flush_descriptor(Flush& flush, const std::string& path, const OpenFile& file, int descriptor) const;
  static void flush_output(const Flush& flush, FlushedFiles& result);
  /// Returns false if a new process could not open the file.
  bool mark_hdf5_file_closed(const Flush& flush, int descriptor);

  floe_file_flusher binding_flusher_ = nullptr;
  floe_library_flusher library_flusher_ = nullptr;
  std::set<int> flushed_descriptors_;
  CppStreams cpp_streams_;
  /// The status flags that `mark_hdf5_file_closed` has cleared, by descriptor.
  std::map<int, uint8_t> hdf5_status_flags_;
  bool has_flushed_ = false;
  /// The last flush has found a file such as one of HDF5, which `may_have_files` could not see.
  bool has_presumed_files_ = false;
};

/// The one that the bindings configure.
FileFlusher& get_file_flusher();

}  // namespace floe
