// For LD_PRELOAD: a node stops, as by SIGSTOP, once it has logged a line that contains the text of the file "stop-at"
// beside its log. The file is then deleted.
#include <dlfcn.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" size_t fwrite(const void* data, size_t size, size_t count, FILE* stream) {
  static const auto write_items = reinterpret_cast<decltype(&fwrite)>(::dlsym(RTLD_NEXT, "fwrite"));
  const size_t written_count = write_items(data, size, count, stream);
  if (stream == stderr) {
    std::error_code error;
    const auto path = std::filesystem::read_symlink("/proc/self/fd/2", error).parent_path() / "stop-at";
    std::string text;
    if (std::getline(std::ifstream(path), text) &&
        std::string_view(static_cast<const char*>(data), size * count).find(text) != std::string_view::npos) {
      std::filesystem::remove(path, error);
      std::raise(SIGSTOP);
    }
  }
  return written_count;
}
