// floe_read and floe_write. The local buffer may lie in the space, so it is accessed in user mode only and with no
// lock held. Only the node enforces the timeout, because only it can guarantee that a request has no later effect.
#include <algorithm>
#include <cstring>

#include "base/pages.h"
#include "client/client.h"
#include "wire/client.fbs.h"
#include "wire/transfer_limit.h"

namespace floe {
namespace {

/// The part of a call that one request carries.
struct Piece {
  uint64_t space_offset = 0;
  size_t buffer_offset = 0;
  size_t size = 0;
  double timeout_seconds = -1;
};

/// Calls `Result<> transfer_piece(Piece)` for consecutive pieces, split at page boundaries, until one fails.
template <typename TransferPiece>
Result<> transfer_pieces(const void* shared_pointer, const char* parameter_name, size_t size, int timeout_ms,
                         TransferPiece transfer_piece) {
  FLOE_RETURN_IF_ERROR(check_not_null(shared_pointer, parameter_name));
  const uint64_t offset = reinterpret_cast<uintptr_t>(shared_pointer) - kSpaceAddress;
  if (offset >= kSpaceSize || size > kSpaceSize - offset) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} with size {} is outside every region", parameter_name,
                      shared_pointer, size);
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(timeout_ms);
  for (size_t done_size = 0; done_size < size;) {
    const Piece piece{.space_offset = offset + done_size,
                      .buffer_offset = done_size,
                      .size = std::min(size - done_size, wire::kMaxTransferSize - (offset + done_size) % kPageSize),
                      .timeout_seconds =
                          timeout_ms < 0 ? -1 : std::max(0.0, to_seconds(deadline - std::chrono::steady_clock::now()))};
    FLOE_RETURN_IF_ERROR(transfer_piece(piece));
    done_size += piece.size;
  }
  return Ok{};
}

Result<> read_memory(floe_client* client, const void* source, std::byte* destination, size_t size, int timeout_ms) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(destination, "destination"));
  return transfer_pieces(source, "shared_source", size, timeout_ms, [&](const Piece& piece) -> Result<> {
    const wire::ReadMemoryRequestT request{
        .offset = piece.space_offset, .size = piece.size, .timeout_seconds = piece.timeout_seconds};
    const auto reply = client->connection->call<wire::WithPayload<wire::AcknowledgementT>>(request);
    FLOE_RETURN_IF_ERROR(reply);
    if (reply->payload.size() != piece.size) {
      return make_error(ErrorCode::kSystem, "the node returned {} bytes, expected {}", reply->payload.size(),
                        piece.size);
    }
    std::memcpy(destination + piece.buffer_offset, reply->payload.data(), piece.size);
    return Ok{};
  });
}

Result<> write_memory(floe_client* client, void* destination, const std::byte* source, size_t size, int timeout_ms) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(source, "source"));
  return transfer_pieces(destination, "shared_destination", size, timeout_ms, [&](const Piece& piece) {
    const wire::WithPayload<wire::WriteMemoryRequestT> request{
        {.offset = piece.space_offset, .timeout_seconds = piece.timeout_seconds},
        Buffer::copy_from(std::span(source + piece.buffer_offset, piece.size))};
    return client->connection->call(request);
  });
}

}  // namespace
}  // namespace floe

floe_status floe_read(floe_client* client, const void* shared_source, void* destination, size_t size, int timeout_ms) {
  return floe::run_api_call(
      [&] { return floe::read_memory(client, shared_source, static_cast<std::byte*>(destination), size, timeout_ms); });
}

floe_status floe_write(floe_client* client, void* shared_destination, const void* source, size_t size, int timeout_ms) {
  return floe::run_api_call([&] {
    return floe::write_memory(client, shared_destination, static_cast<const std::byte*>(source), size, timeout_ms);
  });
}
