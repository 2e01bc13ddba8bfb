#include "linux/mapping/mapping_lease.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <csignal>

#include "base/pages.h"
#include "base/system_error.h"

namespace floe {
namespace {

std::atomic<uffdio_continue*> pending_arguments = nullptr;

// The kernel refuses an empty range.
void cancel_pending_call(int /*signal*/) {
  if (uffdio_continue* arguments = pending_arguments.load()) {
    arguments->range.len = 0;
  }
}

}  // namespace

Result<std::unique_ptr<MappingLease>> MappingLease::open() {
  struct sigaction action {};
  action.sa_handler = cancel_pending_call;
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  if (::sigaction(SIGRTMAX - 4, &action, nullptr) != 0) {
    return make_system_error("cannot handle the signal of the lease timer");
  }
  auto timer = ipc::SignalTimer::create(SIGRTMAX - 4, ::gettid());
  FLOE_RETURN_IF_ERROR(timer);
  FileDescriptor file(::memfd_create("floe-lease", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), kPageSize) != 0) {
    return make_system_error("cannot create a memfd for the lease");
  }
  void* const shared = ::mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (shared == MAP_FAILED) {
    return make_system_error("cannot map the lease");
  }
  auto lease =
      std::make_unique<MappingLease>(std::move(file), static_cast<ipc::SharedLease*>(shared), *std::move(timer));
  // Only the mapping above can change the lease. A client cannot make its own writable, or remove the page.
  if (::fcntl(lease->file_.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK) != 0) {
    return make_system_error("cannot seal the lease");
  }
  return lease;
}

MappingLease::~MappingLease() {
  shared_->expiry = 0;
  ::munmap(shared_, kPageSize);
}

void MappingLease::set_expiry(Duration expiry) {
  timer_->set(expiry, 0s);
  shared_->expiry = expiry.count();
}

int MappingLease::install_entries(int userfault, uffdio_continue& arguments) const {
  pending_arguments = &arguments;
  if (!is_valid()) {
    cancel_pending_call(0);
  }
  const int status = ::ioctl(userfault, UFFDIO_CONTINUE, &arguments);
  pending_arguments = nullptr;
  return status;
}

}  // namespace floe
