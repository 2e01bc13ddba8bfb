#include "client/interception/path_calls.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>
#include <climits>
#include <cstring>

#include "client/interception/bounce_buffer.h"
#include "client/interception/space_pointers.h"
#include "client/space/region_protection.h"

namespace floe {
namespace {

/// Argument 1 of each call is a path name. An index of 0 means that the call has no such argument.
struct PathSignature {
  long number;
  size_t second_path_index = 0;
  size_t result_index = 0;
  size_t result_size = 0;
};

constexpr auto kPathSignatures = std::to_array<PathSignature>({
    {.number = SYS_openat},
    {.number = SYS_faccessat},
    {.number = SYS_faccessat2},
    {.number = SYS_mkdirat},
    {.number = SYS_unlinkat},
    {.number = SYS_renameat, .second_path_index = 3},
    {.number = SYS_renameat2, .second_path_index = 3},
    {.number = SYS_newfstatat, .result_index = 2, .result_size = sizeof(struct stat)},
    {.number = SYS_statx, .result_index = 4, .result_size = sizeof(struct statx)},
});

}  // namespace

std::optional<long> run_path_call(SystemCall call) {
  const auto* const signature = std::ranges::find(kPathSignatures, call.number, &PathSignature::number);
  const auto is_region_pointer = [&](size_t index) { return index != 0 && is_in_space(call.get_pointer<void>(index)); };
  if (signature == kPathSignatures.end() ||
      std::ranges::none_of(std::array{size_t{1}, signature->second_path_index, signature->result_index},
                           is_region_pointer)) {
    return std::nullopt;
  }
  const BounceBuffer buffer(size_t{2} * PATH_MAX + signature->result_size, true);
  std::byte* next_copy = buffer.get_data();
  if (next_copy == nullptr) {
    return -ENOMEM;
  }
  for (const size_t index : {size_t{1}, signature->second_path_index}) {
    if (is_region_pointer(index)) {
      ::memccpy(next_copy, call.get_pointer<char>(index), '\0', PATH_MAX);  // The kernel refuses a longer name.
      call.arguments[index] = reinterpret_cast<long>(next_copy);
      next_copy += PATH_MAX;
    }
  }
  if (!is_region_pointer(signature->result_index)) {
    return enter_kernel(call);
  }
  auto* const destination = call.get_pointer<std::byte>(signature->result_index);
  if (is_in_read_only_region(destination)) {
    return -EFAULT;
  }
  call.arguments[signature->result_index] = reinterpret_cast<long>(next_copy);
  const long result = enter_kernel(call);
  if (result == 0) {
    std::copy_n(next_copy, signature->result_size, destination);
  }
  return result;
}

}  // namespace floe
