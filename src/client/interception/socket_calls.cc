#include "client/interception/socket_calls.h"

#include <sys/syscall.h>

#include <cerrno>
#include <cstring>
#include <optional>

#include "client/interception/bounce_buffer.h"
#include "client/interception/readable_memory.h"
#include "client/interception/space_pointers.h"
#include "client/space/region_protection.h"

namespace floe {
namespace {

using CallRunner = long (*)(const SystemCall&);

/// For a call whose argument `index` receives an address, and whose next argument points to the size of that.
long receive_address(SystemCall call, size_t index, CallRunner run_call) {
  auto* const address = call.get_pointer<void>(index);
  auto* const address_size = call.get_pointer<socklen_t>(index + 1);
  if (address == nullptr || address_size == nullptr || (!is_in_space(address) && !is_in_space(address_size))) {
    return run_call(call);
  }
  if (!is_readable(address_size, sizeof(*address_size)) || is_in_read_only_region(address) ||
      is_in_read_only_region(address_size)) {
    return -EFAULT;
  }
  sockaddr_storage private_address{};
  const socklen_t capacity = std::min<socklen_t>(*address_size, sizeof(private_address));
  socklen_t size = capacity;
  call.arguments[index] = reinterpret_cast<long>(&private_address);
  call.arguments[index + 1] = reinterpret_cast<long>(&size);
  const long result = run_call(call);
  if (result >= 0) {
    std::memcpy(address, &private_address, std::min(capacity, size));
    *address_size = size;
  }
  return result;
}

long send_to_address(SystemCall call, CallRunner run_call) {
  sockaddr_storage private_address{};
  const auto size = static_cast<socklen_t>(call.arguments[5]);
  if (is_in_space(call.get_pointer<void>(4)) && size <= sizeof(private_address)) {  // The kernel refuses a larger one.
    call.arguments[4] = reinterpret_cast<long>(std::memcpy(&private_address, call.get_pointer<void>(4), size));
  }
  return run_call(call);
}

long transfer_message(SystemCall call, CallRunner run_call) {
  auto* const original = call.get_pointer<msghdr>(1);
  if (!is_readable(original, sizeof(*original))) {
    return enter_kernel(call);
  }
  if (!has_metadata_in_space(*original)) {
    return run_call(call);
  }
  if (call.number == SYS_recvmsg && (is_in_read_only_region(original) || is_in_read_only_region(original->msg_name) ||
                                     is_in_read_only_region(original->msg_control))) {
    return -EFAULT;
  }
  msghdr message = *original;
  sockaddr_storage private_address{};
  const socklen_t address_capacity = std::min<socklen_t>(message.msg_namelen, sizeof(private_address));
  if (is_in_space(message.msg_name)) {
    message.msg_name = std::memcpy(&private_address, message.msg_name, address_capacity);
  }
  std::optional<BounceBuffer> control;
  if (is_in_space(message.msg_control)) {
    if (control.emplace(message.msg_controllen, true).get_data() == nullptr) {
      return -ENOMEM;
    }
    message.msg_control = std::memcpy(control->get_data(), message.msg_control, message.msg_controllen);
  }
  call.arguments[1] = reinterpret_cast<long>(&message);
  const long result = run_call(call);
  if (call.number == SYS_recvmsg && result >= 0) {
    if (message.msg_name == &private_address) {
      std::memcpy(original->msg_name, &private_address, std::min(address_capacity, message.msg_namelen));
    }
    if (control) {
      std::memcpy(original->msg_control, message.msg_control, message.msg_controllen);
    }
    copy_received_fields(message, *original);
  }
  return result;
}

}  // namespace

bool has_metadata_in_space(const msghdr& message) {
  return is_in_space(&message) || is_in_space(message.msg_name) || is_in_space(message.msg_control);
}

void copy_received_fields(const msghdr& source, msghdr& destination) {
  destination.msg_namelen = source.msg_namelen;
  destination.msg_controllen = source.msg_controllen;
  destination.msg_flags = source.msg_flags;
}

long run_with_private_metadata(const SystemCall& call, CallRunner run_call) {
  switch (call.number) {
    case SYS_accept:
    case SYS_accept4:
      return receive_address(call, 1, run_call);
    case SYS_recvfrom:
      return receive_address(call, 4, run_call);
    case SYS_sendto:
      return send_to_address(call, run_call);
    case SYS_recvmsg:
    case SYS_sendmsg:
      return transfer_message(call, run_call);
    default:
      return run_call(call);
  }
}

}  // namespace floe
