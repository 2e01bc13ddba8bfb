#pragma once

#include <memory>

#include "base/duration.h"
#include "env/shared_memory.h"
#include "ipc/frame.h"

namespace floe::ipc {

/// SharedMemory in a mapped memfd. Tasks sleep on futexes in it, and the node waits for an eventfd.
class MappedMemory final : public SharedMemory {
 public:
  /// For the node.
  static Result<std::unique_ptr<MappedMemory>> create(uint64_t id, size_t size);
  /// For a task. `descriptors` come from `duplicate_descriptors`.
  static Result<std::unique_ptr<MappedMemory>> open(uint64_t id, size_t size, Descriptors descriptors);

  MappedMemory(uint64_t id, std::span<std::byte> bytes, FileDescriptor file, FileDescriptor event)
      : id_(id), bytes_(bytes), file_(std::move(file)), event_(std::move(event)) {}
  ~MappedMemory() override;

  uint64_t get_id() const override { return id_; }
  std::span<std::byte> get_bytes() override { return bytes_; }
  void wake_tasks(std::atomic<uint32_t>& word, uint32_t mask) override;
  void notify_node() override;

  /// Sleeps while `word` has `value`, until a `wake_tasks` with a bit of `mask`. May return early.
  static void wait_for_wake(std::atomic<uint32_t>& word, uint32_t value, uint32_t mask, Duration timeout);

  const FileDescriptor& get_file() const { return file_; }
  /// For a process that needs only the mapping.
  void close_descriptors() {
    file_.reset();
    event_.reset();
  }
  /// Returns the memfd and the eventfd.
  Result<Descriptors> duplicate_descriptors() const;

 private:
  uint64_t id_;
  std::span<std::byte> bytes_;
  FileDescriptor file_;
  FileDescriptor event_;
};

}  // namespace floe::ipc
