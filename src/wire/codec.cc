#include "wire/codec.h"

#include <bit>
#include <cstring>
#include <memory>

namespace floe::wire {

static_assert(std::endian::native == std::endian::little, "the envelope is sent in host byte order");
static_assert(sizeof(Envelope) == 32);

Buffer release_buffer(flatbuffers::FlatBufferBuilder& builder) {
  auto owner = std::make_shared<flatbuffers::DetachedBuffer>(builder.Release());
  return {owner, std::as_writable_bytes(std::span(owner->data(), owner->size()))};
}

Result<Envelope> read_envelope(const Packet& packet) {
  Envelope envelope;
  if (packet.header.size() < sizeof(envelope)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed message: its header has {} bytes, fewer than {}",
                      packet.header.size(), sizeof(envelope));
  }
  std::memcpy(&envelope, packet.header.data(), sizeof(envelope));
  if (envelope.kind > MessageKind::kUpload) {
    return make_error(ErrorCode::kInvalidArgument, "malformed message: unknown kind {}",
                      static_cast<uint32_t>(envelope.kind));
  }
  return envelope;
}

void set_envelope(Packet& packet, MessageKind kind, uint64_t request_id, Generation generation, uint64_t lineage_id) {
  const Envelope envelope{read_envelope(packet)->type, kind, request_id, generation, lineage_id};
  std::memcpy(packet.header.data(), &envelope, sizeof(envelope));
}

Packet encode_error(const Error& error) {
  return encode(FailureT{.code = static_cast<uint8_t>(error.code), .message = error.message});
}

Error decode_error(const Packet& packet, std::string_view expected_type_name) {
  const TypeId type = read_envelope(packet)->type;
  if (type != get_type_id<FailureT>()) {
    return make_error(ErrorCode::kInvalidArgument, "malformed message: type {:#x} is not {}", type, expected_type_name);
  }
  const Result<FailureT> failure = decode<FailureT>(packet);
  return failure ? Error{static_cast<ErrorCode>(failure->code), failure->message} : failure.error();
}

}  // namespace floe::wire
