#include "cli/node/node_configuration.h"

#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <functional>
#include <map>
#include <sstream>

#include "base/units.h"
#include "linux/power/ups_client.h"

namespace floe::cli {
namespace {

using ValueReader = std::function<Result<>(const toml::node& value)>;

/// toml++ limits the nesting of values, but recurses without a limit on the parts of a dotted key.
Result<> check_key_depth(const std::string& text, const Path& path) {
  constexpr int kMaxDotCount = 256;
  size_t line_number = 0;
  for (const auto line : absl::StrSplit(text, '\n')) {
    ++line_number;
    if (std::ranges::count(line, '.') > kMaxDotCount) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: the line has more than {} dots", path.native(),
                        line_number, kMaxDotCount);
    }
  }
  return Ok{};
}

/// Calls `read_entry` for each key of the file, and prefixes its error with the location.
Result<> read_entries(const Path& path,
                      const std::function<Result<>(std::string_view, const toml::node&)>& read_entry) {
  const Result<std::string> text = read_text_file(path, kMaxConfigurationSize);
  FLOE_RETURN_IF_ERROR(text);
  FLOE_RETURN_IF_ERROR(check_key_depth(*text, path));
  try {
    for (const auto& [key, value] : toml::parse(*text)) {
      if (const Result<> result = read_entry(key.str(), value); !result) {
        return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: {}", path.native(), key.source().begin.line,
                          key.str(), result.error().message);
      }
    }
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.native(), error.source().begin.line,
                      error.description());
  }
  return Ok{};
}

Result<> write_table(const Path& path, const toml::table& table, mode_t mode = 0644) {
  std::ostringstream text;
  text << table << '\n';
  return write_text_file(path, text.str(), mode);
}

/// Returns a reader that requires a value of type `Toml` and stores `parse(value)` in `destination`.
template <typename Toml = std::string, typename T, typename Parser>
ValueReader make_reader(T& destination, Parser parse) {
  return [&destination, parse](const toml::node& value) -> Result<> {
    const std::optional<Toml> typed = value.value_exact<Toml>();
    if (!typed) {
      std::ostringstream message;
      message << "invalid value " << toml::node_view(value) << ": expected type " << toml::value<Toml>().type();
      return Error{ErrorCode::kInvalidArgument, message.str()};
    }
    const auto parsed = parse(*typed);
    FLOE_RETURN_IF_ERROR(parsed);
    destination = *parsed;
    return Ok{};
  };
}

ValueReader make_boolean_reader(bool& destination) {
  return make_reader<bool>(destination, [](bool value) { return Result<bool>(value); });
}

Result<NodeId> parse_node_id(std::string_view text) {
  const Result<uint64_t> index = parse_integer(text, 0, to_index(NodeId::kLast));
  FLOE_RETURN_IF_ERROR(index);
  return to_node_id(*index);
}

Result<std::string> parse_nonempty_text(const std::string& text) {
  if (text.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the value is empty");
  }
  return text;
}

Result<std::string> parse_address(const std::string& text) {
  const size_t colon = text.rfind(':');
  if (colon == 0 || colon == std::string::npos || !parse_integer(text.substr(colon + 1), 1, kMaxNodePort)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid address '{}': expected HOST:PORT with PORT from 1 to {}",
                      text, kMaxNodePort);
  }
  return text;
}

Result<std::string> parse_metrics_address(const std::string& text) {
  return text == "off" ? std::string() : parse_address(text);
}

/// Accepts one URL or an array of them.
Result<> read_ups_urls(const toml::node& value, std::vector<std::string>& urls) {
  if (const toml::array* array = value.as_array()) {
    for (const toml::node& element : *array) {
      FLOE_RETURN_IF_ERROR(read_ups_urls(element, urls));
    }
    return Ok{};
  }
  FLOE_RETURN_IF_ERROR(make_reader(urls.emplace_back(), parse_nonempty_text)(value));
  FLOE_RETURN_IF_ERROR(parse_ups_url(urls.back()));
  return Ok{};
}

Result<> read_cores(const toml::node& value, CoreList& cores) {
  if (!value.is_array()) {
    return make_error(ErrorCode::kInvalidArgument, "expected an array of core numbers, such as [0, 1]");
  }
  const auto parse_core = [](int64_t core) { return parse_integer(std::to_string(core), 0, kMaxCoreCount - 1); };
  for (const toml::node& element : *value.as_array()) {
    FLOE_RETURN_IF_ERROR(make_reader<int64_t>(cores.emplace_back(), parse_core)(element));
  }
  return Ok{};
}

