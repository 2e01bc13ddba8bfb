// The record protection of TLS 1.3 with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2 to 5.5, 7.2 and 7.3), for a
// connection whose handshake is over. It does no I/O.
//
// Every record is application data without padding. Both ends derive the next traffic secret after a fixed number of
// records, so there is no KeyUpdate message, and the size on the wire depends only on the plaintext.
#pragma once

#include "base/result.h"
#include "tls/aes_gcm.h"

namespace floe::tls {

/// For one direction of one connection. Two ciphers that encrypt must never have the same one: their nonces are equal.
using TrafficSecret = std::array<std::byte, 32>;

inline constexpr size_t kRecordHeaderSize = 5;
/// The header, the content type and the tag.
inline constexpr size_t kRecordOverhead = kRecordHeaderSize + 1 + sizeof(AesGcm::Tag);
inline constexpr size_t kMaxPlaintextSize = size_t{1} << 14;
inline constexpr size_t kMaxRecordSize = kMaxPlaintextSize + kRecordOverhead;
/// Section 5.5 allows about 2^24.5 full records.
inline constexpr uint64_t kRecordsPerKey = uint64_t{1} << 16;

/// Returns the size of the record that starts with `header`, or kInvalidArgument if no record does.
Result<size_t> parse_record_size(std::span<const std::byte, kRecordHeaderSize> header);

/// Either encrypts or decrypts the records of one direction, in their order. For one thread at a time.
class RecordCipher {
 public:
  explicit RecordCipher(const TrafficSecret& secret, GcmLibrary library = choose_gcm_library());
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  /// Writes `plaintext.size() + kRecordOverhead` bytes to `record`. `plaintext` has 1 to kMaxPlaintextSize bytes, and
  /// either follows the header of `record` or does not overlap it.
  void encrypt_record(std::span<const std::byte> plaintext, std::byte* record);

  /// `record` has the size that `parse_record_size` returns, and `plaintext` is placed as for `encrypt_record`. A
  /// failure zeroes the plaintext, and every later record fails too.
  Result<> decrypt_record(std::span<const std::byte> record, std::byte* plaintext);

 private:
  void derive_key();
  /// Changes the key if it has reached its limit.
  AesGcm::Nonce take_nonce();

  TrafficSecret secret_;
  const GcmLibrary library_;
  std::unique_ptr<AesGcm> gcm_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t sequence_number_ = 0;
  bool has_failed_ = false;
};

}  // namespace floe::tls
