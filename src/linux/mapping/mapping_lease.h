#pragma once

#include <linux/userfaultfd.h>

#include <memory>

#include "base/file_descriptor.h"
#include "ipc/lease.h"

namespace floe {

/// The node's side of its lease: the expiry that clients watch, and the guard on installing their page table entries.
/// For the event loop's thread only, and one for each process.
class MappingLease {
 public:
  /// The lease starts out lapsed.
  static Result<std::unique_ptr<MappingLease>> open();

  MappingLease(FileDescriptor file, ipc::SharedLease* shared, std::unique_ptr<ipc::SignalTimer> timer)
      : file_(std::move(file)), shared_(shared), timer_(std::move(timer)) {}
  MappingLease(const MappingLease&) = delete;
  MappingLease& operator=(const MappingLease&) = delete;
  ~MappingLease();

  const FileDescriptor& get_file() const { return file_; }
  bool is_valid() const { return shared_->is_valid(); }
  Duration get_expiry() const { return shared_->get_expiry(); }
  void set_expiry(Duration expiry);

  /// Calls UFFDIO_CONTINUE, unless the lease has lapsed by the time that the call enters the kernel; then it fails with
  /// EINVAL. Testing the lease first is not enough, since the node may be stopped between the test and the call.
  int install_entries(int userfault, uffdio_continue& arguments) const;

 private:
  FileDescriptor file_;
  ipc::SharedLease* shared_;
  std::unique_ptr<ipc::SignalTimer> timer_;
};

}  // namespace floe
