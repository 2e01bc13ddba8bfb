#include "mpi/rank_process.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/socket.h>

#include <fstream>

#include "base/system_error.h"
#include "ipc/process_tree.h"
#include "ipc/rank_directory.h"
#include "ipc/unix_socket.h"
#include "mpi/launch.h"
#include "wire/codec.h"
#include "wire/mpi.fbs.h"

namespace floe::mpi {
namespace {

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

bool is_receiving_signal(pid_t process_id, int signal_number) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  for (std::string line; std::getline(status, line);) {
    if (uint64_t mask = 0; (line.starts_with("SigCgt:") || line.starts_with("SigBlk:")) &&
                           absl::SimpleHexAtoi(line.substr(line.find(':') + 1), &mask) &&
                           // A process blocks all signals only briefly, as when it starts a thread or a child.
                           std::popcount(mask) < 32 && (mask >> (signal_number - 1) & 1) != 0) {
      return true;
    }
  }
  return false;
}

void add_signal_receivers(pid_t process_id, int signal_number, std::vector<pid_t>& receivers) {
  if (is_receiving_signal(process_id, signal_number)) {
    receivers.push_back(process_id);
  }
  ipc::visit_children(process_id, [&](pid_t child_id) { add_signal_receivers(child_id, signal_number, receivers); });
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
  Result<FileDescriptor> lock = ipc::create_rank_directory(directory);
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
    // The proxy has those of the task that started mpirun or its daemon.
    if (!name.starts_with("FLOE_") && name != "TMPDIR") {
      environment_[name] = std::move(value);
    }
  }
  if (environment_.contains("OMPI_COMM_WORLD_RANK")) {
    add_preloaded_library(environment_);
  }
  const ipc::Descriptors descriptors = reader_.take_descriptors();
  if (!descriptors.empty()) {
    environment_[kPmiDescriptorVariable] = fmt::to_string(descriptors.front().get());
  }
  const Result<Subprocess> process =
      Subprocess::start({.program = program,
                         .arguments = arguments,
                         .environment = environment_,
                         .inherited_descriptor = descriptors.empty() ? -1 : descriptors.front().get()});
  FLOE_RETURN_IF_ERROR(process);
  process_ = *process;
  return Ok{};
}

void RankProcess::release_proxy() {
  ::send(proxy_.get(), "", 1, MSG_NOSIGNAL);
  proxy_.reset();
}

std::vector<pid_t> RankProcess::list_signal_receivers(int signal_number) const {
  std::vector<pid_t> receivers;
  if (process_) {
    add_signal_receivers(process_->get_process_id(), signal_number, receivers);
  }
  return receivers;
}

}  // namespace floe::mpi
