#include "linux/power/ups_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "linux/network/host_cache.h"

namespace floe {
namespace {

using Source = UpsReading::Source;
using Stream = asio::ip::tcp::iostream;

constexpr uint16_t kNutPort = 3493;
constexpr uint16_t kApcupsdPort = 3551;
constexpr size_t kMaxReplyLineSize = 1024;
constexpr size_t kMaxRecordCount = 256;

std::string get_variable(const UpsVariables& variables, std::string_view name) {
  const auto found = variables.find(name);
  return found == variables.end() ? "" : found->second;
}

/// Returns the number that begins the variable, unless it is missing or negative.
std::optional<double> get_number(const UpsVariables& variables, std::string_view name) {
  const std::string text = get_variable(variables, name);
  double number = 0;
  const bool is_valid = absl::SimpleAtod(text.substr(0, text.find(' ')), &number) && std::isfinite(number);
  return is_valid && number >= 0 ? std::optional(number) : std::nullopt;
}

/// Every driver runs once in `pollinterval`, whose default of 2 s is negligible. snmp-ups reads the status only in a
/// run that is more than `pollfreq` after its last read.
Duration get_nut_report_delay(const UpsVariables& variables) {
  constexpr double kDefaultPollInterval = 2;
  constexpr double kDefaultSnmpPollPeriod = 30;
  const double interval = get_number(variables, "driver.parameter.pollinterval").value_or(kDefaultPollInterval);
  if (get_variable(variables, "driver.name").starts_with("snmp-ups")) {
    return from_seconds(interval + get_number(variables, "driver.parameter.pollfreq").value_or(kDefaultSnmpPollPeriod));
  }
  return from_seconds(interval > kDefaultPollInterval ? interval : 0);
}

/// The drivers snmp and net poll once in POLLTIME, which the server does not report. This is its default.
Duration get_apcupsd_report_delay(const UpsVariables& variables) {
  const std::string driver = get_variable(variables, "DRIVER");
  return driver.starts_with("SNMP") || driver.starts_with("NETWORK") ? 60s : 0s;
}

/// The variable names and status tokens of one kind of server.
struct Dialect {
  std::string_view status_name;
  std::string_view runtime_name;
  Duration runtime_unit;
  std::string_view charge_name;
  std::string mains_token;
  std::string low_battery_token;
  std::string battery_token;
  std::string discharging_token;
  std::string forced_shutdown_token;
  /// These say that the server has no current data.
  std::vector<std::string> stale_tokens;
  /// Each token with its description, the most severe first.
  std::vector<std::pair<std::string, std::string>> defects;
  Duration (*get_report_delay)(const UpsVariables& variables);
};

Result<UpsReading> interpret_variables(const UpsVariables& variables, const Dialect& dialect) {
  UpsReading reading{.status = get_variable(variables, dialect.status_name),
                     .report_delay = dialect.get_report_delay(variables)};
  if (const std::optional<double> runtime = get_number(variables, dialect.runtime_name)) {
    reading.runtime = from_seconds(*runtime * to_seconds(dialect.runtime_unit));
  }
  if (const std::optional<double> percent = get_number(variables, dialect.charge_name)) {
    reading.charge = std::min(*percent / 100, 1.0);
  }
  const std::set<std::string> tokens = absl::StrSplit(reading.status, ' ', absl::SkipEmpty());
  const auto has_token = [&](const std::string& token) { return tokens.contains(token); };
  reading.is_discharging = has_token(dialect.discharging_token);
  reading.is_shutdown_forced = has_token(dialect.forced_shutdown_token);
  if (has_token(dialect.battery_token)) {
    reading.source = Source::kBattery;
  } else if (tokens.empty() || (std::ranges::any_of(dialect.stale_tokens, has_token) && !reading.is_shutdown_forced)) {
    return make_error(ErrorCode::kUnavailable, "the server has no data from its UPS (status {:?})", reading.status);
  } else if (has_token(dialect.mains_token)) {
    reading.source = Source::kMains;
  }
  reading.is_battery_low = has_token(dialect.low_battery_token);
  const auto defect = std::ranges::find_if(dialect.defects, [&](const auto& entry) { return has_token(entry.first); });
  reading.defect = defect == dialect.defects.end() ? "" : defect->second;
  return reading;
}

Error make_stream_error(const Stream& stream) {
  if (stream.error() == asio::error::timed_out || stream.error() == asio::error::operation_aborted) {
    return {ErrorCode::kTimeout, "the server did not answer in time"};
  }
  return {ErrorCode::kUnavailable, stream.error() ? stream.error().message() : "the reply is malformed"};
}

Result<UpsReading> query_nut(Stream& stream, const std::string& ups_name) {
  constexpr std::array<std::string_view, 6> kNames = {"ups.status",
                                                      "battery.runtime",
                                                      "battery.charge",
                                                      "driver.name",
                                                      "driver.parameter.pollinterval",
                                                      "driver.parameter.pollfreq"};
  for (const std::string_view name : kNames) {
    stream << fmt::format("GET VAR {} {}\n", ups_name, name);
  }
  stream.flush();
  UpsVariables variables;
  bool is_partial = false;
  for (const std::string_view name : kNames) {
    std::array<char, kMaxReplyLineSize> buffer{};
    stream.getline(buffer.data(), buffer.size());
    // VAR UPS NAME "VALUE", or ERR CODE.
    const std::vector<std::string> parts = absl::StrSplit(buffer.data(), '"');
    if (stream && parts.size() == 3 && parts.front().starts_with("VAR ")) {
      variables.emplace(name, parts[1]);
    } else if (name == kNames.front()) {  // The others are optional.
      return stream ? make_error(ErrorCode::kUnavailable, "the server answered {:?}", std::string_view(buffer.data()))
                    : make_stream_error(stream);
    } else if (!stream || !parts.front().starts_with("ERR VAR-NOT-SUPPORTED")) {
      is_partial = true;
    }
  }
  Result<UpsReading> reading = interpret_nut_variables(variables);
  FLOE_RETURN_IF_ERROR(reading);
  reading->is_partial = is_partial;
  return reading;
}

// Each record has a 2-byte big-endian length. An empty record ends the reply.
Result<UpsReading> query_apcupsd(Stream& stream) {
  stream << std::string_view("\0\6status", 8) << std::flush;
  UpsVariables variables;
  for (size_t index = 0; index < kMaxRecordCount; ++index) {
    const int high_byte = stream.get();
    const int low_byte = stream.get();
    std::string record(stream ? high_byte << 8 | low_byte : 0, '\0');
    if (!stream.read(record.data(), std::ssize(record))) {
      break;
    }
    if (record.empty()) {
      return interpret_apcupsd_variables(variables);
    }
    const std::pair<std::string, std::string> entry = absl::StrSplit(record, absl::MaxSplits(':', 1));
    variables.emplace(absl::StripAsciiWhitespace(entry.first), absl::StripAsciiWhitespace(entry.second));
  }
  return make_stream_error(stream);
}

}  // namespace

Result<UpsAddress> parse_ups_url(const std::string& url) {
  const std::pair<std::string, std::string> scheme_and_rest = absl::StrSplit(url, absl::MaxSplits("://", 1));
  const std::pair<std::string, std::string> server_and_name =
      absl::StrSplit(scheme_and_rest.second, absl::MaxSplits('/', 1));
  const auto& [server, name] = server_and_name;
  const bool is_nut = scheme_and_rest.first == "nut";
  const bool has_port = server.find(':') != std::string::npos && !server.ends_with(']');
  const Result<HostAndPort> address =
      parse_host_and_port(has_port ? server : fmt::format("{}:{}", server, is_nut ? kNutPort : kApcupsdPort));
  const bool has_valid_name = !name.empty() && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  });
  if (!address || address->port == 0 || server.find_first_of("@ ") != std::string::npos ||
      !(is_nut ? has_valid_name : scheme_and_rest.first == "apcupsd" && name.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid UPS '{}': expected nut://HOST[:PORT]/NAME or apcupsd://HOST[:PORT]", url);
  }
  return UpsAddress{is_nut ? UpsAddress::Protocol::kNut : UpsAddress::Protocol::kApcupsd, address->host, address->port,
                    name};
}

