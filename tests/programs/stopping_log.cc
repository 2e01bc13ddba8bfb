// For LD_PRELOAD: a node stops, as by SIGSTOP, in the call that logs a line with the text of the file "stop-at" beside
// its log. The file is then deleted. The log's writer thread would see the line only after the node had gone on.
#include <spdlog/logger.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

void spdlog::logger::log_it_(const details::log_msg& log_msg, bool /*log_enabled*/, bool /*traceback_enabled*/) {
  sink_it_(log_msg);
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/2", error).parent_path() / "stop-at";
  std::string text;
  if (std::getline(std::ifstream(path), text) &&
      std::string_view(log_msg.payload.data(), log_msg.payload.size()).find(text) != std::string_view::npos) {
    std::filesystem::remove(path, error);
    std::raise(SIGSTOP);
  }
}
