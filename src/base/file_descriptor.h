#pragma once

#include <unistd.h>

#include <utility>

namespace floe {

/// Owns a file descriptor and closes it on destruction. A negative value, such as a failed `open` returns, is empty.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  explicit operator bool() const { return descriptor_ >= 0; }
  int get() const { return descriptor_; }

  /// Transfers ownership to the caller.
  int release() { return std::exchange(descriptor_, -1); }

  /// Closes the current descriptor, if any, and takes ownership of `descriptor`.
  void reset(int descriptor = -1) {
    if (const int previous = std::exchange(descriptor_, descriptor); previous >= 0) {
      ::close(previous);
    }
  }

 private:
  int descriptor_ = -1;
};

}  // namespace floe
