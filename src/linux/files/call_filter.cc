#include "linux/files/call_filter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/falloc.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstddef>
#include <cstring>
#include <span>

#include "ipc/file_calls.h"
#include "ipc/unobserved_call.h"
#include "linux/files/foreign_calls.h"

namespace floe {
namespace {

using Kind = FileCall::Kind;

#if defined(__x86_64__)
constexpr uint32_t kNativeArchitecture = AUDIT_ARCH_X86_64;
#else
constexpr uint32_t kNativeArchitecture = AUDIT_ARCH_AARCH64;
#endif

/// No single call transfers more.
constexpr uint64_t kMaxTransferSize = INT_MAX;

/// Both architectures are little-endian.
constexpr sock_filter load_argument(size_t index, bool is_upper_half = false) {
  return {BPF_LD | BPF_ABS, 0, 0,
          static_cast<uint32_t>(offsetof(seccomp_data, args) + index * sizeof(uint64_t) + (is_upper_half ? 4 : 0))};
}

/// One byte, with room for a descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec segment{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &segment, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

/// Reads a call's arguments in the order of its signature. An invalid pointer makes the call kOther.
class ArgumentReader {
 public:
  /// `call` outlives this object.
  ArgumentReader(const seccomp_data& call, pid_t thread_id)
      : arguments_(call.args), thread_id_(thread_id), has_32_bits_(call.arch != kNativeArchitecture) {}

  uint64_t get_number(size_t index) const { return arguments_[index]; }
  int get_integer(size_t index) const { return static_cast<int>(arguments_[index]); }
  bool is_valid() const { return is_valid_; }
  bool is_denied() const { return is_denied_; }

  template <typename Value>
  Value read_value(size_t index) {
    Value value{};
    is_valid_ &= read_memory(index, &value, sizeof(value)) == sizeof(value);
    return value;
  }

  std::optional<uint64_t> read_offset(size_t index) {
    return arguments_[index] == 0 ? std::nullopt : std::optional(read_value<uint64_t>(index));
  }

  PathArgument read_path(size_t index, int directory = AT_FDCWD) {
    std::array<char, PATH_MAX> buffer{};
    is_valid_ &= read_memory(index, buffer.data(), buffer.size() - 1) > 0;
    return {buffer[0] == '/'        ? fmt::format("/proc/{}/root", thread_id_)
            : directory == AT_FDCWD ? fmt::format("/proc/{}/cwd", thread_id_)
                                    : fmt::format("/proc/{}/fd/{}", thread_id_, directory),
            buffer.data()};
  }

  /// Arguments 1 and 2 are an array of iovec and its length.
  std::vector<iovec> read_segments() {
    std::vector<iovec> segments(std::clamp(get_integer(2), 0, IOV_MAX));
    if (!has_32_bits_) {
      read_memory(1, segments.data(), segments.size() * sizeof(iovec));
      return segments;
    }
    std::vector<std::array<uint32_t, 2>> fields(segments.size());
    read_memory(1, fields.data(), fields.size() * sizeof(fields[0]));
    std::ranges::transform(fields, segments.begin(), [](const auto& segment) {
      return iovec{reinterpret_cast<void*>(uintptr_t{segment[0]}), segment[1]};
    });
    return segments;
  }

  /// Arguments 1 and 2 are an address and a size.
  std::vector<iovec> get_segment() const { return {{reinterpret_cast<void*>(arguments_[1]), arguments_[2]}}; }

 private:
  /// Returns the bytes that precede the first unreadable page, or -1.
  ssize_t read_memory(size_t index, void* destination, size_t size) {
    const iovec local{destination, size};
    const iovec remote{reinterpret_cast<void*>(arguments_[index]), size};
    const ssize_t read_size = ::process_vm_readv(thread_id_, &local, 1, &remote, 1, 0);
    is_denied_ |= read_size < 0 && errno == EPERM;
    return read_size;
  }

