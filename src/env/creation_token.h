#pragma once

#include <chrono>

#include "base/result.h"

namespace floe {

/// A founder's permission to create its cluster. It is stored outside the data disk, so an empty or unmounted disk does
/// not bring it back.
class CreationToken {
 public:
  virtual ~CreationToken() = default;

  virtual bool is_present() const = 0;
  /// Removes the token durably. Does nothing if it is absent.
  virtual Result<> destroy() = 0;
  /// The wall-clock time with which a creation is stamped.
  virtual std::chrono::milliseconds get_unix_time() const = 0;
};

}  // namespace floe
