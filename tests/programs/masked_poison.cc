// For LD_PRELOAD: userfaultfd behaves as on a kernel without UFFDIO_POISON.
#include <linux/ioctl.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

extern "C" int ioctl(int descriptor, unsigned long request, void* argument) {
  constexpr uint64_t kPoisonFeature = uint64_t{1} << 14;
  constexpr unsigned long kPoisonRequest = _IOWR(UFFDIO, 0x08, uint64_t[4]);
  auto* const api = request == UFFDIO_API ? static_cast<uffdio_api*>(argument) : nullptr;
  if (request == kPoisonRequest || (api != nullptr && (api->features & kPoisonFeature) != 0)) {
    errno = EINVAL;
    return -1;
  }
  const auto result = static_cast<int>(::syscall(SYS_ioctl, descriptor, request, argument));
  if (api != nullptr) {
    api->features &= ~kPoisonFeature;
  }
  return result;
}
