#include "cli/installation/machine_deployment.h"

#include <absl/strings/str_replace.h>

#include "cli/cluster/cluster_directory.h"
#include "cli/quoting.h"
#include "cli/service_unit.h"

namespace floe::cli {

Result<std::string> parse_account_name(const std::string& text) {
  if (text.empty() || text.starts_with('-') || !is_literal_word(text, "._-@")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid account name {:?}: use letters, digits, '.', '_', '@' or '-', and no leading '-'", text);
  }
  return text;
}

std::string format_service_unit(const std::string& user, const Path& program) {
  return absl::StrReplaceAll(kServiceUnit,
                             {{"User=floe", "User=" + user}, {"/usr/bin/floe", quote_for_systemd(program)}});
}

std::string format_deployment_commands(const Path& hosts_directory, const std::string& user, const std::string& unit) {
  return fmt::format(
      R"sh(  cd {0} && for host in *; do
    tar -c -C "$host" . | ssh "root@$(echo "$host" | sed -E 's/:[0-9]+$//; s/[][]//g')" \
      'mkdir -p {1} && cd {1} && tar -xo && chown -R {2}: . &&{3} systemctl enable --now floe && sync'
  done
)sh",
      quote_for_shell(hosts_directory), kMachineDirectory, user,
      unit == kServiceUnit ? "" : " cp floe.service /etc/systemd/system/ &&");
}

}  // namespace floe::cli