// The stream's constructor throws if the process has no free descriptor.
Result<UpsReading> query_ups(const std::string& url, Duration timeout) try {
  const Result<UpsAddress> address = parse_ups_url(url);
  FLOE_RETURN_IF_ERROR(address);
  const auto hosts = find_host_addresses(address->host, timeout);
  FLOE_RETURN_IF_ERROR(hosts);
  Stream stream;
  stream.unsetf(std::ios::unitbuf);
  stream.expires_after(timeout);
  for (const asio::ip::address& host : *hosts) {
    stream.clear();
    stream.connect(TcpEndpoint(host, address->port));
    if (stream) {
      break;
    }
  }
  if (!stream) {
    return make_stream_error(stream);
  }
  return address->protocol == UpsAddress::Protocol::kNut ? query_nut(stream, address->name) : query_apcupsd(stream);
} catch (const std::system_error& error) {
  return Error{ErrorCode::kSystem, error.what()};
}

Result<UpsReading> interpret_nut_variables(const UpsVariables& variables) {
  return interpret_variables(variables, {.status_name = "ups.status",
                                         .runtime_name = "battery.runtime",
                                         .runtime_unit = 1s,
                                         .charge_name = "battery.charge",
                                         .mains_token = "OL",
                                         .low_battery_token = "LB",
                                         .battery_token = "OB",
                                         .discharging_token = "DISCHRG",
                                         .forced_shutdown_token = "FSD",
                                         .stale_tokens = {"WAIT"},
                                         .defects = {{"BYPASS", "the UPS is on bypass"},
                                                     {"OFF", "the UPS reports that its output is off"},
                                                     {"OVER", "the UPS is overloaded"},
                                                     {"RB", "the battery needs replacing"}},
                                         .get_report_delay = get_nut_report_delay});
}

Result<UpsReading> interpret_apcupsd_variables(const UpsVariables& variables) {
  return interpret_variables(variables, {.status_name = "STATUS",
                                         .runtime_name = "TIMELEFT",
                                         .runtime_unit = 1min,
                                         .charge_name = "BCHARGE",
                                         .mains_token = "ONLINE",
                                         .low_battery_token = "LOWBATT",
                                         .battery_token = "ONBATT",
                                         .forced_shutdown_token = "SHUTTING",
                                         .stale_tokens = {"COMMLOST", "SLAVEDOWN"},
                                         .defects = {{"NOBATT", "the UPS has no battery"},
                                                     {"OVERLOAD", "the UPS is overloaded"},
                                                     {"REPLACEBATT", "the battery needs replacing"}},
                                         .get_report_delay = get_apcupsd_report_delay});
}

}  // namespace floe
