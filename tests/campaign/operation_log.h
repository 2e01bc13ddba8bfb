// The file in which a recorder logs its operations. history.py reads the same layout.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <ctime>
#include <string>
#include <system_error>

namespace campaign {

enum class Kind : uint8_t { kRead, kWrite, kLoad, kStore, kExchange, kCheckpoint };

// The values of Operation::status other than those of floe_status.
constexpr uint8_t kStatusPending = 100;    // The process was killed during the operation.
constexpr uint8_t kStatusBusError = 101;   // The access raised SIGBUS.
constexpr uint8_t kStatusTornBlock = 102;  // floe_read returned FLOE_OK and bytes that no single write produced.

// Its size divides the page size, so SIGKILL cannot split the write of one entry.
struct alignas(64) Operation {
  int64_t start = 0;  // CLOCK_MONOTONIC nanoseconds.
  int64_t end = 0;
  uint64_t written = 0;
  uint64_t observed = 0;  // The tag that was read, or the cut id of a checkpoint.
  uint64_t generation = 0;
  uint32_t key = 0;
  int32_t timeout_ms = 0;
  uint16_t node = 0;
  Kind kind = Kind::kRead;
  uint8_t status = kStatusPending;
};

// Stores each operation before it starts and again when it ends, unbuffered, so the file is complete after SIGKILL.
// For one thread. Throws std::system_error if the file cannot be written.
class OperationLog {
 public:
  explicit OperationLog(const std::string& path)
      : descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)) {
    if (descriptor_ < 0) {
      throw std::system_error(errno, std::generic_category(), "open " + path);
    }
  }
  OperationLog(const OperationLog&) = delete;
  OperationLog& operator=(const OperationLog&) = delete;
  ~OperationLog() { close(descriptor_); }

  void begin_operation(Operation& operation) {
    operation.start = get_time();
    store_entry(operation);
  }

  void end_operation(Operation& operation) {
    operation.end = get_time();
    store_entry(operation);
    offset_ += sizeof(Operation);
  }

 private:
  static int64_t get_time() {
    timespec now{};
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1'000'000'000 + now.tv_nsec;
  }

  void store_entry(const Operation& operation) const {
    if (pwrite(descriptor_, &operation, sizeof(operation), offset_) != sizeof(operation)) {
      throw std::system_error(errno, std::generic_category(), "write to the operation log");
    }
  }

  int descriptor_;
  off_t offset_ = 0;
};

}  // namespace campaign
