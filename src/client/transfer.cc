// floe_read and floe_write. Once a request is sent, only the node enforces the timeout, because only it can guarantee
// that the request has no later effect. A local buffer that lies in the space goes through the node too, since a load
// or a store could stall past the timeout.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/pages.h"
#include "client/client.h"
#include "client/space_pointers.h"
#include "wire/client.fbs.h"
#include "wire/transfer_limit.h"

namespace floe {
namespace {

uint64_t get_space_offset(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer) - kSpaceAddress; }

/// The arguments of one call. `source`, `destination` or both lie in the space.
struct Transfer {
  floe_client* client;
  const std::byte* source;
  std::byte* destination;
  size_t size;
  int timeout_ms;
  TimePoint deadline = std::chrono::steady_clock::now() + (timeout_ms < 0 ? kForever : timeout_ms * 1ms);
};

/// Returns `send_request(timeout_seconds)`, called once `window` has room for `size` bytes.
template <typename SendRequest>
auto call_in_window(const Transfer& transfer, TransferWindow& window, size_t size, SendRequest send_request)
    -> decltype(send_request(0.0)) {
  if (!window.acquire(size, transfer.deadline)) {
    return make_error(ErrorCode::kUnavailable, "timed out after {} ms behind this process's other transfers",
                      transfer.timeout_ms);
  }
  const absl::Cleanup release_room = [&] { window.release(size); };
  const Duration remaining_time = transfer.deadline - std::chrono::steady_clock::now();
  return send_request(transfer.timeout_ms < 0 ? -1 : std::max(0.0, to_seconds(remaining_time)));
}

Result<Buffer> read_piece(const Transfer& transfer, std::span<const std::byte> source) {
  if (!is_in_space(source.data())) {
    return Buffer::copy_from(source);
  }
  const auto reply = call_in_window(transfer, transfer.client->read_window, source.size(), [&](double timeout_seconds) {
    return transfer.client->connection->call<wire::WithPayload<wire::AcknowledgementT>>(wire::ReadMemoryRequestT{
        .offset = get_space_offset(source.data()), .size = source.size(), .timeout_seconds = timeout_seconds});
  });
  FLOE_RETURN_IF_ERROR(reply);
  if (reply->payload.size() != source.size()) {
    return make_error(ErrorCode::kSystem, "the node returned {} bytes, expected {}", reply->payload.size(),
                      source.size());
  }
  return reply->payload;
}

Result<> write_piece(const Transfer& transfer, std::byte* destination, const Buffer& data) {
  if (!is_in_space(destination)) {
    std::ranges::copy(data.span(), destination);
    return Ok{};
  }
  return call_in_window(transfer, transfer.client->write_window, data.size(), [&](double timeout_seconds) {
    return transfer.client->connection->call(wire::WithPayload<wire::WriteMemoryRequestT>{
        {.offset = get_space_offset(destination), .timeout_seconds = timeout_seconds}, data});
  });
}

/// Copies as memmove does, in pieces that are split at the page boundaries of `shared_pointer`, until one fails.
Result<> run_transfer(const Transfer& transfer, const void* shared_pointer, const char* parameter_name) {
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

}  // namespace
}  // namespace floe

floe_status floe_read(floe_client* client, const void* shared_source, void* destination, size_t size, int timeout_ms) {
  const floe::Transfer transfer{client, static_cast<const std::byte*>(shared_source),
                                static_cast<std::byte*>(destination), size, timeout_ms};
  return floe::run_api_call([&] { return floe::run_transfer(transfer, shared_source, "shared_source"); });
}

floe_status floe_write(floe_client* client, void* shared_destination, const void* source, size_t size, int timeout_ms) {
  const floe::Transfer transfer{client, static_cast<const std::byte*>(source),
                                static_cast<std::byte*>(shared_destination), size, timeout_ms};
  return floe::run_api_call([&] { return floe::run_transfer(transfer, shared_destination, "shared_destination"); });
}