Result<> read_seed(std::string_view key, const toml::node& value, std::vector<NodeAddress>& seeds) {
  const Result<NodeId> id = parse_node_id(key);
  FLOE_RETURN_IF_ERROR(id);
  const auto position = std::ranges::lower_bound(seeds, *id, {}, &NodeAddress::id);
  if (position != seeds.end() && position->id == *id) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is listed twice", *id);
  }
  return make_reader(seeds.insert(position, {.id = *id})->address, parse_address)(value);
}

Result<> read_credential_file(std::string_view name, const toml::node& value,
                              std::map<std::string, std::string>& files) {
  if (name != "ca.crt" && name != "ca.crl" && name != "node.crt" && name != "node.key") {
    return make_error(ErrorCode::kInvalidArgument, "unknown file name '{}'", name);
  }
  return make_reader(files[std::string(name)], parse_nonempty_text)(value);
}

/// Returns a reader that requires a table, and calls `read_entry(key, value, destination)` for each of its entries.
template <typename T, typename EntryReader>
ValueReader make_table_reader(T& destination, EntryReader read_entry) {
  return [&destination, read_entry](const toml::node& table) -> Result<> {
    if (!table.is_table()) {
      return make_error(ErrorCode::kInvalidArgument, "expected a table");
    }
    for (const auto& [key, value] : *table.as_table()) {
      FLOE_RETURN_IF_ERROR(read_entry(key.str(), value, destination));
    }
    return Ok{};
  };
}

toml::table convert_seeds_to_table(const std::vector<NodeAddress>& seeds) {
  toml::table table;
  for (const NodeAddress& seed : seeds) {
    table.insert(fmt::to_string(seed.id), seed.address);
  }
  return table;
}

std::map<std::string_view, ValueReader> make_readers(NodeConfiguration& configuration) {
  NodeOptions& node = configuration.node;
  return {
      {"id", make_reader<int64_t>(node.id, [](int64_t id) { return parse_node_id(std::to_string(id)); })},
      {"address", make_reader(node.address, parse_address)},
      {"cluster_id", make_reader(node.cluster_id, parse_nonempty_text)},
      {"seeds_file", make_reader(configuration.seeds_file, parse_nonempty_text)},
      {"founder", make_boolean_reader(configuration.is_founder)},
      {"socket", make_reader(configuration.socket, parse_nonempty_text)},
      {"disk_directory", make_reader(configuration.disk_directory, parse_nonempty_text)},
      {"undo_directory", make_reader(configuration.undo_directory, parse_nonempty_text)},
      {"credentials_directory", make_reader(configuration.credentials_directory, parse_nonempty_text)},
      {"seeds", make_table_reader(node.seeds, read_seed)},
      {"credentials", make_table_reader(configuration.credential_files, read_credential_file)},
      {"cores", [&configuration](const toml::node& value) { return read_cores(value, configuration.cores); }},
      {"rack", make_reader(node.rack, parse_nonempty_text)},
      {"ups", [&node](const toml::node& value) { return read_ups_urls(value, node.ups_urls); }},
      {"metrics_address", make_reader(configuration.metrics_address, parse_metrics_address)},
      {"power_supply_directory", make_reader(configuration.power_supply_directory, parse_nonempty_text)},
      {"logind", make_boolean_reader(configuration.uses_logind)},
      {"battery", make_boolean_reader(node.is_battery)},
      {"polling", make_boolean_reader(configuration.is_polling_enabled)},
      {"cut_cache", make_boolean_reader(node.is_cut_cache_enabled)},
      {"compression", make_boolean_reader(node.is_compression_enabled)},
      {"prediction", make_boolean_reader(node.is_prediction_enabled)},
      {"memory", make_reader(node.memory_limit, parse_capacity)},
      {"disk_size", make_reader(node.disk_size, parse_capacity)},
      {"disk_rate", make_reader(configuration.disk_rate, parse_rate)},
      {"network_rate", make_reader(configuration.network_rate, parse_rate)},
      {"deadline", make_reader(node.deadline, parse_duration)},
      {"checkpoint_interval", make_reader(node.checkpoint_interval, parse_interval)},
      {"node_timeout", make_reader(node.node_timeout, parse_node_timeout)},
  };
}

}  // namespace

Result<uint64_t> parse_capacity(std::string_view text) {
  constexpr uint64_t kMinCapacity = uint64_t{1} << 20;
  Result<uint64_t> size = parse_size(text);
  if (size && *size < kMinCapacity) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is below the minimum of 1MiB", text);
  }
  return size;
}

