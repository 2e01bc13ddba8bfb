// A byte stream over the records of record_cipher.h. The caller owns the buffers and does the I/O. Only the bytes of
// records that are shared between calls are copied: all others go from the source to the wire, or back, in one pass.
#pragma once

#include "tls/record_cipher.h"

namespace floe::tls {

/// Returns the size on the wire of `plaintext_size` bytes that are written between two calls of `end_record`.
constexpr size_t get_wire_size(size_t plaintext_size) {
  return plaintext_size + (plaintext_size + kMaxPlaintextSize - 1) / kMaxPlaintextSize * kRecordOverhead;
}

/// Coalesces consecutive writes into full records.
///
/// `output` is where the next record begins, and each call returns the size of the complete records that it has added
/// there. An open record is still plaintext. It stays after them, in up to kMaxRecordSize bytes that the caller must
/// neither send nor change.
class RecordWriter {
 public:
  explicit RecordWriter(const TrafficSecret& secret) : cipher_(secret) {}

  /// `output` has room for `get_wire_size(bytes.size()) + kMaxRecordSize` bytes.
  size_t write(std::span<const std::byte> bytes, std::byte* output);
  size_t end_record(std::byte* output);

 private:
  RecordCipher cipher_;
  size_t open_size_ = 0;
};

class RecordReader {
 public:
  explicit RecordReader(const TrafficSecret& secret) : cipher_(secret) {}

  /// Moves authenticated bytes into `destination`, which is not empty, and removes their records from the front of
  /// `input`. Returns the byte count, or 0 if `input` has no complete record: the caller then keeps what remains of it
  /// for the next call. Until a call has returned 0, the removed bytes must stay unchanged.
  Result<size_t> read(std::span<std::byte>& input, std::span<std::byte> destination);

 private:
  RecordCipher cipher_;
  /// Of a record that was larger than its destination, and so was decrypted in place.
  std::span<const std::byte> unread_plaintext_;
};

}  // namespace floe::tls
