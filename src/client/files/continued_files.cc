#include "client/files/continued_files.h"

#include <sys/syscall.h>

#include <atomic>
#include <map>

#include "client/files/fortran_units.h"
#include "client/files/open_files.h"
#include "ipc/unobserved_call.h"

namespace floe {
namespace {

struct MovedDescriptor {
  off_t previous_offset = 0;
  off_t offset = 0;
  /// The program has neither read nor sought since.
  std::atomic<bool> is_unused = true;
};
using MovedDescriptors = std::map<int, MovedDescriptor>;

std::atomic<MovedDescriptors*> moved_descriptors = nullptr;

/// Returns null unless this is the first read or seek of a moved descriptor.
const MovedDescriptor* take_moved_descriptor(int descriptor) {
  MovedDescriptors* const descriptors = moved_descriptors;
  if (descriptors == nullptr) {
    return nullptr;
  }
  const auto found = descriptors->find(descriptor);
  return found != descriptors->end() && found->second.is_unused.exchange(false) ? &found->second : nullptr;
}

}  // namespace

void seek_continued_files() {
  auto* const descriptors = new MovedDescriptors();  // Never destroyed: another thread or an exit handler may read.
  for (const auto& [path, file] : list_regular_files("/proc/self")) {
    for (const int descriptor : file.descriptors) {
      const off_t previous_offset = ::lseek(descriptor, 0, SEEK_CUR);
      const long unit_offset = ::syscall(SYS_ftruncate, descriptor, ipc::kContinuationQueryLength);
      if (unit_offset > 0 && seek_fortran_unit(descriptor, unit_offset)) {
        continue;
      }
      if (unit_offset > 0) {
        ::syscall(SYS_ftruncate, descriptor, ipc::kPlainDescriptorNoticeLength);
      }
      if (const off_t offset = ::lseek(descriptor, 0, SEEK_CUR); offset != previous_offset) {
        MovedDescriptor& moved = (*descriptors)[descriptor];
        moved.previous_offset = previous_offset;
        moved.offset = offset;
      }
    }
  }
  moved_descriptors = descriptors;
  redirect_fortran_reads();
}

void note_absolute_seek(int descriptor) { take_moved_descriptor(descriptor); }

void restore_read_position(int descriptor) {
  if (const MovedDescriptor* const moved = take_moved_descriptor(descriptor);
      moved != nullptr && ::lseek(descriptor, 0, SEEK_CUR) == moved->offset) {
    ::lseek(descriptor, moved->previous_offset, SEEK_SET);
  }
}

}  // namespace floe