  const __u64* arguments_;
  pid_t thread_id_;
  bool has_32_bits_;
  bool is_valid_ = true;
  bool is_denied_ = false;
};

FileCall make_write(int descriptor, std::optional<uint64_t> offset, uint64_t size, int flags = 0) {
  return {.kind = Kind::kWrite,
          .descriptor = descriptor,
          .flags = flags,
          .offset = offset == UINT64_MAX ? std::nullopt : offset,
          .size = std::min(size, kMaxTransferSize)};
}

FileCall make_write(int descriptor, std::optional<uint64_t> offset, std::vector<iovec> segments, int flags = 0) {
  uint64_t size = 0;
  for (const iovec& segment : segments) {
    size += std::min<uint64_t>(segment.iov_len, kMaxTransferSize);
  }
  FileCall call = make_write(descriptor, offset, size, flags);
  call.segments = std::move(segments);
  return call;
}

FileCall make_creation(PathArgument path, mode_t type, std::string link_target = {}) {
  return {.kind = Kind::kCreate,
          .path = std::move(path),
          .type = (type & S_IFMT) == 0 ? S_IFREG : type & S_IFMT,
          .link_target = std::move(link_target)};
}

/// Arguments 0 and 1 are a directory and a path. Without a path, the call changes that descriptor's file.
FileCall decode_attribute_change(ArgumentReader& reader, int flags) {
  const int descriptor = reader.get_integer(0);
  PathArgument path = reader.get_number(1) == 0 ? PathArgument() : reader.read_path(1, descriptor);
  return {.kind = Kind::kSetAttributes,
          .descriptor = path.name.empty() ? descriptor : -1,
          .path = std::move(path),
          .flags = flags};
}

FileCall add_source(FileCall call, int descriptor, std::optional<uint64_t> offset) {
  call.source_descriptor = descriptor;
  call.source_offset = offset;
  return call;
}

FileCall decode_allocation(const ArgumentReader& reader) {
  const uint64_t offset = reader.get_number(2);
  const uint64_t size = reader.get_number(3);
  const int mode = reader.get_integer(1);
  if (mode == FALLOC_FL_KEEP_SIZE) {
    return {};
  }
  const bool shifts_contents = (mode & (FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE)) != 0;
  return {.kind = Kind::kWrite,
          .descriptor = reader.get_integer(0),
          .offset = offset,
          .size = shifts_contents ? INT64_MAX - offset : size,
          .contents = shifts_contents                                               ? FileCall::Contents::kUnknown
                      : (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0 ? FileCall::Contents::kZeros
                                                                                    : FileCall::Contents::kUnchanged};
}

FileCall decode_clone(ArgumentReader& reader) {
  const file_clone_range range = static_cast<uint32_t>(reader.get_number(1)) == FICLONE
                                     ? file_clone_range{.src_fd = reader.get_integer(2)}
                                     : reader.read_value<file_clone_range>(2);
  return {.kind = Kind::kWrite,
          .descriptor = reader.get_integer(0),
          .offset = range.dest_offset,
          .size = range.src_length == 0 ? INT64_MAX : range.src_length,
          .source_descriptor = static_cast<int>(range.src_fd),
          .source_offset = range.src_offset,
          .is_clone = true};
}

/// Jumps to the second instruction after these if the loaded value is one of `numbers`.
void add_comparisons(std::span<const uint32_t> numbers, std::vector<sock_filter>& instructions) {
  for (size_t index = 0; index < numbers.size(); ++index) {
    instructions.push_back({BPF_JMP | BPF_JEQ, static_cast<uint8_t>(numbers.size() - index), 0, numbers[index]});
  }
}

FileCall decode_arguments(int number, ArgumentReader& reader) {
  const int descriptor = reader.get_integer(0);
  switch (number) {
#if defined(__x86_64__)
    case SYS_open:
      return {.kind = Kind::kOpen, .path = reader.read_path(0), .flags = reader.get_integer(1)};
    case SYS_creat:
      return {.kind = Kind::kOpen, .path = reader.read_path(0), .flags = O_CREAT | O_WRONLY | O_TRUNC};
    case SYS_unlink:
      return {.kind = Kind::kRemove, .path = reader.read_path(0)};
    case SYS_rename:
      return {.kind = Kind::kRename, .path = reader.read_path(0), .new_path = reader.read_path(1)};
    case SYS_rmdir:
      return {.kind = Kind::kRemove, .path = reader.read_path(0), .flags = AT_REMOVEDIR};
    case SYS_mkdir:
    case SYS_mknod:
      return make_creation(reader.read_path(0), number == SYS_mkdir ? S_IFDIR : reader.get_integer(1));
    case SYS_symlink:
      return make_creation(reader.read_path(1), S_IFLNK, reader.read_path(0).name);
    case SYS_link:
      return {.kind = Kind::kLink, .path = reader.read_path(0), .new_path = reader.read_path(1)};
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_utime:
    case SYS_utimes:
      return {.kind = Kind::kSetAttributes,
              .path = reader.read_path(0),
              .flags = number == SYS_lchown ? AT_SYMLINK_NOFOLLOW : 0};
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
      return make_creation(reader.read_path(1, descriptor), number == SYS_mkdirat ? S_IFDIR : reader.get_integer(2));
    case SYS_symlinkat:
      return make_creation(reader.read_path(2, reader.get_integer(1)), S_IFLNK, reader.read_path(0).name);
    case SYS_linkat:
      return {.kind = Kind::kLink,
              .path = reader.read_path(1, descriptor),
              .new_path = reader.read_path(3, reader.get_integer(2)),
              .flags = reader.get_integer(4)};
    case SYS_fchmod:
    case SYS_fchown:
      return {.kind = Kind::kSetAttributes, .descriptor = descriptor};
    case SYS_fchmodat:
      return decode_attribute_change(reader, 0);
    case ipc::kChangeModeCall:
    case SYS_utimensat:
      return decode_attribute_change(reader, reader.get_integer(3));
    case SYS_fchownat:
      return decode_attribute_change(reader, reader.get_integer(4));
    case SYS_io_setup:
      return {.kind = Kind::kSetUpAio};
    case SYS_io_uring_setup:
      return {.kind = Kind::kSetUpRing};
    case SYS_openat:
      return {.kind = Kind::kOpen, .path = reader.read_path(1, descriptor), .flags = reader.get_integer(2)};
    case SYS_openat2:  // The flags are the first member of struct open_how.
      return {.kind = Kind::kOpen, .path = reader.read_path(1, descriptor), .flags = reader.read_value<int>(2)};
    case SYS_execve:
      return {.kind = Kind::kExecute, .path = reader.read_path(0)};
    case SYS_unlinkat:
      return {.kind = Kind::kRemove, .path = reader.read_path(1, descriptor), .flags = reader.get_integer(2)};
    case SYS_renameat:
    case SYS_renameat2:
      return {.kind = Kind::kRename,
              .path = reader.read_path(1, descriptor),
              .new_path = reader.read_path(3, reader.get_integer(2)),
              .flags = number == SYS_renameat2 ? reader.get_integer(4) : 0};
    case SYS_write:
      return make_write(descriptor, std::nullopt, reader.get_segment());
    case SYS_pwrite64:
      return make_write(descriptor, reader.get_number(3), reader.get_segment());
    case SYS_writev:
      return make_write(descriptor, std::nullopt, reader.read_segments());
    case SYS_pwritev:
      return make_write(descriptor, reader.get_number(3), reader.read_segments());
    case SYS_pwritev2:
      return make_write(descriptor, reader.get_number(3), reader.read_segments(),
                        (reader.get_integer(5) & RWF_APPEND) != 0 ? O_APPEND : 0);
    case SYS_sendfile:
      return add_source(make_write(descriptor, std::nullopt, reader.get_number(3)), reader.get_integer(1),
                        reader.read_offset(2));
    case SYS_splice:
    case SYS_copy_file_range:
      return add_source(make_write(reader.get_integer(2), reader.read_offset(3), reader.get_number(4)), descriptor,
                        reader.read_offset(1));
    case SYS_fallocate:
      return decode_allocation(reader);
    case SYS_ftruncate:
      return {.kind = Kind::kResize, .descriptor = descriptor, .size = reader.get_number(1)};
    case SYS_truncate:
      return {.kind = Kind::kResize, .path = reader.read_path(0), .size = reader.get_number(1)};
    case SYS_mmap:
      return {.kind = Kind::kMap,
              .descriptor = reader.get_integer(4),
              .offset = reader.get_number(5),
              .size = reader.get_number(1),
              .is_read_only = (reader.get_integer(2) & PROT_WRITE) == 0};
    case SYS_ioctl:
      return decode_clone(reader);
    default:
      return {};
  }
}

}  // namespace

CallFilter::CallFilter() {
  constexpr sock_filter kAllow{BPF_RET, 0, 0, SECCOMP_RET_ALLOW};
  constexpr sock_filter kNotify{BPF_RET, 0, 0, SECCOMP_RET_USER_NOTIF};
  constexpr sock_filter kLoadNumber{BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)};
  const std::vector<uint32_t> foreign_numbers = list_foreign_file_calls();
  instructions_ = {{BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, arch)},
                   {BPF_JMP | BPF_JEQ, static_cast<uint8_t>(foreign_numbers.size() + 3), 0, kNativeArchitecture},
                   kLoadNumber};
  add_comparisons(foreign_numbers, instructions_);
  // Of all mappings, only a shared one of a file can change that file.
  instructions_.insert(instructions_.end(), {kAllow,
                                             kNotify,
                                             kLoadNumber,
                                             {BPF_JMP | BPF_JEQ, 0, 5, SYS_mmap},
                                             load_argument(3),
                                             {BPF_JMP | BPF_JSET, 2, 0, MAP_ANONYMOUS},
                                             {BPF_JMP | BPF_JSET, 0, 1, MAP_SHARED},
                                             kNotify,
                                             kAllow,
                                             {BPF_JMP | BPF_JEQ, 0, 5, SYS_ioctl},
                                             load_argument(1),
                                             {BPF_JMP | BPF_JEQ, 2, 0, FICLONE},
                                             {BPF_JMP | BPF_JEQ, 1, 0, FICLONERANGE},
                                             kAllow,
                                             kNotify});
  std::vector<uint32_t> numbers(ipc::kFileCalls.begin(), ipc::kFileCalls.end());
  numbers.insert(numbers.end(), ipc::kLegacyFileCalls.begin(), ipc::kLegacyFileCalls.end());
  add_comparisons(numbers, instructions_);
  // The remaining instructions compare the sixth argument with ipc::make_unobserved_marker.
  instructions_.insert(instructions_.end(), {kAllow,
                                             load_argument(0),
                                             {BPF_ALU | BPF_XOR, 0, 0, ipc::kUnobservedCallKey},
                                             {BPF_MISC | BPF_TAX, 0, 0, 0},
                                             load_argument(5, true),
                                             {BPF_JMP | BPF_JEQ | BPF_X, 0, 5, 0},
                                             load_argument(1),
                                             {BPF_MISC | BPF_TAX, 0, 0, 0},
                                             load_argument(5),
                                             {BPF_JMP | BPF_JEQ | BPF_X, 0, 1, 0},
                                             kAllow,
                                             kNotify});
}

