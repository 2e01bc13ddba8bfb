// The list of machines that `floe init` reads. docs/installation.md gives the format.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace floe::cli {

struct Host {
  std::string name;   ///< A DNS name in lower case, an IPv4 address, or an IPv6 address in brackets.
  uint16_t port = 0;  ///< 0: the default.
  std::string rack;
  bool is_battery = false;

  bool operator==(const Host&) const = default;
};

/// Parses HOST or HOST:PORT.
Result<Host> parse_host(std::string_view text);

/// Returns at least one host, in the order of the file. An error begins with `file_name` and the line number.
Result<std::vector<Host>> parse_host_file(std::string_view text, std::string_view file_name);

}  // namespace floe::cli
