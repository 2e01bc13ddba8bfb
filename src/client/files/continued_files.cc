#include "client/files/continued_files.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <map>

#include "client/files/fortran_units.h"
#include "client/files/open_files.h"
#include "ipc/unobserved_call.h"

namespace floe {
namespace {

using SeekFlags = std::map<int, std::atomic<bool>>;

/// By each descriptor that the node may still move at its first write: whether its first seek has been reported.
std::atomic<SeekFlags*> seek_flags = nullptr;

}  // namespace

void seek_continued_files() {
  auto* const flags = new SeekFlags();  // Never destroyed: another thread or an exit handler may seek.
  for (const auto& [path, file] : list_regular_files("/proc/self")) {
    for (const int descriptor : file.descriptors) {
      const long offset = ::syscall(SYS_ftruncate, descriptor, ipc::kContinuationQueryLength);
      if (offset > 0 && seek_fortran_unit(descriptor, offset)) {
        continue;
      }
      if (offset > 0) {
        ::syscall(SYS_ftruncate, descriptor, ipc::kPlainDescriptorNoticeLength);
      }
      if ((::fcntl(descriptor, F_GETFL) & (O_ACCMODE | O_APPEND)) == O_RDWR) {
        flags->try_emplace(descriptor, false);
      }
    }
  }
  seek_flags = flags;
  redirect_fortran_reads();
}

void report_first_seek(int descriptor) {
  if (SeekFlags* const flags = seek_flags) {
    if (const auto found = flags->find(descriptor); found != flags->end() && !found->second.exchange(true)) {
      const int saved_errno = errno;
      ::syscall(SYS_ftruncate, descriptor, ipc::kSeekNoticeLength);
      errno = saved_errno;
    }
  }
}

}  // namespace floe
