#include "cli/host_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <map>

#include "base/units.h"
#include "cli/node_configuration.h"
#include "cli/quoting.h"

namespace floe::cli {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
constexpr size_t kMaxHostCount = to_index(NodeId::kLast) + 1;
/// Lower ports are privileged. In a host file of MPICH, such a number is a count of slots.
constexpr uint64_t kMinPort = 1024;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_valid_name(std::string_view name) {
  return !name.empty() && absl::ascii_isalnum(name.front()) && is_literal_word(name, "-._");
}

bool is_address(int family, const std::string& text) {
  in6_addr address{};
  return ::inet_pton(family, text.c_str(), &address) == 1;
}

bool is_valid_host(const std::string& name) {
  if (name.starts_with('[') && name.ends_with(']')) {
    return is_address(AF_INET6, name.substr(1, name.size() - 2));
  }
  // The resolver would read 10.0.0.010 as octal, and 10.1 as 10.0.0.1.
  return name.find_first_not_of("0123456789.") == std::string::npos ? is_address(AF_INET, name) : is_valid_name(name);
}

/// Expands, for example, "08-10,15" to 08, 09, 10 and 15.
Result<std::vector<std::string>> expand_ranges(const std::string& ranges) {
  std::vector<std::string> numbers;
  for (const std::string& range : std::vector<std::string>(absl::StrSplit(ranges, ','))) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    const Result<uint64_t> first = parse_integer(bounds.front(), 0, UINT32_MAX);
    const Result<uint64_t> last = parse_integer(bounds.back(), first ? *first : 0, UINT32_MAX);
    if (!first || !last) {
      return make_error(kInvalid, "invalid range {:?}: expected ascending numbers, as in [001-256] or [1-4,7]", range);
    }
    for (uint64_t number = *first; number <= *last && numbers.size() <= kMaxHostCount; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, bounds.front().size()));
    }
  }
  return numbers;
}

/// Appends the expansion of each bracketed range of `pattern` to `names`, which has at most kMaxHostCount elements.
Result<> expand_pattern(const std::string& pattern, std::vector<std::string>& names) {
  const size_t open = pattern.find('[');
  const size_t close = pattern.find(']', open);
  if (open == 0 || close == std::string::npos) {  // A bracket at the start encloses an IPv6 address.
    names.push_back(pattern);
    return names.size() <= kMaxHostCount ? Result<>(Ok{}) : make_error(kInvalid, "more than {} hosts", kMaxHostCount);
  }
  const Result<std::vector<std::string>> numbers = expand_ranges(pattern.substr(open + 1, close - open - 1));
  FLOE_RETURN_IF_ERROR(numbers);
  for (const std::string& number : *numbers) {
    FLOE_RETURN_IF_ERROR(expand_pattern(pattern.substr(0, open) + number + pattern.substr(close + 1), names));
  }
  return Ok{};
}

Result<> apply_attribute(const std::string& word, Host& host) {
  const std::string lower_case_word = absl::AsciiStrToLower(word);
  const std::string rack = lower_case_word.starts_with("rack=") ? lower_case_word.substr(5) : lower_case_word;
  if (lower_case_word == "battery") {
    host.is_battery = true;
  } else if (host.rack.empty() && is_valid_name(rack)) {
    host.rack = rack;
  } else if (!word.starts_with("slots=") && !word.starts_with("max_slots=")) {  // From a host file of Open MPI.
    return make_error(kInvalid, "unexpected {:?}: a line is HOST[:PORT] [rack=NAME] [battery]", word);
  }
  return Ok{};
}

Result<std::vector<Host>> parse_line(const std::string& line) {
  const std::vector<std::string> words =
      absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t"), absl::SkipEmpty());
  std::vector<std::string> names;
  if (!words.empty()) {
    FLOE_RETURN_IF_ERROR(expand_pattern(words.front(), names));
  }
  std::vector<Host> hosts;
  for (const std::string& name : names) {
    Result<Host> host = parse_host(name);
    FLOE_RETURN_IF_ERROR(host);
    for (size_t index = 1; index < words.size(); ++index) {
      FLOE_RETURN_IF_ERROR(apply_attribute(words[index], *host));
    }
    hosts.push_back(*std::move(host));
  }
  return hosts;
}

}  // namespace

Result<Host> parse_host(std::string_view text) {
  const size_t colon = text.ends_with(']') ? std::string_view::npos : text.rfind(':');
  Host host{.name = absl::AsciiStrToLower(std::string(text.substr(0, colon)))};
  if (!is_valid_host(host.name)) {
    return make_error(kInvalid, "invalid host {:?}: expected one DNS name, IPv4 address or [IPv6 address]", text);
  }
  if (colon != std::string_view::npos) {
    const Result<uint64_t> port = parse_integer(text.substr(colon + 1), kMinPort, kMaxNodePort);
    if (!port) {
      return make_error(kInvalid, "invalid port in {:?}: expected {} to {}, not a count of slots", text, kMinPort,
                        kMaxNodePort);
    }
    host.port = static_cast<uint16_t>(*port);
  }
  return host;
}

Result<std::vector<Host>> parse_host_file(std::string_view text, std::string_view file_name) {
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  const std::vector<std::string> lines =
      absl::StrSplit(absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}}), absl::ByAnyChar("\r\n"));
  std::vector<Host> hosts;
  std::map<std::pair<std::string, uint16_t>, size_t> line_number_by_address;
  for (size_t line_number = 1; line_number <= lines.size(); ++line_number) {
    const auto make_line_error = [&](const std::string& message) {
      return make_error(kInvalid, "{}:{}: {}", file_name, line_number, message);
    };
    const Result<std::vector<Host>> line_hosts = parse_line(lines[line_number - 1]);
    if (!line_hosts) {
      return make_line_error(line_hosts.error().message);
    }
    for (const Host& host : *line_hosts) {
      const auto [entry, is_new] = line_number_by_address.emplace(std::pair(host.name, host.port), line_number);
      if (!is_new) {
        return make_line_error(fmt::format("{} is already listed on line {}", host.name, entry->second));
      }
      hosts.push_back(host);
    }
    if (hosts.size() > kMaxHostCount) {
      return make_line_error(fmt::format("more than {} hosts", kMaxHostCount));
    }
  }
  if (hosts.empty()) {
    return make_error(kInvalid, "{} lists no host", file_name);
  }
  return hosts;
}

}  // namespace floe::cli
