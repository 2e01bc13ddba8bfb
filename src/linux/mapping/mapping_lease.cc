#include "linux/mapping/mapping_lease.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/pages.h"
#include "base/system_error.h"

namespace floe {

Result<std::unique_ptr<MappingLease>> MappingLease::open() {
  FLOE_RETURN_IF_ERROR(ipc::calibrate_lease_clock());
  FileDescriptor file(::memfd_create("floe-lease", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), kPageSize) != 0) {
    return make_system_error("cannot create a memfd for the lease");
  }
  void* const shared = ::mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (shared == MAP_FAILED) {
    return make_system_error("cannot map the lease");
  }
  auto lease = std::make_unique<MappingLease>(std::move(file), static_cast<ipc::SharedLease*>(shared));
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

}  // namespace floe
