// floe_read and floe_write. Only the node can guarantee that a write has no later effect, so one that it does not
// answer in time has an unknown outcome. A local buffer that lies in the space goes through the node too, since a load
// or a store could stall past the timeout.
#include <algorithm>
#include <memory>

#include "base/pages.h"
#include "client/client.h"
#include "client/interception/space_pointers.h"
#include "wire/client.fbs.h"
#include "wire/transfer_limit.h"

namespace floe {
namespace {

/// How long after its timeout a read waits for the node, which may be sending the data.
constexpr Duration kReadGracePeriod = 500ms;
/// The same for a write. It is longer, since an unknown outcome is harder to handle than a late result.
constexpr Duration kWriteGracePeriod = 2s;
/// How often a transfer that waits for its window receives the replies to abandoned reads, which hold room in it.
constexpr Duration kLateReplyPollPeriod = 10ms;

uint64_t get_space_offset(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer) - kSpaceAddress; }

/// The arguments of one call. `source`, `destination` or both lie in the space.
struct SpaceTransfer {
  floe_client* client;
  const std::byte* source;
  std::byte* destination;
  size_t size;
  int timeout_ms;
  TimePoint deadline = std::chrono::steady_clock::now() + (timeout_ms < 0 ? kForever : timeout_ms * 1ms);
  bool is_write_abandoned = false;
};

/// Returns `send_request(timeout_seconds, reservation)`, called once `window` has room for `size` bytes. The last copy
/// of `reservation` releases that room.
template <typename SendRequest>
auto call_in_window(const SpaceTransfer& transfer, TransferWindow& window, size_t size, SendRequest send_request)
    -> decltype(send_request(0.0, nullptr)) {
  while (!window.acquire(size, std::min(transfer.deadline, std::chrono::steady_clock::now() + kLateReplyPollPeriod))) {
    transfer.client->connection->receive_late_replies(kLateReplyPollPeriod);
    if (std::chrono::steady_clock::now() >= transfer.deadline) {
      return make_error(ErrorCode::kUnavailable, "timed out after {} ms behind this process's other transfers",
                        transfer.timeout_ms);
    }
  }
  const std::shared_ptr<void> reservation(&window, [size](TransferWindow* owner) { owner->release(size); });
  const Duration remaining_time = transfer.deadline - std::chrono::steady_clock::now();
  return send_request(transfer.timeout_ms < 0 ? -1 : std::max(0.0, to_seconds(remaining_time)), reservation);
}

Result<Buffer> read_piece(const SpaceTransfer& transfer, std::span<const std::byte> source) {
  if (!is_in_space(source.data())) {
    return Buffer::copy_from(source);
  }
  const auto send_request = [&](double timeout_seconds, const std::shared_ptr<void>& reservation) {
    const wire::ReadMemoryRequestT request{
        .offset = get_space_offset(source.data()), .size = source.size(), .timeout_seconds = timeout_seconds};
    const Duration timeout = transfer.timeout_ms < 0 ? kForever : from_seconds(timeout_seconds) + kReadGracePeriod;
    return transfer.client->connection->call_abandonable<wire::WithPayload<wire::AcknowledgementT>>(request, timeout,
                                                                                                    reservation);
  };
  const auto reply = call_in_window(transfer, transfer.client->read_window, source.size(), send_request);
  FLOE_RETURN_IF_ERROR(reply);
  if (reply->payload.size() != source.size()) {
    return make_error(ErrorCode::kSystem, "the node returned {} bytes, expected {}", reply->payload.size(),
                      source.size());
  }
  return reply->payload;
}

Result<> write_piece(SpaceTransfer& transfer, std::byte* destination, const Buffer& data) {
  if (!is_in_space(destination)) {
    std::ranges::copy(data.span(), destination);
    return Ok{};
  }
  const auto send_request = [&](double timeout_seconds, const std::shared_ptr<void>& reservation) {
    const wire::WithPayload<wire::WriteMemoryRequestT> request{
        {.offset = get_space_offset(destination), .timeout_seconds = timeout_seconds}, data};
    const Duration timeout = transfer.timeout_ms < 0 ? kForever : from_seconds(timeout_seconds) + kWriteGracePeriod;
    return transfer.client->connection->call_abandonable<Ok>(request, timeout, reservation,
                                                             &transfer.is_write_abandoned);
  };
  return call_in_window(transfer, transfer.client->write_window, data.size(), send_request);
}

/// Copies as memmove does, in pieces that are split at the page boundaries of `shared_pointer`, until one fails.
Result<> run_transfer(SpaceTransfer& transfer, const void* shared_pointer, const char* parameter_name) {
  FLOE_RETURN_IF_ERROR(check_not_null(transfer.client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(shared_pointer, parameter_name));
  FLOE_RETURN_IF_ERROR(check_not_null(transfer.source, "source"));
  FLOE_RETURN_IF_ERROR(check_not_null(transfer.destination, "destination"));
  const uint64_t offset = get_space_offset(shared_pointer);
  if (offset >= kSpaceSize || transfer.size > kSpaceSize - offset) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} with size {} is outside every region", parameter_name,
                      shared_pointer, transfer.size);
  }
  FLOE_RETURN_IF_ERROR(transfer.client->connection->check_not_inherited());
  FLOE_RETURN_IF_ERROR(transfer.client->protection.check_writable(transfer.destination, transfer.size));

  const size_t page_offset = offset % kPageSize;
  const size_t piece_count =
      transfer.size == 0 ? 0 : divide_rounding_up(page_offset + transfer.size, wire::kMaxTransferSize);
  const auto get_piece_start = [&](size_t piece_index) {
    return std::clamp(piece_index * wire::kMaxTransferSize, page_offset, page_offset + transfer.size) - page_offset;
  };
  const bool is_backward = get_space_offset(transfer.destination) - get_space_offset(transfer.source) < transfer.size;
  for (size_t done_count = 0; done_count < piece_count; ++done_count) {
    const size_t piece_index = is_backward ? piece_count - 1 - done_count : done_count;
    const size_t start = get_piece_start(piece_index);
    const Result<Buffer> data =
        read_piece(transfer, {transfer.source + start, get_piece_start(piece_index + 1) - start});
    FLOE_RETURN_IF_ERROR(data);
    FLOE_RETURN_IF_ERROR(write_piece(transfer, transfer.destination + start, *data));
  }
  return Ok{};
}

floe_status run_transfer_call(SpaceTransfer transfer, const void* shared_pointer, const char* parameter_name) {
  const floe_status status = run_api_call([&] { return run_transfer(transfer, shared_pointer, parameter_name); });
  return transfer.is_write_abandoned ? FLOE_OUTCOME_UNKNOWN : status;
}

}  // namespace
}  // namespace floe

floe_status floe_read(floe_client* client, const void* shared_source, void* destination, size_t size, int timeout_ms) {
  const floe::SpaceTransfer transfer{client, static_cast<const std::byte*>(shared_source),
                                     static_cast<std::byte*>(destination), size, timeout_ms};
  return floe::run_transfer_call(transfer, shared_source, "shared_source");
}

floe_status floe_write(floe_client* client, void* shared_destination, const void* source, size_t size, int timeout_ms) {
  const floe::SpaceTransfer transfer{client, static_cast<const std::byte*>(source),
                                     static_cast<std::byte*>(shared_destination), size, timeout_ms};
  return floe::run_transfer_call(transfer, shared_destination, "shared_destination");
}
