// Encoding of messages and stored records. Each is the object-API type (`NameT`) of a FlatBuffers table.
#pragma once

#include <flatbuffers/flatbuffers.h>

#include <cstdint>
#include <string_view>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"
#include "env/network.h"
#include "wire/common.fbs.h"

namespace floe::wire {

Buffer release_buffer(flatbuffers::FlatBufferBuilder& builder);

template <typename Record>
constexpr std::string_view get_type_name() {
  return Record::TableType::GetFullyQualifiedName();
}

template <typename Record>
Buffer serialize(const Record& record) {
  flatbuffers::FlatBufferBuilder builder;
  builder.Finish(Record::TableType::Pack(builder, &record));
  return release_buffer(builder);
}

/// Verifies the structure of `bytes`, which are aligned to 8 bytes. A nested table may still be null.
template <typename Record>
Result<Record> deserialize(std::span<const std::byte> bytes) {
  using Table = typename Record::TableType;
  flatbuffers::Verifier verifier(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  if (!verifier.VerifyBuffer<Table>(nullptr)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {} of {} bytes", get_type_name<Record>(), bytes.size());
  }
  Record record;
  flatbuffers::GetRoot<Table>(bytes.data())->UnPackTo(&record);
  return record;
}

/// A message with bulk bytes that travel beside it and are not copied by the codec.
template <typename Message>
struct WithPayload {
  using TableType = typename Message::TableType;
  Message message;
  Buffer payload;
  std::vector<uint32_t> page_checksums;  ///< See Packet. Only `decode` sets them.
};

/// Identifies a message type on the wire: the FNV-1a hash of its table's name.
using TypeId = uint32_t;

template <typename Message>
consteval TypeId get_type_id() {
  TypeId hash = 2166136261U;
  for (const char character : get_type_name<Message>()) {
    hash = (hash ^ static_cast<uint8_t>(character)) * 16777619U;
  }
  return hash;
}

/// The reply to a kRequest returns on the lane of the request, and that to a kUpload on the control lane.
enum class MessageKind : uint32_t { kOneWay, kRequest, kReply, kUpload };

inline constexpr uint64_t kAnyLineage = UINT64_MAX;

/// The start of every packet header, on peer links and client sockets. The FlatBuffer follows it.
struct Envelope {
  TypeId type = 0;
  MessageKind kind = MessageKind::kOneWay;
  uint64_t request_id = 0;
  Generation generation = kAnyGeneration;
  uint64_t lineage_id = kAnyLineage;
};

Result<Envelope> read_envelope(const Packet& packet);
/// Sets the envelope of a packet that `encode` returned and that is not yet shared.
void set_envelope(Packet& packet, MessageKind kind, uint64_t request_id, Generation generation,
                  uint64_t lineage_id = kAnyLineage);

template <typename Message>
Packet encode(const Message& message) {
  if constexpr (requires { message.payload; }) {
    return {encode(message.message).header, message.payload};
  } else {
    flatbuffers::FlatBufferBuilder builder(256);
    builder.TrackMinAlign(alignof(Envelope));
    builder.Finish(Message::TableType::Pack(builder, &message));
    const Envelope envelope{.type = get_type_id<Message>()};
    builder.PushBytes(reinterpret_cast<const uint8_t*>(&envelope), sizeof(envelope));
    return {release_buffer(builder), {}};
  }
}

Packet encode_error(const Error& error);
/// Returns the error that `packet` carries in place of the expected message, or else one for the unexpected type.
Error decode_error(const Packet& packet, std::string_view expected_type_name);

template <typename Message>
Packet encode_result(const Result<Message>& result) {
  return result ? encode(*result) : encode_error(result.error());
}

/// Returns the message, the error that was sent in its place, or kInvalidArgument for a malformed packet.
template <typename Message>
Result<Message> decode(const Packet& packet) {
  if constexpr (requires(Message message) { message.payload; }) {
    auto message = decode<decltype(Message::message)>(packet);
    FLOE_RETURN_IF_ERROR(message);
    return Message{*std::move(message), packet.payload, packet.page_checksums};
  } else {
    const Result<Envelope> envelope = read_envelope(packet);
    FLOE_RETURN_IF_ERROR(envelope);
    if (envelope->type != get_type_id<Message>()) {
      return decode_error(packet, get_type_name<Message>());
    }
    return deserialize<Message>(packet.header.span().subspan(sizeof(Envelope)));
  }
}

// A handler that returns Future<> replies with an Acknowledgement.
template <>
inline Packet encode<Ok>(const Ok& /*message*/) {
  return encode(AcknowledgementT{});
}
template <>
inline Result<Ok> decode<Ok>(const Packet& packet) {
  FLOE_RETURN_IF_ERROR(decode<AcknowledgementT>(packet));
  return Ok{};
}

}  // namespace floe::wire