Result<Duration> parse_node_timeout(std::string_view text) {
  Result<Duration> timeout = parse_duration(text);
  if (timeout && *timeout < 200ms) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is below the heartbeat period of 200ms", text);
  }
  return timeout;
}

Result<NodeConfiguration> read_node_configuration(const Path& path) {
  NodeConfiguration configuration;
  std::map<std::string_view, ValueReader> unused_readers = make_readers(configuration);
  FLOE_RETURN_IF_ERROR(read_entries(path, [&](std::string_view key, const toml::node& value) -> Result<> {
    const auto reader = unused_readers.extract(key);
    return reader ? reader.mapped()(value) : make_error(ErrorCode::kInvalidArgument, "unknown key");
  }));
  for (const std::string_view key : {"id", "address", "cluster_id"}) {
    if (unused_readers.contains(key)) {
      return make_error(ErrorCode::kInvalidArgument, "{}: the required key {} is missing", path.native(), key);
    }
  }
  return configuration;
}

Result<> write_node_configuration(const Path& path, const NodeConfiguration& configuration) {
  const NodeOptions& node = configuration.node;
  toml::table table{
      {"id", static_cast<int64_t>(node.id)},
      {"address", node.address},
      {"cluster_id", node.cluster_id},
      {"seeds_file", configuration.seeds_file.native()},
      {"founder", configuration.is_founder},
      {"socket", configuration.socket.native()},
      {"disk_directory", configuration.disk_directory.native()},
      {"credentials_directory", configuration.credentials_directory.native()},
      {"battery", node.is_battery},
      {"power_supply_directory", configuration.power_supply_directory.native()},
      {"logind", configuration.uses_logind},
      {"polling", configuration.is_polling_enabled},
      {"cut_cache", node.is_cut_cache_enabled},
      {"compression", node.is_compression_enabled},
      {"prediction", node.is_prediction_enabled},
      {"metrics_address", configuration.metrics_address.empty() ? "off" : configuration.metrics_address},
      {"ups", toml::array()},
      {"deadline", format_exact_duration(node.deadline)},
      {"checkpoint_interval", node.checkpoint_interval == 0s ? "off" : format_exact_duration(node.checkpoint_interval)},
      {"node_timeout", format_exact_duration(node.node_timeout)},
  };
  const auto insert_limit = [&](std::string_view key, uint64_t limit, const char* suffix) {
    if (limit != 0) {
      table.insert(key, format_exact_size(limit) + suffix);
    }
  };
  insert_limit("memory", node.memory_limit, "");
  insert_limit("disk_size", node.disk_size, "");
  insert_limit("disk_rate", configuration.disk_rate, "/s");
  insert_limit("network_rate", configuration.network_rate, "/s");
  table["ups"].as_array()->insert(table["ups"].as_array()->cend(), node.ups_urls.begin(), node.ups_urls.end());
  for (const uint32_t core : configuration.cores) {
    table.emplace<toml::array>("cores").first->second.as_array()->push_back(int64_t{core});
  }
  if (!configuration.undo_directory.empty()) {
    table.insert("undo_directory", configuration.undo_directory.native());
  }
  if (!node.rack.empty()) {
    table.insert("rack", node.rack);
  }
  if (!node.seeds.empty()) {
    table.erase("seeds_file");
    table.insert("seeds", convert_seeds_to_table(node.seeds));
  }
  for (const auto& [name, contents] : configuration.credential_files) {
    table.emplace<toml::table>("credentials").first->second.as_table()->insert(name, contents);
  }
  return write_table(path, table, configuration.credential_files.empty() ? 0644 : 0600);
}

Result<std::vector<NodeAddress>> read_seeds(const Path& path) {
  std::vector<NodeAddress> seeds;
  FLOE_RETURN_IF_ERROR(
      read_entries(path, [&](std::string_view key, const toml::node& value) { return read_seed(key, value, seeds); }));
  return seeds;
}

Result<> write_seeds(const Path& path, const std::vector<NodeAddress>& seeds) {
  return write_table(path, convert_seeds_to_table(seeds));
}

Result<NodeConfiguration> load_node_configuration(const Path& path) {
  Result<NodeConfiguration> configuration = read_node_configuration(path);
  FLOE_RETURN_IF_ERROR(configuration);
  const Path directory = std::filesystem::absolute(path).parent_path();
  for (Path* member : {&configuration->seeds_file, &configuration->socket, &configuration->disk_directory,
                       &configuration->credentials_directory, &configuration->power_supply_directory}) {
    *member = directory / *member;
  }
  if (!configuration->undo_directory.empty()) {
    configuration->undo_directory = directory / configuration->undo_directory;
  }
  return configuration;
}

}  // namespace floe::cli
