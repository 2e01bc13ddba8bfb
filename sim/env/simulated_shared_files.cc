#include "sim/env/simulated_shared_files.h"

#include <algorithm>

#include "sim/env/sampling.h"

namespace floe::sim {

Future<> SimulatedSharedFiles::wait_for_step(std::string path) {
  co_await sleep_for(clock_, draw_duration(server_.random, server_.max_latency));
  while (server_.hung_nodes.contains(node_index_)) {
    co_await sleep_for(clock_, 100ms);
  }
  if (server_.unmounted_nodes.contains(node_index_)) {
    co_return make_error(ErrorCode::kNotFound, "cannot access {}: No such file or directory", path);
  }
  if (draw_chance(server_.random, server_.error_probability)) {
    co_return make_error(ErrorCode::kSystem, "cannot access {}: Input/output error", path);
  }
  co_return Ok{};
}

Result<> SimulatedSharedFiles::check_exists(const std::string& path) const {
  if (!server_.files.contains(path) && !server_.directories.contains(path)) {
    return make_error(ErrorCode::kNotFound, "cannot open {}: No such file or directory", path);
  }
  return Ok{};
}

void SimulatedSharedFiles::fill_file(const std::string& path, std::vector<Buffer> parts) {
  std::string contents;
  for (const Buffer& part : parts) {
    contents += part.as_text();
  }
  if (server_.files.contains(path)) {
    server_.files[path] = Buffer::copy_from(contents);
  }
}

Future<> SimulatedSharedFiles::create_directory(std::string path) {
  co_await wait_for_step(path);
  server_.directories.insert(path);
  co_return Ok{};
}

Future<std::vector<std::string>> SimulatedSharedFiles::list_names(std::string directory) {
  co_await wait_for_step(directory);
  co_await check_exists(directory);
  std::vector<std::string> names;
  for (const auto& [path, contents] : server_.files) {
    if (path.starts_with(directory + "/")) {
      names.push_back(path.substr(directory.size() + 1));
    }
  }
  co_return std::move(names);
}

Future<> SimulatedSharedFiles::create_file(std::string path, std::vector<Buffer> parts) {
  co_await wait_for_step(path);
  co_await check_exists(path.substr(0, path.rfind('/')));
  FLOE_CHECK(server_.files.try_emplace(path).second, "{} is created twice", path);
  co_await wait_for_step(path);
  fill_file(path, std::move(parts));
  co_return Ok{};
}

Future<> SimulatedSharedFiles::publish_file(std::string path, std::vector<Buffer> parts, std::string new_path) {
  co_await check_file_exists(path);
  fill_file(path, std::move(parts));
  co_await wait_for_step(path);
  co_await check_exists(path);
  FLOE_CHECK(server_.files.try_emplace(new_path, server_.files.extract(path).mapped()).second, "{} is replaced",
             new_path);
  co_return co_await wait_for_step(new_path);
}

Future<> SimulatedSharedFiles::check_file_exists(std::string path) {
  co_await wait_for_step(path);
  co_return check_exists(path);
}

Future<Buffer> SimulatedSharedFiles::read_file(std::string path, uint64_t /*max_size*/) {
  co_await wait_for_step(path);
  co_await check_exists(path);
  co_return server_.files[path];
}

Future<> SimulatedSharedFiles::remove_files(std::vector<std::string> paths) {
  for (const std::string& path : paths) {
    co_await wait_for_step(path);
    server_.files.erase(path);
  }
  co_return Ok{};
}

}  // namespace floe::sim
