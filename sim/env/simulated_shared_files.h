#pragma once

#include <map>
#include <set>

#include "env/clock.h"
#include "env/random.h"
#include "env/shared_files.h"

namespace floe::sim {

/// The file server that holds backups. It loses no write.
struct SimulatedFileServer {
  std::set<std::string> directories;
  /// By path.
  std::map<std::string, Buffer> files;
  /// Each step of an operation takes a random time up to this.
  Duration max_latency = 2ms;
  /// The probability that a step fails.
  double error_probability = 0;
  /// The operations of these nodes wait.
  std::set<size_t> hung_nodes;
  /// These nodes lack the mount.
  std::set<size_t> unmounted_nodes;
  Random random;
};

/// One process's mount of the server. A crash ends each operation after any of its steps.
class SimulatedSharedFiles final : public SharedFiles, public AsyncScope {
 public:
  SimulatedSharedFiles(Clock& clock, SimulatedFileServer& server, size_t node_index)
      : clock_(clock), server_(server), node_index_(node_index) {}

  Future<> create_directory(std::string path) override;
  Future<std::vector<std::string>> list_names(std::string directory) override;
  Future<> create_file(std::string path, std::vector<Buffer> parts) override;
  Future<> publish_file(std::string path, std::vector<Buffer> parts, std::string new_path) override;
  Future<> check_file_exists(std::string path) override;
  Future<Buffer> read_file(std::string path, uint64_t max_size) override;
  Future<> remove_files(std::vector<std::string> paths) override;

 private:
  Future<> wait_for_step(std::string path);
  Result<> check_exists(const std::string& path) const;
  /// Like a write through an open descriptor, it succeeds with no effect if the file has been removed.
  void fill_file(const std::string& path, std::vector<Buffer> parts);

  Clock& clock_;
  SimulatedFileServer& server_;
  const size_t node_index_;
};

}  // namespace floe::sim
