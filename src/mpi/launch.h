// One start of a job's ranks by the site's mpirun.
//
// A *host* is a run of consecutive ranks on one machine, which communicate through shared memory. The agent of rank 0
// runs mpirun, which asks a *shell* to start its daemon on each other host. The shell only passes the command to the
// first agent of that host. For each rank, mpirun or its daemon starts a *proxy*, which passes its environment to the
// rank's agent. So every process descends from a task, and each rank is the child of its own.
#pragma once

#include <filesystem>
#include <span>

#include "base/file_descriptor.h"
#include "mpi/agent_group.h"
#include "mpi/subprocess.h"

namespace floe::mpi {

/// The values of argument 0 under which `floe` is a proxy or a shell. Each is a link in a rank's directory.
inline constexpr const char* kProxyName = "floe-mpi-proxy";
inline constexpr const char* kShellName = "floe-mpi-shell";

enum class MpiKind : uint8_t { kOpenMpi4, kOpenMpi5, kMpich };

/// Runs `launcher --version`. Fails for any other implementation.
Result<MpiKind> identify_launcher(const std::string& launcher);

/// The main function of a shell. `arguments` are those of rsh.
int run_shell(std::span<char*> arguments);

class Launch {
 public:
  /// A collective.
  explicit Launch(const AgentGroup& group);

  /// Selects the directories. All agents give the same `id`.
  void set_directory_id(uint64_t id) { id_ = id; }
  /// What the paths of all ranks' directories start with.
  std::string get_directory_prefix() const;
  /// The directory of `rank` on its machine.
  std::filesystem::path get_directory(uint32_t rank) const;
  /// The first rank of this agent's host.
  uint32_t get_host_rank() const { return host_rank_; }
  /// What this agent's rank needs besides the environment of its proxy.
  Variables get_rank_variables() const;

  /// For rank 0, once every agent has created its directory.
  Result<> start_launcher(const std::string& launcher);
  /// For rank 0: whether a shell has left a command for `start_daemons`.
  bool has_daemon_commands() const;
  /// A collective.
  Result<> start_daemons(const AgentGroup& group);
  /// Lets the shells exit. Call it once every rank has started: MPICH takes an earlier exit for a failure.
  void release_shells() { shell_lock_.reset(); }
  /// The open files of mpirun or its daemon that no restart needs.
  std::vector<std::string> list_temporary_files() const;
  /// 0 if this agent runs neither mpirun nor its daemon.
  pid_t get_process_id() const { return process_ ? process_->get_process_id() : 0; }
  /// The status of mpirun or the daemon, once it has exited. 0 for an agent that runs neither.
  std::optional<int> poll_status();
  const char* get_process_name() const { return rank_ == 0 ? "mpirun" : "the daemon of mpirun"; }

 private:
  /// For mpirun and its daemons.
  Variables get_launcher_environment() const;

  uint32_t rank_;
  uint64_t id_ = 0;
  /// The first rank of each host, and then the number of ranks.
  std::vector<uint32_t> host_ranks_;
  uint32_t host_rank_ = 0;
  bool is_oversubscribed_ = false;
  FileDescriptor shell_lock_;
  std::optional<Subprocess> process_;
};

}  // namespace floe::mpi
