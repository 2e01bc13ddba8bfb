#pragma once

#include <cstdint>
#include <cstdio>
#include <map>
#include <set>

namespace floe {

/// Remembers which C++ stream owns each C stream, since finding it means a search of the process's memory.
class CppStreams {
 public:
  /// `streams` have never used their buffers, so each belongs to a C++ stream or has no data. Returns the descriptors
  /// of those that are known to hold no data afterwards. Without `ignores_threads`, it flushes none if the program has
  /// other threads.
  std::set<int> flush_owners(const std::set<FILE*>& streams, bool ignores_threads);
  /// Whether the last `flush_owners` had the stream of `descriptor`, and a search of all private memory found no
  /// C++ stream that owns it.
  bool has_no_owner(int descriptor) const;

 private:
  /// The addresses at which the objects store each stream. It is 0 if none was found.
  std::map<FILE*, uintptr_t> address_by_stream_;
  /// Those whose owner may be in a mapping that the search has omitted.
  std::set<FILE*> unsearched_streams_;
};

/// Whether a file stream of libstdc++ may be open for writing.
bool has_cpp_file_stream();

/// Flushes the file streams of the shared libstdc++ that the program never destroys, such as one from `new`, or a local
/// one of a function that calls `exit`. For the exit of the process.
void flush_unclosed_streams();

}  // namespace floe
