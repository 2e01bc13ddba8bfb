// The texts with which `floe init` installs a node on a machine.
#pragma once

#include "cli/files.h"

namespace floe::cli {

/// Accepts the account names that a unit file and a shell both read literally.
Result<std::string> parse_account_name(const std::string& text);

/// Returns the packaged service unit, for the account `user` and the `floe` program at `program`.
std::string format_service_unit(const std::string& user, const Path& program);

/// Returns shell commands that copy each subdirectory of `hosts_directory` to the machine that it is named after, and
/// start `unit` there. A unit that equals the packaged one is not installed, so that upgrades still change it.
std::string format_deployment_commands(const Path& hosts_directory, const std::string& user, const std::string& unit);

}  // namespace floe::cli
