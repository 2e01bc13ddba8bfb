#pragma once

#include <filesystem>

#include "base/future.h"

namespace floe {

/// A preallocated file, which lends its blocks and its inode to the atomic replacement of another file on a full file
/// system. Without it, a node could not write its seal, which a power-on needs. For one thread at a time.
class SpaceReserve {
 public:
  /// Allocates the file, if there is space for it.
  explicit SpaceReserve(std::filesystem::path path);

  /// Calls `replace_file`, and after kNoSpace calls it again while the reserve is released. That needs an existing
  /// file `name` beside the reserve, whose blocks then refill it.
  Result<> run_with_reserve(const std::string& name, Function<Result<>()> replace_file) const;

 private:
  void allocate_file() const;

  const std::filesystem::path path_;
};

}  // namespace floe
