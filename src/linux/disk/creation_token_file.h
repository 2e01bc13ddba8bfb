#pragma once

#include <filesystem>

#include "env/creation_token.h"

namespace floe {

/// In the directory of the node's configuration file. Only its existence matters.
inline constexpr const char* kCreationTokenFileName = "creation_token";

class CreationTokenFile : public CreationToken {
 public:
  /// Fails if `directory` has a token that this process could not remove.
  static Result<CreationTokenFile> open(const std::filesystem::path& directory);

  bool is_present() const override { return is_present_; }
  /// Blocks for one sync, once in the life of a cluster.
  Result<> destroy() override;
  std::chrono::milliseconds get_unix_time() const override;

 private:
  CreationTokenFile(std::filesystem::path path, bool is_present) : path_(std::move(path)), is_present_(is_present) {}

  std::filesystem::path path_;
  bool is_present_;
};

}  // namespace floe
