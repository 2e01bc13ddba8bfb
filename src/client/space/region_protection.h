#pragma once

#include <floe/floe.h>

#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "base/result.h"

namespace floe {

/// Write-protects the regions that one client has opened only for reading. Thread-safe.
class RegionProtection {
 public:
  Result<> record_open(const std::string& name, floe_region region, bool is_read_only);
  /// Fails with kInvalidArgument if the range overlaps such a region.
  Result<> check_writable(const void* address, size_t size) const;
  /// The same for each piece of each transfer.
  Result<> check_writable(std::span<const floe_transfer> transfers) const;

 private:
  struct Entry {
    std::string name;
    size_t size = 0;
    bool is_read_only = false;
  };

  /// Spares the checks of most clients the mutex.
  std::atomic<bool> has_opened_read_only_ = false;
  mutable std::mutex mutex_;
  /// By address. They do not overlap.
  std::map<uintptr_t, Entry> entries_;
};

}  // namespace floe
