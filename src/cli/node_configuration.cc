#include "cli/node_configuration.h"

#include <toml++/toml.h>

#include <functional>
#include <map>
#include <sstream>

#include "base/units.h"

namespace floe::cli {
namespace {

using ValueReader = std::function<Result<>(const toml::node& value)>;

/// Calls `read_entry` for each key of the file, and prefixes its error with the location.
Result<> read_entries(const Path& path,
                      const std::function<Result<>(std::string_view, const toml::node&)>& read_entry) {
  const Result<std::string> text = read_text_file(path);
  FLOE_RETURN_IF_ERROR(text);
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

Result<> write_table(const Path& path, const toml::table& table) {
  std::ostringstream text;
  text << table << '\n';
  return write_text_file(path, text.str());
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
  constexpr uint64_t kMaxPort = 65536 - kNodePortCount;
  const size_t colon = text.rfind(':');
  if (colon == 0 || colon == std::string::npos || !parse_integer(text.substr(colon + 1), 1, kMaxPort)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid address '{}': expected HOST:PORT with PORT from 1 to {}",
                      text, kMaxPort);
  }
  return text;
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
      {"credentials_directory", make_reader(configuration.credentials_directory, parse_nonempty_text)},
      {"battery", make_boolean_reader(node.is_battery)},
      {"memory", make_reader(node.memory_limit, parse_size)},
      {"disk_size", make_reader(node.disk_size, parse_size)},
      {"disk_rate", make_reader(configuration.disk_rate, parse_rate)},
      {"network_rate", make_reader(configuration.network_rate, parse_rate)},
      {"deadline", make_reader(node.deadline, parse_duration)},
      {"checkpoint_interval", make_reader(node.checkpoint_interval, parse_interval)},
      {"node_timeout", make_reader(node.node_timeout, parse_duration)},
  };
}

}  // namespace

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
  return write_table(path, table);
}

Result<std::vector<NodeAddress>> read_seeds(const Path& path) {
  std::vector<NodeAddress> seeds;
  FLOE_RETURN_IF_ERROR(read_entries(path, [&](std::string_view key, const toml::node& value) -> Result<> {
    const Result<NodeId> id = parse_node_id(key);
    FLOE_RETURN_IF_ERROR(id);
    seeds.push_back({.id = *id});
    return make_reader(seeds.back().address, parse_address)(value);
  }));
  std::ranges::sort(seeds, {}, &NodeAddress::id);
  if (const auto repeated = std::ranges::adjacent_find(seeds, {}, &NodeAddress::id); repeated != seeds.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: node {} is listed twice", path.native(), repeated->id);
  }
  return seeds;
}

Result<> write_seeds(const Path& path, const std::vector<NodeAddress>& seeds) {
  toml::table table;
  for (const NodeAddress& seed : seeds) {
    table.insert(fmt::to_string(seed.id), seed.address);
  }
  return write_table(path, table);
}

}  // namespace floe::cli
