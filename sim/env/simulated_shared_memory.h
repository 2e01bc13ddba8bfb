#pragma once

#include <cstdlib>
#include <memory>
#include <vector>

#include "base/future.h"
#include "env/shared_memory.h"

namespace floe::sim {

/// One object serves the node and all its simulated processes. Wake-ups and notifications go through the event loop.
class SimulatedSharedMemory final : public SharedMemory, public AsyncScope {
 public:
  SimulatedSharedMemory(uint64_t id, size_t size, Callback on_notification)
      : id_(id),
        size_(size),
        allocation_(std::calloc(size + kAlignment, 1), std::free),  // Unlike new, it does not touch the pages.
        on_notification_(std::move(on_notification)) {}

  uint64_t get_id() const override { return id_; }

  std::span<std::byte> get_bytes() override {
    void* address = allocation_.get();
    size_t capacity = size_ + kAlignment;
    return {static_cast<std::byte*>(std::align(kAlignment, size_, address, capacity)), size_};
  }

  void wake_tasks(std::atomic<uint32_t>& /*word*/, uint32_t mask) override {
    for (Sleeper& sleeper : std::exchange(sleepers_, {})) {
      if ((sleeper.mask & mask) != 0) {
        sleeper.on_wake();
      } else {
        sleepers_.push_back(std::move(sleeper));
      }
    }
  }

  void notify_node() override {
    post(guard([this] { on_notification_(); }));
  }

  /// `on_wake` must own no coroutine of a task, since those own this object.
  void add_sleeper(uint32_t mask, Callback on_wake) { sleepers_.push_back({mask, std::move(on_wake)}); }

 private:
  struct Sleeper {
    uint32_t mask;
    Callback on_wake;
  };

  uint64_t id_;
  size_t size_;
  std::unique_ptr<void, void (*)(void*)> allocation_;
  Callback on_notification_;
  std::vector<Sleeper> sleepers_;
};

}  // namespace floe::sim
