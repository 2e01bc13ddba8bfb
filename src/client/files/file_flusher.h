// A cut must hold what libraries have buffered for a task's files. Ending the process achieves that for any library,
// but runs the program's exit and start again, which may change its files. So the process first flushes the files whose
// library libfloe knows, and the node ends it only for any other.
#pragma once

#include <floe/floe.h>

#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/files/cpp_streams.h"

namespace floe {

/// As wire::ReportFlushedFilesRequest.
struct FlushedFiles {
  std::vector<std::string> paths;
  bool has_unflushed_dataset = false;
  bool has_hidden_dataset = false;

  bool operator==(const FlushedFiles&) const = default;
};

/// For the thread that runs the steps, between two of them.
class FileFlusher {
 public:
  // As floe_set_file_flusher and floe_set_flushed_descriptors.
  void set_binding_flusher(floe_file_flusher flusher) { binding_flusher_ = flusher; }
  void set_flushed_descriptors(std::span<const int> descriptors) {
    flushed_descriptors_ = {descriptors.begin(), descriptors.end()};
  }

  /// False if `flush_files` would flush nothing. It makes no system call.
  bool may_have_files() const;
  /// Omits a file whose flush fails, and one for which another library or a child process may still hold data.
  FlushedFiles flush_files() { return flush_files(false, {}, {}); }
  /// The same at a save of an MPI rank, which no exit follows, so it flushes HDF5 files too. MPI has threads of its
  /// own, so the program must keep its others from using its files.
  FlushedFiles flush_rank_files();

 private:
  /// The caller has flushed the files of `dataset_paths` and of `unit_descriptors`.
  FlushedFiles flush_files(bool ignores_threads, std::set<std::string> dataset_paths,
                           const std::set<int>& unit_descriptors);
  /// Returns the descriptors of the C and C++ streams that are flushed.
  std::set<int> flush_streams(bool ignores_threads);
  bool flush_binding_file(int descriptor) const;

  floe_file_flusher binding_flusher_ = nullptr;
  std::set<int> flushed_descriptors_;
  CppStreams cpp_streams_;
};

/// The one that the bindings configure.
FileFlusher& get_file_flusher();

}  // namespace floe
