#pragma once

#include "base/file_descriptor.h"
#include "cli/files.h"

namespace floe::cli {

/// A file that is written sequentially, and that appears at its path only when it is complete and durable.
/// If the path names a pipe, a device or a descriptor of a process, that is written directly.
class OutputFile {
 public:
  static Result<OutputFile> open(const Path& path);

  OutputFile(OutputFile&&) = default;
  /// Without `commit`, removes what was written.
  ~OutputFile();

  bool is_standard_output() const { return is_standard_output_; }
  Result<> append(std::string_view bytes) { return write_all(descriptor_.get(), bytes, path_); }
  bool can_truncate() const { return !temporary_path_.empty(); }
  /// Discards what was appended. Requires `can_truncate`.
  Result<> truncate();
  Result<> commit();

 private:
  OutputFile() = default;

  Path path_;
  Path temporary_path_;  ///< Empty if `path_` is written directly.
  FileDescriptor descriptor_;
  bool is_standard_output_ = false;
};

}  // namespace floe::cli
