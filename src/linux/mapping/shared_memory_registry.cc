#include "linux/mapping/shared_memory_registry.h"

#include <asio/posix/stream_descriptor.hpp>

#include "base/async_scope.h"

namespace floe {
namespace {

/// A MappedMemory whose eventfd the event loop reads.
class WatchedMemory : public AsyncScope {
 public:
  WatchedMemory(asio::io_context& context, std::unique_ptr<ipc::MappedMemory> memory, FileDescriptor event,
                Callback on_notification)
      : memory_(std::move(memory)), event_(context, event.release()), on_notification_(std::move(on_notification)) {
    read_notification();
  }

  ipc::MappedMemory* get_memory() const { return memory_.get(); }

 private:
  void read_notification() {
    event_.async_read_some(asio::buffer(&notification_count_, sizeof(notification_count_)),
                           guard([this](std::error_code error, size_t /*size*/) {
                             if (!error) {
                               on_notification_();
                               read_notification();
                             }
                           }));
  }

  std::unique_ptr<ipc::MappedMemory> memory_;
  uint64_t notification_count_ = 0;
  asio::posix::stream_descriptor event_;
  Callback on_notification_;
};

}  // namespace

Result<std::shared_ptr<SharedMemory>> SharedMemoryRegistry::create_memory(size_t size, Callback on_notification) {
  Result<std::unique_ptr<ipc::MappedMemory>> mapped = ipc::MappedMemory::create(++memory_count_, size);
  FLOE_RETURN_IF_ERROR(mapped);
  Result<ipc::Descriptors> descriptors = (*mapped)->duplicate_descriptors();
  FLOE_RETURN_IF_ERROR(descriptors);
  const auto watched = std::make_shared<WatchedMemory>(get_io_context(), *std::move(mapped),
                                                       std::move(descriptors->back()), std::move(on_notification));
  const std::shared_ptr<ipc::MappedMemory> memory(watched, watched->get_memory());
  absl::erase_if(memories_, [](const auto& entry) { return entry.second.expired(); });
  memories_[memory->get_id()] = memory;
  return std::shared_ptr<SharedMemory>(memory);
}

Result<ipc::Descriptors> SharedMemoryRegistry::share_memory(uint64_t memory_id) const {
  const auto found = memories_.find(memory_id);
  if (found == memories_.end() || found->second.expired()) {
    return make_error(ErrorCode::kNotFound, "the node has no shared memory {}", memory_id);
  }
  return found->second.lock()->duplicate_descriptors();
}

}  // namespace floe
