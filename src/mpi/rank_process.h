#pragma once

#include <filesystem>
#include <span>

#include "ipc/frame.h"
#include "ipc/rank_control.h"
#include "ipc/rank_directory.h"
#include "mpi/pmi_relay.h"
#include "mpi/subprocess.h"

namespace floe::mpi {

/// The main function of a proxy: see mpi/launch.h. It exits with 0 once its agent says that the rank has finished.
int run_proxy(std::span<char*> arguments);

/// One rank at its agent: its directory, its RankControl and its process.
class RankProcess {
 public:
  /// Creates `directory`, with the links that mpirun executes. `variables` are defaults for the rank's environment.
  /// Fails with kConflict if another process uses it.
  Result<> create_directory(const std::filesystem::path& directory, Variables variables);

  const std::filesystem::path& get_restart_directory() const { return restart_directory_; }
  ipc::RankControl& get_control() const { return *control_; }
  /// The rank's, once it has started.
  const Variables& get_environment() const { return environment_; }

  /// Starts the rank if its proxy has sent its request. Does not block.
  Result<> start_if_requested(const std::string& program, const std::vector<std::string>& arguments);
  bool has_started() const { return process_.has_value(); }
  std::optional<int> poll_status() { return process_ ? process_->poll_status() : std::nullopt; }
  /// Makes the proxy exit with 0.
  void release_proxy();

  /// Returns why the launcher would have ended the rank by now, as in "called MPI_Abort", or "".
  std::string find_launcher_failure();
  bool has_aborted();
  /// Whether a process of the rank has entered MPI_Finalize since `clear_finalize_marker`.
  bool has_entered_finalize() const;
  void clear_finalize_marker();
  /// 0 unless the rank has started and `poll_status` has not reported its exit.
  pid_t get_process_id() const { return process_ && !process_->has_exited() ? process_->get_process_id() : 0; }

 private:
  std::filesystem::path restart_directory_;
  std::filesystem::path abort_marker_;
  std::filesystem::path finalize_marker_;
  ipc::RankDirectoryLock directory_lock_;
  ipc::RankControl* control_ = nullptr;
  Variables environment_;
  FileDescriptor listener_;
  FileDescriptor proxy_;
  std::optional<PmiRelay> relay_;
  ipc::FrameReader reader_;
  std::optional<Subprocess> process_;
};

}  // namespace floe::mpi
