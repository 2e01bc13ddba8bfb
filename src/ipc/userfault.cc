#include "ipc/userfault.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <array>
#include <vector>

#include "base/system_error.h"

namespace floe::ipc {
namespace {

struct Feature {
  uint64_t bit;
  std::string_view name;
};

constexpr std::array<Feature, 6> kRequiredFeatures{{{UFFD_FEATURE_THREAD_ID, "THREAD_ID"},
                                                    {UFFD_FEATURE_MISSING_SHMEM, "MISSING_SHMEM"},
                                                    {UFFD_FEATURE_MINOR_SHMEM, "MINOR_SHMEM"},
                                                    {UFFD_FEATURE_PAGEFAULT_FLAG_WP, "PAGEFAULT_FLAG_WP"},
                                                    {UFFD_FEATURE_WP_HUGETLBFS_SHMEM, "WP_HUGETLBFS_SHMEM"},
                                                    {kPoisonFeature, "POISON"}}};
constexpr std::string_view kRequiredKernel = "Linux 6.6 or later with CONFIG_USERFAULTFD and CONFIG_PTE_MARKER_UFFD_WP";

constexpr int kDescriptorFlags = O_CLOEXEC | O_NONBLOCK;

FileDescriptor create_kernel_mode_descriptor() {
  FileDescriptor userfault(static_cast<int>(::syscall(SYS_userfaultfd, kDescriptorFlags)));
  if (!userfault) {
    const FileDescriptor device(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
    userfault.reset(device ? ::ioctl(device.get(), USERFAULTFD_IOC_NEW, kDescriptorFlags) : -1);
  }
  return userfault;
}

FileDescriptor create_descriptor() {
  FileDescriptor userfault = create_kernel_mode_descriptor();
  if (!userfault) {
    userfault.reset(static_cast<int>(::syscall(SYS_userfaultfd, kDescriptorFlags | UFFD_USER_MODE_ONLY)));
  }
  return userfault;
}

/// Enables `api.features`, and replaces them with all that the kernel has.
Result<FileDescriptor> open_with_features(uffdio_api& api) {
  FileDescriptor userfault = create_descriptor();
  if (!userfault || ::ioctl(userfault.get(), UFFDIO_API, &api) != 0) {
    return make_system_error("cannot open a userfaultfd (Floe needs {}, and no seccomp filter that denies the call)",
                             kRequiredKernel);
  }
  return userfault;
}

}  // namespace

Result<FileDescriptor> open_userfault() {
  // A descriptor accepts one handshake only, so the query needs its own.
  uffdio_api query{.api = UFFD_API};
  FLOE_RETURN_IF_ERROR(open_with_features(query));
  FLOE_RETURN_IF_ERROR(check_userfault_features(query.features));
  uffdio_api api{.api = UFFD_API};
  for (const Feature& feature : kRequiredFeatures) {
    api.features |= feature.bit;
  }
  return open_with_features(api);
}

bool are_kernel_faults_permitted() { return static_cast<bool>(create_kernel_mode_descriptor()); }

Result<> check_userfault_features(uint64_t available) {
  std::vector<std::string_view> missing_names;
  for (const Feature& feature : kRequiredFeatures) {
    if ((available & feature.bit) == 0) {
      missing_names.push_back(feature.name);
    }
  }
  if (!missing_names.empty()) {
    return make_error(ErrorCode::kSystem, "this kernel's userfaultfd lacks {}: Floe needs {}",
                      fmt::join(missing_names, ", "), kRequiredKernel);
  }
  return Ok{};
}

bool wake_threads(int userfault, PageRun run) {
  uffdio_range range = get_address_range(run);
  return ::ioctl(userfault, UFFDIO_WAKE, &range) == 0;
}

}  // namespace floe::ipc
