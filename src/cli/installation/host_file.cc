#include "cli/installation/host_file.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <map>
#include <set>

#include "base/units.h"
#include "cli/node/node_configuration.h"
#include "cli/quoting.h"

namespace floe::cli {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
constexpr size_t kMaxHostCount = to_index(NodeId::kLast) + 1;
/// Lower ports are privileged. In a host file of MPICH, such a number is a count of slots.
constexpr uint64_t kMinPort = 1024;
constexpr size_t kMaxNameLength = 253;  // RFC 1035.
constexpr int kMaxRangeCount = 8;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
         is_literal_word(name, "-._");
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

/// Appends the expansion of each bracketed range of `pattern` to `hosts`, which has at most kMaxHostCount elements.
Result<> expand_pattern(const std::string& pattern, std::vector<Host>& hosts) {
  const size_t open = pattern.find('[');
  const size_t close = pattern.find(']', open);
  if (open == 0 || close == std::string::npos) {  // A bracket at the start encloses an IPv6 address.
    const Result<Host> host = parse_host(pattern);
    FLOE_RETURN_IF_ERROR(host);
    hosts.push_back(*host);
    return hosts.size() <= kMaxHostCount ? Result<>(Ok{}) : make_error(kInvalid, "more than {} hosts", kMaxHostCount);
  }
  const Result<std::vector<std::string>> numbers = expand_ranges(pattern.substr(open + 1, close - open - 1));
  FLOE_RETURN_IF_ERROR(numbers);
  for (const std::string& number : *numbers) {
    FLOE_RETURN_IF_ERROR(expand_pattern(pattern.substr(0, open) + number + pattern.substr(close + 1), hosts));
  }
  return Ok{};
}

Result<> apply_attribute(const std::string& word, Host& host) {
  const std::string lower_case_word = absl::AsciiStrToLower(word);
  constexpr std::string_view kRackPrefix = "rack=";
  if (lower_case_word == "battery") {
    host.is_battery = true;
  } else if (lower_case_word.starts_with(kRackPrefix) && host.rack.empty() &&
             is_valid_name(lower_case_word.substr(kRackPrefix.size()))) {
    host.rack = lower_case_word.substr(kRackPrefix.size());
  } else if (!word.starts_with("slots=") && !word.starts_with("max_slots=")) {  // From a host file of Open MPI.
    return make_error(kInvalid, "unexpected {:?}: a line is HOST[:PORT] [rack=NAME] [battery], and # starts a comment",
                      word);
  }
  return Ok{};
}

/// A line that is neither blank nor a comment.
struct HostLine {
  size_t number;
  std::vector<std::string> words;
};

std::vector<HostLine> split_host_lines(std::string_view text) {
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  const std::string normalized_text = absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}});
  std::vector<HostLine> lines;
  size_t number = 0;
  for (const auto line : absl::StrSplit(normalized_text, absl::ByAnyChar("\r\n"))) {
    ++number;
    std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (!words.empty()) {
      lines.push_back({number, std::move(words)});
    }
  }
  return lines;
}

/// A title such as "Workstations" has the syntax of a host. It is recognized by the words that titles and column
/// headings use.
bool is_title(const HostLine& line) {
  static const std::set<std::string> title_words = {
      "address", "addresses", "cluster", "computers", "host",    "hostfile",     "hostname", "hostnames",
      "hosts",   "inventory", "ip",      "list",      "machine", "machines",     "name",     "names",
      "node",    "nodes",     "rack",    "servers",   "total",   "workstations", "fqdn"};
  const std::set<std::string> parts = absl::StrSplit(absl::AsciiStrToLower(line.words.front()), absl::ByAnyChar("-_"));
  return absl::c_all_of(line.words, is_valid_name) && absl::c_includes(title_words, parts);
}

Result<std::vector<Host>> parse_line(const std::vector<std::string>& words) {
  if (absl::c_count(words.front(), '[') > kMaxRangeCount) {
    return make_error(kInvalid, "more than {} bracketed ranges in one name", kMaxRangeCount);
  }
  Host attributes;
  std::vector<Host> hosts;
  FLOE_RETURN_IF_ERROR(expand_pattern(words.front(), hosts));
  for (size_t index = 1; index < words.size(); ++index) {
    FLOE_RETURN_IF_ERROR(apply_attribute(words[index], attributes));
  }
  for (Host& host : hosts) {
    host.rack = attributes.rack;
    host.is_battery = attributes.is_battery;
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
  const std::vector<HostLine> lines = split_host_lines(text);
  std::vector<Host> hosts;
  std::map<std::pair<std::string, uint16_t>, size_t> line_number_by_address;
  for (const HostLine& line : lines) {
    const auto make_line_error = [&](const std::string& message) {
      return make_error(kInvalid, "{}:{}: {}", file_name, line.number, message);
    };
    if (is_title(line)) {
      return make_line_error(
          fmt::format("\"{}\" looks like a title: put # before it, or if it is a machine, add :PORT or rack=NAME",
                      fmt::join(line.words, " ")));
    }
    const Result<std::vector<Host>> line_hosts = parse_line(line.words);
    if (!line_hosts) {
      return make_line_error(line_hosts.error().message);
    }
    for (const Host& host : *line_hosts) {
      const auto [entry, is_new] =
          line_number_by_address.emplace(std::pair(absl::AsciiStrToLower(host.name), host.port), line.number);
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
