#include "mpi/subprocess.h"

#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "base/pipe.h"
#include "base/system_error.h"

namespace floe::mpi {
namespace {

std::vector<char*> make_pointer_list(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

std::vector<std::string> list_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    entries.emplace_back(*entry);
  }
  return entries;
}

Variables parse_environment(const std::vector<std::string>& entries) {
  Variables variables;
  for (const std::string& entry : entries) {
    if (const size_t separator = entry.find('='); separator != std::string::npos) {
      variables.try_emplace(entry.substr(0, separator), entry.substr(separator + 1));
    }
  }
  return variables;
}

Result<Subprocess> Subprocess::start(const Options& options) {
  std::vector<std::string> environment;
  for (const auto& [name, value] : options.environment) {
    environment.push_back(fmt::format("{}={}", name, value));
  }
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  if (options.inherited_descriptor >= 0) {
    ::posix_spawn_file_actions_adddup2(&actions, options.inherited_descriptor, options.inherited_descriptor);
  }
  if (options.output_descriptor >= 0) {
    ::posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDOUT_FILENO);
  }
  pid_t process_id = 0;
  const int error_number =
      ::posix_spawn(&process_id, options.program.c_str(), &actions, nullptr,
                    make_pointer_list(options.arguments).data(), make_pointer_list(environment).data());
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("cannot execute {}", options.program);
  }
  return Subprocess(process_id);
}

Result<std::string> Subprocess::read_output(Options options, size_t max_size) {
  auto pipe = create_pipe();
  FLOE_RETURN_IF_ERROR(pipe);
  options.output_descriptor = pipe->write_end.get();
  Result<Subprocess> child = start(options);
  FLOE_RETURN_IF_ERROR(child);
  pipe->write_end.reset();
  std::string output;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0;
       (count = TEMP_FAILURE_RETRY(::read(pipe->read_end.get(), buffer.data(), buffer.size()))) > 0;) {
    output.append(buffer.data(), std::min<size_t>(count, max_size - output.size()));
  }
  if (const int status = child->wait_for_status(); status != 0) {
    return Error{ErrorCode::kSystem, describe_status(status)};
  }
  return output;
}

std::optional<int> Subprocess::poll_status() {
  if (int status = 0; !status_ && ::waitpid(process_id_, &status, WNOHANG) == process_id_) {
    status_ = status;
  }
  return status_;
}

int Subprocess::wait_for_status() {
  if (int status = 0; !status_) {
    TEMP_FAILURE_RETRY(::waitpid(process_id_, &status, 0));
    status_ = status;
  }
  return *status_;
}

std::string describe_status(int status) {
  if (WIFEXITED(status)) {
    return fmt::format("exited with status {}", WEXITSTATUS(status));
  }
  const char* name = ::sigabbrev_np(WTERMSIG(status));
  return fmt::format("was killed by signal {} (SIG{})", WTERMSIG(status), name == nullptr ? "RT" : name);
}

}  // namespace floe::mpi
