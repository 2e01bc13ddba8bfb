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
  RegionProtection() = default;
  RegionProtection(const RegionProtection&) = delete;
  RegionProtection& operator=(const RegionProtection&) = delete;
  ~RegionProtection();

  Result<> record_open(const std::string& name, floe_region region, bool is_read_only);
  /// Fails with kInvalidArgument if the range overlaps such a region.
  Result<> check_writable(const void* address, size_t size) const;
  /// The same for each piece of each transfer.
  Result<> check_writable(std::span<const floe_transfer> transfers) const;
  /// Fails with kInvalidArgument if the client has last opened a region of this name only for reading.
  Result<> check_deletable(const std::string& name) const;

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
  /// Of the last open. Entries of the same name at other addresses are those of deleted regions.
  std::map<std::string, uintptr_t> address_by_name_;
};

/// Whether `address` is in a region that the process has opened only for reading. Async-signal-safe.
bool is_in_read_only_region(const void* address);

}  // namespace floe