void CallFilter::install_filter(int socket, bool may_disable_setuid) const {
  const sock_fprog program{static_cast<uint16_t>(instructions_.size()), const_cast<sock_filter*>(instructions_.data())};
  // With WAIT_KILLABLE_RECV, a signal handler cannot interrupt a call that the observer has received.
  const auto set_filter = [&] {
    return static_cast<int>(::syscall(
        SYS_seccomp, SECCOMP_SET_MODE_FILTER,
        SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | SECCOMP_FILTER_FLAG_SPEC_ALLOW,
        &program));
  };
  int listener = set_filter();
  if (listener < 0 && errno == EACCES && may_disable_setuid && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) {
    listener = set_filter();
  }
  if (listener >= 0) {
    DescriptorMessage message;
    cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
    *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), &listener, sizeof(int));
    ::sendmsg(socket, &message.header, MSG_NOSIGNAL);
  }
}

bool is_observed_call(int64_t number) {
  return number == SYS_mmap ||
         std::ranges::count(ipc::kFileCalls, number) + std::ranges::count(ipc::kLegacyFileCalls, number) > 0;
}

FileDescriptor receive_listener(int socket) {
  DescriptorMessage message;
  int listener = -1;
  if (::recvmsg(socket, &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) == 1) {
    if (const cmsghdr* const control = CMSG_FIRSTHDR(&message.header)) {
      std::memcpy(&listener, CMSG_DATA(control), sizeof(int));
    }
  }
  return FileDescriptor(listener);
}

