#include "linux/etcd/etcd_program.h"

#include <absl/strings/strip.h>
#include <sys/mman.h>

#include <array>

#include "base/system_error.h"
#include "linux/etcd/etcd_command.h"
#include "linux/process/child_process.h"

namespace floe {
namespace {

constexpr Duration kVersionTimeout = 60s;

/// Returns the first line of the output. etcd parses all of `arguments` before it prints its version.
Result<std::string> query_etcd_version(EventLoop& loop, std::vector<std::string> arguments) {
  const FileDescriptor output(::memfd_create("etcd-version", MFD_CLOEXEC));
  if (!output) {
    return make_system_error("creating a file for the output of etcd");
  }
  arguments.emplace_back("--version");
  const auto process = ChildProcess::spawn(
      loop,
      {.program = "etcd", .arguments = arguments, .output_descriptor = output.get(), .error_descriptor = output.get()});
  FLOE_RETURN_IF_ERROR(process);
  const Result<ExitStatus> status =
      loop.run_until_ready(with_timeout(loop, (*process)->wait_for_exit(), kVersionTimeout));
  FLOE_RETURN_IF_ERROR(status);
  std::array<char, 256> buffer{};
  const std::string_view text(buffer.data(),
                              std::max<ssize_t>(0, ::pread(output.get(), buffer.data(), buffer.size(), 0)));
  std::string line(text.substr(0, text.find('\n')));
  if (!status->is_success()) {
    return Error{ErrorCode::kSystem, std::move(line)};
  }
  return std::string(absl::StripPrefix(line, "etcd Version: "));
}

}  // namespace

Result<std::string> check_etcd_program() {
  EventLoop loop;
  std::vector<std::string> arguments = get_fixed_etcd_arguments();
  Result<std::string> result = query_etcd_version(loop, arguments);
  if (!result && rename_refused_flag(result.error().message, arguments)) {
    result = query_etcd_version(loop, arguments);
  }
  if (result) {
    return result;
  }
  if (result.has_error(ErrorCode::kNotFound)) {
    return Error{ErrorCode::kNotFound, "etcd is not in PATH: install the package etcd-server"};
  }
  const Result<std::string> version = query_etcd_version(loop, {"etcd"});
  return make_error(ErrorCode::kSystem, "the etcd in PATH, version {}, cannot run Floe's members: {}",
                    version ? *version : "unknown", result.error().message);
}

}  // namespace floe
