// What the node and its clients share about userfaultfd.
#pragma once

#include <linux/userfaultfd.h>

#include "base/file_descriptor.h"
#include "base/pages.h"
#include "base/result.h"

namespace floe::ipc {

/// UFFD_FEATURE_POISON, which headers before Linux 6.6 lack. It implies UFFDIO_CONTINUE_MODE_WP, of Linux 6.4.
inline constexpr uint64_t kPoisonFeature = uint64_t{1} << 14;

inline constexpr PageRun kAllPages{0, kSpacePageCount};

/// A datagram from the node that asks a client to drop its page table entries for `run`, which only the client can do.
/// That clears poison and frees page tables. It is safe at any time: the next fault restores a dropped entry.
struct DiscardNotice {
  PageRun run;
};

/// Returns a non-blocking, close-on-exec userfaultfd with the features that Floe needs, or an error that names what
/// the kernel lacks. It also handles faults in system calls if this process is permitted to.
Result<FileDescriptor> open_userfault();

/// Whether the userfaultfd of `open_userfault` handles faults in system calls.
bool are_kernel_faults_permitted();

/// Fails, naming the missing features and the kernel needed, unless the UFFD_FEATURE_* bits of `available` suffice.
Result<> check_userfault_features(uint64_t available);

constexpr uffdio_range get_address_range(PageRun run) {
  return {kSpaceAddress + run.first * kPageSize, run.get_byte_count()};
}

/// Makes the threads that are blocked in `run` retry their access. Returns false if `userfault` is no userfaultfd.
bool wake_threads(int userfault, PageRun run);

}  // namespace floe::ipc