std::optional<std::string> read_written_bytes(const FileCall& call, uint64_t position, uint64_t size) {
  std::string bytes(size, '\0');
  const iovec local{bytes.data(), bytes.size()};
  std::vector<iovec> remote;
  for (const iovec& segment : call.segments) {
    const uint64_t skipped_size = std::min<uint64_t>(position, segment.iov_len);
    const uint64_t part_size = std::min(size, segment.iov_len - skipped_size);
    if (part_size > 0) {
      remote.push_back({static_cast<char*>(segment.iov_base) + skipped_size, part_size});
    }
    position -= skipped_size;
    size -= part_size;
  }
  const ssize_t read_size = ::process_vm_readv(call.thread_id, &local, 1, remote.data(), remote.size(), 0);
  return read_size == std::ssize(bytes) ? std::optional(std::move(bytes)) : std::nullopt;
}

FileCall decode_file_call(const seccomp_notif& notification) {
  const auto thread_id = static_cast<pid_t>(notification.pid);
  const std::optional<seccomp_data> data =
      notification.data.arch == kNativeArchitecture ? notification.data : translate_foreign_call(notification.data);
  if (!data) {
    return {.kind = Kind::kUnobservable, .thread_id = thread_id};
  }
  ArgumentReader reader(*data, thread_id);
  FileCall call = decode_arguments(data->nr, reader);
  call.thread_id = thread_id;
  const bool is_read = call.kind == Kind::kExecute ||
                       (call.kind == Kind::kOpen && (call.flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY &&
                        data->nr != SYS_openat2);
  if (reader.is_denied() && !is_read) {
    return {.kind = Kind::kUnobservable, .thread_id = thread_id};
  }
  return reader.is_valid() ? call : FileCall();
}

}  // namespace floe
