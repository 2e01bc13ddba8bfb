#include "client/interception/asynchronous_io.h"

#include <absl/container/flat_hash_map.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <fstream>

#include "client/interception/file_kinds.h"
#include "client/interception/readable_memory.h"
#include "client/interception/space_pointers.h"

namespace floe {
namespace {

// The kernel's ABI, which headers before Linux 6.5 lack.
constexpr uint32_t kSetupNoMmap = uint32_t{1} << 14;
constexpr uint32_t kRegisterUseRegisteredRing = uint32_t{1} << 31;

/// Outside user space, so the kernel completes a request for this address with EFAULT.
constexpr uint64_t kFaultingAddress = uint64_t{1} << 63;

/// Whether the array of iovec at `address` is unreadable, lies in the space or points into it.
bool may_vector_use_space(uint64_t address, uint64_t segment_count) {
  std::array<iovec, 32> batch{};
  for (uint64_t index = 0; index < segment_count; index += batch.size()) {
    const std::span<iovec> segments(batch.data(), std::min(batch.size(), segment_count - index));
    if (is_in_space(address) || !copy_if_readable(address + index * sizeof(iovec), segments) ||
        has_segment_in_space(segments)) {
      return true;
    }
  }
  return false;
}

bool may_message_use_space(uint64_t address) {
  msghdr message{};
  return is_in_space(address) || !copy_if_readable(address, std::span(&message, 1)) ||
         may_vector_use_space(reinterpret_cast<uint64_t>(message.msg_iov), message.msg_iovlen);
}

/// For io_uring_rsrc_register and io_uring_rsrc_update2. A sparse table has no array.
template <typename Table>
bool may_table_use_space(uint64_t address) {
  Table table{};
  return !copy_if_readable(address, std::span(&table, 1)) ||
         (table.data != 0 && may_vector_use_space(table.data, table.nr));
}

bool must_refuse_request(const iocb& request, bool has_kernel_faults) {
  const uint16_t opcode = request.aio_lio_opcode;
  const bool is_read = opcode == IOCB_CMD_PREAD || opcode == IOCB_CMD_PREADV;
  const bool is_vector = opcode == IOCB_CMD_PREADV || opcode == IOCB_CMD_PWRITEV;
  return (is_vector ? may_vector_use_space(request.aio_buf, request.aio_nbytes) : is_in_space(request.aio_buf)) &&
         (!has_kernel_faults || (is_read && !is_read_by_copying(static_cast<int>(request.aio_fildes))));
}

/// `is_copied_by_descriptor` caches `is_read_by_copying`, which can take a round trip to a file server.
bool must_refuse_request(const io_uring_sqe& request, bool has_kernel_faults,
                         absl::flat_hash_map<int, bool>& is_copied_by_descriptor) {
  const auto is_unsafe_read = [&] {
    if (!has_kernel_faults || (request.flags & IOSQE_FIXED_FILE) != 0) {  // The kind of a fixed file is unknown.
      return true;
    }
    if (!is_copied_by_descriptor.contains(request.fd)) {
      is_copied_by_descriptor[request.fd] = is_read_by_copying(request.fd);
    }
    return !is_copied_by_descriptor[request.fd];
  };
  switch (request.opcode) {
    case IORING_OP_MADVISE:
    case IORING_OP_PROVIDE_BUFFERS:
      return is_in_space(request.addr);
    case IORING_OP_READ:
      return is_in_space(request.addr) && is_unsafe_read();
    case IORING_OP_READV:
      return may_vector_use_space(request.addr, request.len) && is_unsafe_read();
    case IORING_OP_WRITE:
    case IORING_OP_RECV:
    case IORING_OP_SEND:
    case IORING_OP_SEND_ZC:
      return !has_kernel_faults && is_in_space(request.addr);
    case IORING_OP_WRITEV:
      return !has_kernel_faults && may_vector_use_space(request.addr, request.len);
    case IORING_OP_RECVMSG:
    case IORING_OP_SENDMSG:
    case IORING_OP_SENDMSG_ZC:
      return !has_kernel_faults && may_message_use_space(request.addr);
    default:
      return false;
  }
}

/// Returns the program's own mapping of the submission queue entries of `ring`, or an empty span. Each ring has its own
/// inode, so this also finds a ring that is older than the client.
std::span<io_uring_sqe> find_ring_entries(int ring) {
  struct RingMapping {
    ino_t inode = 0;
    std::span<io_uring_sqe> entries;
  };
  thread_local std::array<RingMapping, 16> cache;
  struct stat status {};
  if (::fstat(ring, &status) != 0) {
    return {};
  }
  RingMapping& mapping = cache[ring % cache.size()];
  if (mapping.inode == status.st_ino) {
    return mapping.entries;
  }
  std::ifstream maps("/proc/thread-self/maps");
  for (std::string line; std::getline(maps, line);) {
    uintptr_t start = 0;
    uintptr_t end = 0;
    uint64_t offset = 0;
    ino_t inode = 0;
    if (line.ends_with("[io_uring]") &&
        std::sscanf(line.c_str(), "%lx-%lx %*s %lx %*s %lu", &start, &end, &offset, &inode) == 4 &&
        offset == IORING_OFF_SQES && inode == status.st_ino) {
      mapping = {inode, {reinterpret_cast<io_uring_sqe*>(start), (end - start) / sizeof(io_uring_sqe)}};
      return mapping.entries;
    }
  }
  return {};
}

}  // namespace

long submit_aio_requests(SystemCall call, bool has_kernel_faults) {
  const iocb* const* requests = call.get_pointer<const iocb*>(2);
  for (long index = 0; requests != nullptr && index < call.arguments[1]; ++index) {
    if (!is_readable(static_cast<const void*>(requests + index), sizeof(void*)) ||
        !is_readable(requests[index], sizeof(iocb)) || must_refuse_request(*requests[index], has_kernel_faults)) {
      // As for any invalid request, the preceding ones are submitted.
      call.arguments[1] = index;
      return index > 0 ? enter_kernel(call) : -EFAULT;
    }
  }
  return enter_kernel(call);
}

long submit_ring_requests(const SystemCall& call, bool has_kernel_faults) {
  if (static_cast<uint32_t>(call.arguments[1]) == 0) {
    return enter_kernel(call);
  }
  const std::span<io_uring_sqe> entries = find_ring_entries(static_cast<int>(call.arguments[0]));
  if (entries.empty() || (call.arguments[3] & IORING_ENTER_REGISTERED_RING) != 0) {
    return -EPERM;
  }
  absl::flat_hash_map<int, bool> is_copied_by_descriptor;
  // Only the ring's creator knows the layout that says which entries are pending, so this checks consumed ones too.
  for (io_uring_sqe& entry : entries) {
    const io_uring_sqe request = entry;
    if (auto address = request.addr; must_refuse_request(request, has_kernel_faults, is_copied_by_descriptor)) {
      // Another thread may be filling a consumed entry with its next request.
      std::atomic_ref(entry.addr).compare_exchange_strong(address, kFaultingAddress);
    }
  }
  return enter_kernel(call);
}

long create_ring(const SystemCall& call) {
  const auto* parameters = call.get_pointer<const io_uring_params>(1);
  const bool is_opaque =
      is_readable(parameters, sizeof(*parameters)) && (parameters->flags & (IORING_SETUP_SQPOLL | kSetupNoMmap)) != 0;
  return is_opaque ? -EPERM : enter_kernel(call);
}

long register_ring_resource(const SystemCall& call) {
  const uint64_t address = call.arguments[2];
  switch (static_cast<uint32_t>(call.arguments[1]) & ~kRegisterUseRegisteredRing) {
    case IORING_REGISTER_BUFFERS:
      return may_vector_use_space(address, static_cast<uint32_t>(call.arguments[3])) ? -EFAULT : enter_kernel(call);
    case IORING_REGISTER_BUFFERS2:
      return may_table_use_space<io_uring_rsrc_register>(address) ? -EFAULT : enter_kernel(call);
    case IORING_REGISTER_BUFFERS_UPDATE:
      return may_table_use_space<io_uring_rsrc_update2>(address) ? -EFAULT : enter_kernel(call);
    case IORING_REGISTER_RING_FDS:
      return -EPERM;  // `find_ring_entries` needs a descriptor.
    default:
      return enter_kernel(call);
  }
}

long splice_memory(const SystemCall& call) {
  return may_vector_use_space(call.arguments[1], call.arguments[2]) ? -EFAULT : enter_kernel(call);
}

Result<> check_no_polled_ring() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::error_code error; std::filesystem::read_symlink(entry, error) != "anon_inode:[io_uring]") {
      continue;
    }
    std::ifstream information("/proc/self/fdinfo" / entry.path().filename());
    for (std::string line; std::getline(information, line);) {
      if (line.starts_with("SqThread:") && !line.ends_with("-1")) {
        return make_error(ErrorCode::kInvalidArgument,
                          "descriptor {} is an io_uring with IORING_SETUP_SQPOLL, whose requests Floe cannot check for "
                          "region pointers: create it without that flag",
                          entry.path().filename().native());
      }
    }
  }
  return Ok{};
}

}  // namespace floe
