#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "ipc/lease.h"

namespace floe {

/// The node's side of its lease: the expiry that clients watch. Only the event loop's thread changes it.
class MappingLease {
 public:
  /// The lease starts out lapsed.
  static Result<std::unique_ptr<MappingLease>> open();

  MappingLease(FileDescriptor file, ipc::SharedLease* shared) : file_(std::move(file)), shared_(shared) {}
  MappingLease(const MappingLease&) = delete;
  MappingLease& operator=(const MappingLease&) = delete;
  ~MappingLease();

  const FileDescriptor& get_file() const { return file_; }
  bool is_valid() const { return shared_->is_valid(); }
  Duration get_expiry() const { return shared_->get_expiry(); }
  void set_expiry(Duration expiry) { shared_->expiry = expiry.count(); }

 private:
  FileDescriptor file_;
  ipc::SharedLease* shared_;
};

}  // namespace floe
