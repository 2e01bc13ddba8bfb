#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/system_error.h"

namespace floe {

/// For tests: a new directory that the destructor removes with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path()) {
    std::string path = parent / "floe-test-XXXXXX";
    FLOE_CHECK(::mkdtemp(path.data()) != nullptr, "{}", make_system_error("creating {}", path).message);
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace floe
