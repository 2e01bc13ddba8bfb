#include "ipc/revocation_queue.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/system_error.h"

namespace floe::ipc {

Result<FileDescriptor> create_revocation_file() {
  FileDescriptor file(::memfd_create("floe-revocations", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), sizeof(RevocationQueue)) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return make_system_error("cannot create a memfd of {} bytes", sizeof(RevocationQueue));
  }
  return file;
}

// If a client could shrink the file, the node's next access would raise SIGBUS.
Result<std::shared_ptr<RevocationQueue>> map_revocation_queue(const FileDescriptor& file) {
  const int seals = ::fcntl(file.get(), F_GET_SEALS);
  struct stat status {};
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || ::fstat(file.get(), &status) != 0 ||
      status.st_size != sizeof(RevocationQueue)) {
    return make_error(ErrorCode::kInvalidArgument, "the revocation queue is not a sealed memfd of {} bytes",
                      sizeof(RevocationQueue));
  }
  void* const address = ::mmap(nullptr, sizeof(RevocationQueue), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map the revocation queue");
  }
  return std::shared_ptr<RevocationQueue>(static_cast<RevocationQueue*>(address),
                                          [](RevocationQueue* queue) { ::munmap(queue, sizeof(RevocationQueue)); });
}

}  // namespace floe::ipc
