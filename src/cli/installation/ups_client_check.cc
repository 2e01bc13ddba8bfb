#include "cli/installation/ups_client_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace floe::cli {
namespace {

using Words = std::vector<std::string>;

/// Splits a configuration file or a shell script into lines of words. It drops comments and quotes, so the words of a
/// quoted command are separate.
std::vector<Words> split_lines(std::string_view text) {
  std::vector<Words> lines;
  for (const absl::string_view line : absl::StrSplit(std::string(text), '\n')) {
    Words words = absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r\"'\\;=&|"), absl::SkipEmpty());
    if (!words.empty()) {
      lines.push_back(std::move(words));
    }
  }
  return lines;
}

/// Returns the arguments of the last line that sets `name`.
Words find_setting(const std::vector<Words>& lines, const char* name) {
  Words arguments;
  for (const Words& line : lines) {
    if (absl::EqualsIgnoreCase(line.front(), name)) {
      arguments.assign(line.begin() + 1, line.end());
    }
  }
  return arguments;
}

/// Returns the words of `path` if it is an executable script.
Words read_script(const Path& path) {
  std::error_code error;
  const bool is_executable = std::filesystem::is_regular_file(path, error) &&
                             (std::filesystem::status(path, error).permissions() &
                              std::filesystem::perms::owner_exec) != std::filesystem::perms::none;
  Words words;
  if (const Result<std::string> text = is_executable ? read_text_file(path, kMaxConfigurationSize) : std::string();
      text && text->find('\0') == std::string::npos) {
    for (const Words& line : split_lines(*text)) {
      words.insert(words.end(), line.begin(), line.end());
    }
  }
  return words;
}

std::string format_wait_command(Duration deadline) {
  return fmt::format(
      "/sbin/runuser -u floe -- /usr/bin/floe wait-safe --cluster /var/lib/floe --halt --timeout {:.0f}s",
      to_seconds(deadline));
}

/// `command` runs before the halt. `source` names where it is written, and `fix` adds the wait to it.
HaltCheck check_command(const Words& command, const std::string& source, Duration deadline, std::string fix) {
  const auto wait = std::ranges::find(command, "wait-safe");
  if (wait == command.end()) {
    return {source + " does not run `floe wait-safe`, so the machine can halt during a freeze", std::move(fix)};
  }
  if (std::find(wait, command.end(), "--halt") == command.end()) {
    return {source + " runs `floe wait-safe` without --halt, so a thaw can precede the halt", "add --halt"};
  }
  if (const auto option = std::find(wait, command.end(), "--timeout"); command.end() - option >= 2) {
    if (const Result<Duration> timeout = parse_duration(option[1]); timeout && *timeout < deadline) {
      return {fmt::format("{} waits {:g} s, but a freeze may take {:g} s", source, to_seconds(*timeout),
                          to_seconds(deadline)),
              fmt::format("set --timeout {:g}s", to_seconds(deadline))};
    }
  }
  return {source + " waits for the freeze"};
}

/// Returns no lines if `path` does not exist.
Result<std::vector<Words>> read_configuration(const Path& path) {
  if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) {
    return std::vector<Words>();
  }
  const Result<std::string> text = read_text_file(path, kMaxConfigurationSize);
  FLOE_RETURN_IF_ERROR(text);
  return split_lines(*text);
}

HaltCheck describe_unreadable_file(const Error& error) {
  return {error.message + ", so the machine may halt during a freeze", "run `floe doctor` as root"};
}

}  // namespace

std::optional<HaltCheck> check_upsmon(const Path& directory, Duration deadline) {
  const Path path = directory / "upsmon.conf";
  const Result<std::vector<Words>> lines = read_configuration(path);
  if (!lines) {
    return describe_unreadable_file(lines.error());
  }
  // A UPS with a power value of 0 is only watched.
  const auto is_supply = [](const Words& line) { return line.size() > 2 && line[0] == "MONITOR" && line[2] != "0"; };
  if (std::ranges::none_of(*lines, is_supply)) {
    return std::nullopt;
  }
  Words command = find_setting(*lines, "SHUTDOWNCMD");
  if (!command.empty() && std::ranges::count(command, "wait-safe") == 0) {
    command = read_script(command.front());
  }
  return check_command(command, "SHUTDOWNCMD in " + path.native(), deadline,
                       fmt::format("set SHUTDOWNCMD \"{}; /sbin/shutdown -h +0\"", format_wait_command(deadline)));
}

std::optional<HaltCheck> check_apcupsd(const Path& directory, Duration deadline) {
  const Path path = directory / "apcupsd.conf";
  const Result<std::vector<Words>> lines = read_configuration(path);
  if (!lines) {
    return describe_unreadable_file(lines.error());
  }
  if (lines->empty()) {
    return std::nullopt;
  }
  const Words kill_delay = find_setting(*lines, "KILLDELAY");
  if (int seconds = 0;
      !kill_delay.empty() && absl::SimpleAtoi(kill_delay.front(), &seconds) && seconds > 0 && seconds * 1s < deadline) {
    return HaltCheck{
        fmt::format("KILLDELAY in {} switches the UPS off {} s into a shutdown, but a freeze may take {:g} s",
                    path.native(), seconds, to_seconds(deadline)),
        "set KILLDELAY 0"};
  }
  const Words script_directory = find_setting(*lines, "SCRIPTDIR");
  const Path script = (script_directory.empty() ? directory : Path(script_directory.front())) / "doshutdown";
  return check_command(read_script(script), script.native(), deadline,
                       fmt::format("make it an executable script that runs `{}`", format_wait_command(deadline)));
}

}  // namespace floe::cli
