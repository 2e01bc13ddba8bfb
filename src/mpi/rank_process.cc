#include "mpi/rank_process.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/system_error.h"
#include "ipc/unix_socket.h"
#include "mpi/launch.h"
#include "mpi/preload.h"
#include "wire/codec.h"
#include "wire/mpi.fbs.h"

namespace floe::mpi {
namespace {

/// The processes of a rank's previous start have left its directory by then.
constexpr Duration kDirectoryTimeout = 5s;
constexpr const char* kAgentSocketName = "socket";
/// A rank of MPICH talks to its launcher on the descriptor that this variable names.
constexpr const char* kPmiDescriptorVariable = "PMI_FD";

Result<> request_rank(const std::filesystem::path& directory) {
  const Result<FileDescriptor> socket = ipc::connect_unix_socket(directory / kAgentSocketName);
  FLOE_RETURN_IF_ERROR(socket);
  ipc::Descriptors descriptors;
  if (int descriptor = 0; std::getenv(kPmiDescriptorVariable) != nullptr &&
                          absl::SimpleAtoi(std::getenv(kPmiDescriptorVariable), &descriptor)) {
    descriptors.emplace_back(descriptor);
  }
  {
    ipc::OutgoingFrame frame(wire::encode(wire::StartRankRequestT{.environment = list_environment()}),
                             std::move(descriptors));
    for (pollfd request{.fd = socket->get(), .events = POLLOUT};; ::poll(&request, 1, -1)) {
      const Result<bool> is_sent = frame.send(socket->get());
      FLOE_RETURN_IF_ERROR(is_sent);
      if (*is_sent) {
        break;
      }
    }
  }
  if (char byte = 0; TEMP_FAILURE_RETRY(::read(socket->get(), &byte, 1)) != 1) {
    ::pause();  // The job is ending or moving, and mpirun would only add its complaints to the output.
  }
  return Ok{};
}

/// See preload_main.cc.
void add_preloaded_library(Variables& environment) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink("/proc/self/exe", error).parent_path().parent_path() /
                           "lib/floe/libfloe.preload.so";
  if (path.find_first_of(" :") != std::string::npos || ::access(path.c_str(), R_OK) != 0) {
    return;
  }
  const auto append_value = [&](const char* name, const std::string& value) {
    environment[name] += (environment[name].empty() ? "" : ":") + value;
  };
  append_value("LD_PRELOAD", path);
  append_value("ASAN_OPTIONS", "verify_asan_link_order=0");  // AddressSanitizer refuses to start after any library.
}

/// Whether the rank keeps the caller's value of the variable, and not that of its proxy.
bool is_caller_variable(const std::string& name) {
  // The proxy has those of the task that started mpirun or its daemon. Open MPI prepends its own directories to the
  // search paths, only because it is run by its absolute path.
  return name.starts_with("FLOE_") || name == "TMPDIR" || name == "PATH" || name == "LD_LIBRARY_PATH";
}

}  // namespace

int run_proxy(std::span<char*> arguments) {
  const Result<> result = request_rank(std::filesystem::path(arguments.front()).parent_path());
  if (!result) {
    fmt::print(stderr, "floe: {}\n", result.error().message);
  }
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}

Result<> RankProcess::create_directory(const std::filesystem::path& directory, Variables variables) {
  Result<ipc::RankDirectoryLock> lock = ipc::create_rank_directory(directory, kDirectoryTimeout);
  FLOE_RETURN_IF_ERROR(lock);
  directory_lock_ = *std::move(lock);
  restart_directory_ = directory / "restart";
  FLOE_RETURN_IF_ERROR(ipc::empty_directory(restart_directory_));
  const Result<ipc::RankControl*> control = ipc::map_rank_control(directory / "control", true);
  FLOE_RETURN_IF_ERROR(control);
  control_ = *control;
  for (const char* name : {kProxyName, kShellName}) {
    if (::symlink(fmt::format("/proc/{}/exe", ::getpid()).c_str(), (directory / name).c_str()) != 0) {
      return make_system_error("cannot create a link in {}", directory.native());
    }
  }
  Result<FileDescriptor> listener = ipc::listen_on_unix_socket(directory / kAgentSocketName);
  FLOE_RETURN_IF_ERROR(listener);
  listener_ = *std::move(listener);
  environment_ = parse_environment(list_environment());
  environment_.merge(variables);
  environment_[ipc::kRestartDirectoryVariable] = restart_directory_;
  environment_[ipc::kRankControlVariable] = directory / "control";
  environment_[kAbortMarkerVariable] = abort_marker_ = directory / "aborted";
  environment_[kFinalizeMarkerVariable] = finalize_marker_ = directory / "finalizing";
  return Ok{};
}

Result<> RankProcess::start_if_requested(const std::string& program, const std::vector<std::string>& arguments) {
  if (!proxy_ && listener_) {
    proxy_.reset(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  }
  if (!proxy_ || !listener_) {
    return Ok{};
  }
  const Result<std::optional<Packet>> packet = reader_.receive(proxy_.get(), MSG_DONTWAIT);
  FLOE_RETURN_IF_ERROR(packet);
  if (!*packet) {
    return Ok{};
  }
  listener_.reset();
  const Result<wire::StartRankRequestT> request = wire::decode<wire::StartRankRequestT>(**packet);
  FLOE_RETURN_IF_ERROR(request);
  for (auto& [name, value] : parse_environment(request->environment)) {
    if (!is_caller_variable(name)) {
      environment_[name] = std::move(value);
    }
  }
  add_preloaded_library(environment_);
  FileDescriptor pmi_socket;
  if (ipc::Descriptors descriptors = reader_.take_descriptors(); !descriptors.empty()) {
    std::array<int, 2> sockets{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
      return make_system_error("cannot create the socket for {}", kPmiDescriptorVariable);
    }
    pmi_socket.reset(sockets[0]);
    relay_.emplace(FileDescriptor(sockets[1]), std::move(descriptors.front()));
    environment_[kPmiDescriptorVariable] = fmt::to_string(pmi_socket.get());
  }
  const Result<Subprocess> process = Subprocess::start({.program = program,
                                                        .arguments = arguments,
                                                        .environment = environment_,
                                                        .inherited_descriptor = pmi_socket.get()});
  FLOE_RETURN_IF_ERROR(process);
  process_ = *process;
  return Ok{};
}

void RankProcess::release_proxy() {
  relay_.reset();
  ::send(proxy_.get(), "", 1, MSG_NOSIGNAL);
  proxy_.reset();
}

bool RankProcess::has_aborted() {
  return relay_ ? relay_->has_rank_aborted() : ::access(abort_marker_.c_str(), F_OK) == 0;
}

bool RankProcess::has_entered_finalize() const { return ::access(finalize_marker_.c_str(), F_OK) == 0; }

void RankProcess::clear_finalize_marker() { ::unlink(finalize_marker_.c_str()); }

std::string RankProcess::find_launcher_failure() {
  if (has_aborted()) {
    return "called MPI_Abort, or had a fatal error in MPI";
  }
  pollfd proxy{.fd = proxy_.get(), .events = POLLRDHUP};
  return process_ && ::poll(&proxy, 1, 0) > 0 ? "was ended by mpirun, as after an MPI_Abort" : "";
}

}  // namespace floe::mpi
