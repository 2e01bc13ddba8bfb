#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/io_context.hpp>

#include "base/executor.h"
#include "ipc/mapped_memory.h"

namespace floe {

/// The SharedMemory objects of one event loop: the ProcessLauncher creates them, and a ClientSession hands them out.
/// Get it with `asio::use_service`.
class SharedMemoryRegistry : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit SharedMemoryRegistry(asio::io_context& context) : service(context) {}

  /// As TaskLauncher::create_shared_memory.
  Result<std::shared_ptr<SharedMemory>> create_memory(size_t size, Callback on_notification);
  /// Fails with kNotFound once the memory has been destroyed.
  Result<ipc::Descriptors> share_memory(uint64_t memory_id) const;

 private:
  absl::flat_hash_map<uint64_t, std::weak_ptr<ipc::MappedMemory>> memories_;
  uint64_t memory_count_ = 0;
};

}  // namespace floe
