#pragma once

#include <memory>

#include "env/clock.h"
#include "env/shared_files.h"

namespace floe {

/// Like `SharedFiles::read_file`, on the calling thread.
Result<Buffer> read_whole_file(const std::string& path, uint64_t max_size);

/// The SharedFiles of a real node. Each operation has an isolated thread, so a hung file server delays neither another
/// operation nor the start of the node's next process.
class PosixSharedFiles final : public SharedFiles, public AsyncScope {
 public:
  explicit PosixSharedFiles(Clock& clock) : clock_(clock) {}

  Future<> create_directory(std::string path) override;
  Future<std::vector<std::string>> list_names(std::string directory) override;
  Future<> create_file(std::string path, std::vector<Buffer> parts) override;
  Future<> publish_file(std::string path, std::vector<Buffer> parts, std::string new_path) override;
  Future<> check_file_exists(std::string path) override;
  Future<Buffer> read_file(std::string path, uint64_t max_size) override;
  Future<> remove_files(std::vector<std::string> paths) override;

 private:
  template <typename T>
  Future<T> run_on_thread(Function<Result<T>()> operation);

  Clock& clock_;
  size_t thread_count_ = 0;
};

}  // namespace floe
