#include "mpi/launch.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/hash.h"
#include "base/system_error.h"
#include "ipc/process_tree.h"
#include "ipc/rank_directory.h"
#include "mpi/process_files.h"

namespace floe::mpi {
namespace {

namespace fs = std::filesystem;

/// The name of a host for mpirun is this and its first rank. A shell stores its command in a file of that name.
constexpr std::string_view kHostNamePrefix = "floe-host-";
/// The shells wait for the lock of this file, in the directory of rank 0.
constexpr const char* kShellLockName = "shell-lock";
constexpr uint64_t kGatheredValueMask = (uint64_t{1} << 52) - 1;

std::string read_first_line(const fs::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

/// Equal for processes that can share memory, a loopback interface and process ids.
uint64_t hash_machine() {
  std::string identity = read_first_line("/proc/sys/kernel/random/boot_id");
  for (const char* path : {"/proc/self/ns/net", "/proc/self/ns/pid", "/dev/shm"}) {
    struct stat status {};
    ::stat(path, &status);
    identity += fmt::format(" {} {}", status.st_dev, status.st_ino);
  }
  return hash_bytes(identity + read_first_line("/proc/sys/kernel/hostname"));
}

std::vector<fs::path> list_daemon_commands(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().filename().native().starts_with(kHostNamePrefix) && !entry.path().has_extension()) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

/// MPICH 5 ignores $TMPDIR for these.
void add_temporary_files(pid_t process_id, std::vector<std::string>& paths) {
  std::ranges::copy_if(list_open_paths(process_id), std::back_inserter(paths),
                       [](const std::string& path) { return path.starts_with("/tmp/hydra_hwloc_xmlfile_"); });
  ipc::visit_children(process_id, [&](pid_t child_id) { add_temporary_files(child_id, paths); });
}

}  // namespace

Result<MpiKind> identify_launcher(const std::string& launcher) {
  const Result<std::string> version =
      Subprocess::read_output({.program = launcher, .arguments = {launcher, "--version"}});
  if (!version) {
    return make_error(ErrorCode::kSystem, "`{} --version` failed: {}", launcher, version.error().message);
  }
  if (absl::StrContains(*version, "Open MPI") || absl::StrContains(*version, "OpenRTE")) {
    // As in "mpirun (Open MPI) 5.0.11".
    return std::strtol(&(*version)[version->find(')') + 1], nullptr, 10) >= 5 ? MpiKind::kOpenMpi5 : MpiKind::kOpenMpi4;
  }
  if (absl::StrContains(*version, "HYDRA")) {
    return MpiKind::kMpich;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is the launcher of neither Open MPI nor MPICH", launcher);
}

int run_shell(std::span<char*> arguments) {
  const auto host =
      std::ranges::find_if(arguments, [](std::string_view text) { return text.starts_with(kHostNamePrefix); });
  if (host == arguments.end()) {
    fmt::print(stderr, "floe: mpirun asked for a host that is not the job's: {}\n", fmt::join(arguments, " "));
    return EXIT_FAILURE;
  }
  const fs::path path = fs::path(arguments.front()).replace_filename(*host);
  const fs::path temporary_path = path.native() + ".new";
  std::ofstream file(temporary_path);
  file << fmt::to_string(fmt::join(host + 1, arguments.end(), " "));
  file.close();
  if (!file || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return EXIT_FAILURE;
  }
  const FileDescriptor lock(::open((path.parent_path() / kShellLockName).c_str(), O_RDONLY | O_CLOEXEC));
  TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_SH));
  return EXIT_SUCCESS;
}

Launch::Launch(const AgentGroup& group) : rank_(group.get_rank()) {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  const uint64_t machine = hash_machine() & kGatheredValueMask;
  const uint64_t core_set =
      (hash_bytes({reinterpret_cast<const char*>(&cores), sizeof(cores)}) ^ machine) & kGatheredValueMask;
  const std::vector<uint64_t> values = group.gather_values({machine, core_set});
  int sharing_count = 0;
  for (size_t rank = 0; rank < group.get_rank_count(); ++rank) {
    if (rank == 0 || values[2 * rank] != values[2 * (rank - 1)]) {
      host_ranks_.push_back(rank);
    }
    host_rank_ = rank == rank_ ? host_ranks_.back() : host_rank_;
    sharing_count += values[2 * rank + 1] == core_set ? 1 : 0;
  }
  host_ranks_.push_back(group.get_rank_count());
  is_oversubscribed_ = sharing_count > CPU_COUNT(&cores);
}

std::string Launch::get_directory_prefix() const { return fmt::format("{}{:x}-", ipc::kRankDirectoryPrefix, id_); }

fs::path Launch::get_directory(uint32_t rank) const { return fmt::format("{}{}", get_directory_prefix(), rank); }

Variables Launch::get_rank_variables() const {
  // The files of shared memory then end with the job, and two hosts of one machine have different ones.
  Variables variables{{"OMPI_MCA_btl_vader_backing_directory", get_directory(host_rank_)},
                      {"OMPI_MCA_btl_sm_backing_directory", get_directory(host_rank_)},
                      {"OMPI_MCA_osc_sm_backing_directory", get_directory(host_rank_)},
                      {"OMPI_MCA_osc_rdma_backing_directory", get_directory(host_rank_)}};
  if (is_oversubscribed_) {
    variables["OMPI_MCA_mpi_yield_when_idle"] = "1";
  }
  return variables;
}

Variables Launch::get_launcher_environment() const {
  Variables environment = parse_environment(list_environment());
  // mpirun would take its hosts from the caller's allocation, and start its daemons with srun.
  std::erase_if(environment, [](const auto& entry) { return entry.first.starts_with("SLURM_"); });
  environment["TMPDIR"] = get_directory(rank_);  // No restore rolls its session directory back.
  return environment;
}

Result<> Launch::start_launcher(const std::string& launcher) {
  const Result<MpiKind> kind = identify_launcher(launcher);
  FLOE_RETURN_IF_ERROR(kind);
  std::vector<std::string> hosts;
  for (size_t index = 0; index + 1 < host_ranks_.size(); ++index) {
    hosts.push_back(fmt::format("{}:{}",
                                index == 0 ? "localhost" : fmt::format("{}{}", kHostNamePrefix, host_ranks_[index]),
                                host_ranks_[index + 1] - host_ranks_[index]));
  }
  const std::string host_list = fmt::to_string(fmt::join(hosts, ","));
  const std::string shell = get_directory(0) / kShellName;
  Subprocess::Options options{.program = launcher, .environment = get_launcher_environment()};
  shell_lock_.reset(
      ::open((get_directory(0) / kShellLockName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (::flock(shell_lock_.get(), LOCK_EX) != 0) {
    return make_system_error("cannot lock a file in {}", get_directory(0).native());
  }
  if (*kind != MpiKind::kMpich) {
    options.arguments = {launcher,
                         "--host",
                         host_list,
                         "--map-by",
                         "slot",
                         "--rank-by",
                         "slot",
                         "--bind-to",
                         "none",
                         "--allow-run-as-root",
                         "--leave-session-attached"};
    const bool is_version_5 = *kind == MpiKind::kOpenMpi5;
    const std::string component = is_version_5 ? "ssh" : "rsh";
    Variables parameters{{"plm", component},
                         {fmt::format("plm_{}_agent", component), shell},
                         {fmt::format("plm_{}_no_tree_spawn", component), "1"},
                         // mpirun refuses more attached daemons than this, by default 128.
                         {fmt::format("plm_{}_num_concurrent", component), fmt::to_string(hosts.size())},
                         {"rtc", "^hwloc"},
                         {"ess_base_forward_signals", "none"}};
    parameters.merge(is_version_5 ? Variables{{"prte_do_not_resolve", "1"}}
                                  : Variables{{"if_base_do_not_resolve", "1"}, {"odls_base_sigkill_timeout", "0"}});
    for (const auto& [name, value] : parameters) {
      options.arguments.insert(options.arguments.end(), {is_version_5 ? "--prtemca" : "--mca", name, value});
    }
  } else {
    options.arguments = {launcher,         "-hosts", host_list,  "-launcher", "rsh",
                         "-launcher-exec", shell,    "-bind-to", "none"};
    if (hosts.size() > 1) {  // The daemons would otherwise connect to "localhost". $HYDRA_IFACE overrides both.
      options.arguments.insert(options.arguments.end(), {"-localhost", read_first_line("/proc/sys/kernel/hostname")});
    }
  }
  options.arguments.insert(options.arguments.end(),
                           {"-n", fmt::to_string(host_ranks_.back()), "/bin/sh", "-c",
                            fmt::format("exec {}${}/{}", get_directory_prefix(),
                                        *kind == MpiKind::kMpich ? "PMI_RANK" : "OMPI_COMM_WORLD_RANK", kProxyName)});
  Result<Subprocess> process = Subprocess::start(options);
  FLOE_RETURN_IF_ERROR(process);
  process_ = *process;
  return Ok{};
}

bool Launch::has_daemon_commands() const {
  return rank_ == 0 && host_ranks_.size() > 2 && !list_daemon_commands(get_directory(0)).empty();
}

Result<> Launch::start_daemons(const AgentGroup& group) {
  std::string lines;
  for (const fs::path& path : rank_ == 0 ? list_daemon_commands(get_directory(0)) : std::vector<fs::path>()) {
    lines += fmt::format("{} {}\n", path.filename().native(), read_first_line(path));
    ::unlink(path.c_str());
  }
  const std::string own_prefix = fmt::format("{}{} ", kHostNamePrefix, rank_);
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(group.select_text(lines), '\n'))) {
    if (line.starts_with(own_prefix)) {
      // Open MPI's daemon exits unless the shell that it is told of exists on its machine, although it never runs it.
      const std::string command = absl::StrReplaceAll(
          line.substr(own_prefix.size()),
          {{(get_directory(0) / kShellName).native(), (get_directory(rank_) / kShellName).native()}});
      Result<Subprocess> process = Subprocess::start(
          {.program = "/bin/sh", .arguments = {"sh", "-c", command}, .environment = get_launcher_environment()});
      FLOE_RETURN_IF_ERROR(process);
      process_ = *process;
    }
  }
  return Ok{};
}

std::vector<std::string> Launch::list_temporary_files() const {
  std::vector<std::string> paths;
  add_temporary_files(get_process_id(), paths);
  return paths;
}

std::optional<int> Launch::poll_status() {
  return process_ ? process_->poll_status() : rank_ == host_rank_ ? std::nullopt : std::optional(0);
}

}  // namespace floe::mpi
