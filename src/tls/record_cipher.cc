#include "tls/record_cipher.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <string>

#include "base/check.h"

namespace floe::tls {
namespace {

constexpr std::byte kApplicationData{23};
/// The content type and the legacy version.
constexpr std::array kHeaderPrefix{kApplicationData, std::byte{3}, std::byte{3}};

/// HKDF-Expand-Label with an empty context. `output` is at most one block of SHA-256, and may be `secret`.
void expand_label(const TrafficSecret& secret, std::string_view label, std::span<std::byte> output) {
  const std::string full_label = "tls13 " + std::string(label);
  const std::string message = std::string{0, static_cast<char>(output.size()), static_cast<char>(full_label.size())} +
                              full_label + std::string{0, 1};  // The size of the context, and the block counter.
  TrafficSecret block{};
  const bool is_derived =
      HMAC(EVP_sha256(), secret.data(), sizeof(secret), reinterpret_cast<const uint8_t*>(message.data()),
           message.size(), reinterpret_cast<uint8_t*>(block.data()), nullptr) != nullptr;
  FLOE_CHECK(is_derived, "OpenSSL's HMAC-SHA-256 failed");
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

}  // namespace

Result<size_t> parse_record_size(std::span<const std::byte, kRecordHeaderSize> header) {
  const size_t size =
      kRecordHeaderSize + (std::to_integer<size_t>(header[3]) << 8 | std::to_integer<size_t>(header[4]));
  if (!std::equal(kHeaderPrefix.begin(), kHeaderPrefix.end(), header.begin()) || size <= kRecordOverhead ||
      size > kMaxRecordSize) {
    return make_error(ErrorCode::kInvalidArgument, "TLS failed: a record has an invalid header");
  }
  return size;
}

RecordCipher::RecordCipher(const TrafficSecret& secret, GcmLibrary library) : secret_(secret), library_(library) {
  derive_key();
}

RecordCipher::~RecordCipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void RecordCipher::derive_key() {
  AesGcm::Key key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", initialization_vector_);
  gcm_ = AesGcm::create(key, library_);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_number_ = 0;
}

AesGcm::Nonce RecordCipher::take_nonce() {
  if (sequence_number_ == kRecordsPerKey) {
    expand_label(secret_, "traffic upd", secret_);
    derive_key();
  }
  AesGcm::Nonce nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::byte>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  return nonce;
}

void RecordCipher::encrypt_record(std::span<const std::byte> plaintext, std::byte* record) {
  FLOE_CHECK(!plaintext.empty() && plaintext.size() <= kMaxPlaintextSize, "{} bytes", plaintext.size());
  const size_t length = plaintext.size() + kRecordOverhead - kRecordHeaderSize;
  std::ranges::copy(kHeaderPrefix, record);
  record[3] = static_cast<std::byte>(length >> 8);
  record[4] = static_cast<std::byte>(length);
  std::byte* const content_type = record + kRecordHeaderSize + plaintext.size();
  const std::array<AesGcm::Part, 2> parts{
      {{plaintext, record + kRecordHeaderSize}, {{&kApplicationData, 1}, content_type}}};
  const AesGcm::Nonce nonce = take_nonce();
  std::ranges::copy(gcm_->encrypt(nonce, {record, kRecordHeaderSize}, parts), content_type + 1);
}

Result<> RecordCipher::decrypt_record(std::span<const std::byte> record, std::byte* plaintext) {
  FLOE_CHECK(record.size() > kRecordOverhead && record.size() <= kMaxRecordSize, "{} bytes", record.size());
  const size_t size = record.size() - kRecordOverhead;
  AesGcm::Tag tag{};
  std::ranges::copy(record.last(tag.size()), tag.begin());
  std::byte content_type{};
  const std::array<AesGcm::Part, 2> parts{{{record.subspan(kRecordHeaderSize, size), plaintext},
                                           {record.subspan(kRecordHeaderSize + size, 1), &content_type}}};
  const AesGcm::Nonce nonce = take_nonce();
  has_failed_ = has_failed_ || !gcm_->decrypt(nonce, record.first(kRecordHeaderSize), parts, tag) ||
                content_type != kApplicationData;
  if (has_failed_) {
    std::fill_n(plaintext, size, std::byte{0});
    return make_error(ErrorCode::kInvalidArgument, "TLS failed: a record is not authentic application data");
  }
  return Ok{};
}

}  // namespace floe::tls
