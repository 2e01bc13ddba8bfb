#include "tls/record_stream.h"

#include <algorithm>
#include <utility>

namespace floe::tls {

size_t RecordWriter::write(std::span<const std::byte> bytes, std::byte* output) {
  size_t output_size = 0;
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kMaxPlaintextSize - open_size_);
    if (size == kMaxPlaintextSize) {
      cipher_.encrypt_record(bytes.first(size), output + output_size);
      output_size += kMaxRecordSize;
    } else {
      std::copy_n(bytes.data(), size, output + output_size + kRecordHeaderSize + open_size_);
      open_size_ += size;
      output_size += open_size_ == kMaxPlaintextSize ? end_record(output + output_size) : 0;
    }
    bytes = bytes.subspan(size);
  }
  return output_size;
}

size_t RecordWriter::end_record(std::byte* output) {
  if (open_size_ > 0) {
    cipher_.encrypt_record({output + kRecordHeaderSize, open_size_}, output);
  }
  return get_wire_size(std::exchange(open_size_, 0));
}

Result<size_t> RecordReader::read(std::span<std::byte>& input, std::span<std::byte> destination) {
  if (unread_plaintext_.empty() && input.size() >= kRecordHeaderSize) {
    const Result<size_t> record_size = parse_record_size(input.first<kRecordHeaderSize>());
    FLOE_RETURN_IF_ERROR(record_size);
    if (*record_size > input.size()) {
      return size_t{0};
    }
    const std::span<std::byte> record = std::exchange(input, input.subspan(*record_size)).first(*record_size);
    const std::span<std::byte> body = record.subspan(kRecordHeaderSize, record.size() - kRecordOverhead);
    if (body.size() <= destination.size()) {
      FLOE_RETURN_IF_ERROR(cipher_.decrypt_record(record, destination.data()));
      return body.size();
    }
    FLOE_RETURN_IF_ERROR(cipher_.decrypt_record(record, body.data()));
    unread_plaintext_ = body;
  }
  const size_t size = std::min(destination.size(), unread_plaintext_.size());
  std::copy_n(unread_plaintext_.data(), size, destination.data());
  unread_plaintext_ = unread_plaintext_.subspan(size);
  return size;
}

}  // namespace floe::tls
