#include "tls/record_cipher.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <cstring>
#include <random>
#include <vector>

#include "tls/record_stream.h"

namespace floe::tls {
namespace {

using Bytes = std::vector<std::byte>;

Bytes make_random_bytes(size_t size, std::mt19937& random) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

Bytes encrypt_bytes(RecordCipher& cipher, const Bytes& plaintext) {
  Bytes record(plaintext.size() + kRecordOverhead);
  cipher.encrypt_record(plaintext, record.data());
  return record;
}

/// The server of a real TLS 1.3 connection in memory, whose key log reveals the traffic secrets.
class OpenSslServer {
 public:
  OpenSslServer() {
    SSL_CTX_set_ciphersuites(context_.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context_.get(), 0);
    SSL_CTX_set_app_data(context_.get(), this);
    SSL_CTX_set_keylog_callback(context_.get(), [](const SSL* ssl, const char* text) {
      auto* const self = static_cast<OpenSslServer*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
      const std::string line = text;
      if (line.substr(6).starts_with("_TRAFFIC_SECRET_0 ")) {
        const std::string bytes = absl::HexStringToBytes(line.substr(line.rfind(' ') + 1));
        std::memcpy((line.starts_with("CLIENT") ? self->client_secret : self->server_secret).data(), bytes.data(),
                    sizeof(TrafficSecret));
      }
    });
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                                  EVP_PKEY_free);
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    SSL_CTX_use_cert_and_key(context_.get(), certificate.get(), key.get(), nullptr, 1);

    server_.reset(SSL_new(context_.get()));
    const Connection client(SSL_new(context_.get()), SSL_free);
    SSL_set_bio(server_.get(), input_, output_);
    BIO_up_ref(input_);
    BIO_up_ref(output_);
    SSL_set_bio(client.get(), output_, input_);
    for (int round = 0; round < 2; ++round) {
      SSL_connect(client.get());
      SSL_accept(server_.get());
    }
    EXPECT_EQ(SSL_is_init_finished(server_.get()), 1);
  }

  Bytes decrypt_record(const Bytes& record) {
    BIO_write(input_, record.data(), static_cast<int>(record.size()));
    Bytes plaintext(record.size());
    plaintext.resize(std::max(0, SSL_read(server_.get(), plaintext.data(), static_cast<int>(plaintext.size()))));
    return plaintext;
  }

  /// With `updates_key`, the record is the first of the next key, and the KeyUpdate message is omitted.
  Bytes encrypt_record(const Bytes& plaintext, bool updates_key = false) {
    if (updates_key) {
      SSL_key_update(server_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      SSL_do_handshake(server_.get());
      BIO_reset(output_);
    }
    SSL_write(server_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    Bytes record(BIO_ctrl_pending(output_));
    BIO_read(output_, record.data(), static_cast<int>(record.size()));
    return record;
  }

  TrafficSecret client_secret{};
  TrafficSecret server_secret{};

 private:
  using Connection = std::unique_ptr<SSL, decltype(&SSL_free)>;

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  Connection server_{nullptr, SSL_free};
  BIO* input_ = BIO_new(BIO_s_mem());
  BIO* output_ = BIO_new(BIO_s_mem());
};

class RecordCipherTest : public testing::TestWithParam<bool> {
 protected:
  const GcmLibrary library = GetParam() ? choose_gcm_library() : GcmLibrary::kOpenSsl;
  std::mt19937 random;
};
INSTANTIATE_TEST_SUITE_P(, RecordCipherTest, testing::Bool());

TEST_P(RecordCipherTest, ExchangesRecordsWithOpenSsl) {
  OpenSslServer server;
  RecordCipher encrypting_cipher(server.client_secret, library);
  RecordCipher decrypting_cipher(server.server_secret, library);
  // The vector code has a case for each number of blocks up to 48, and for each size of the last block.
  for (size_t size = 1; size <= kMaxPlaintextSize; size += size < 1700 || size > kMaxPlaintextSize - 100 ? 1 : 61) {
    const Bytes plaintext = make_random_bytes(size, random);
    ASSERT_EQ(server.decrypt_record(encrypt_bytes(encrypting_cipher, plaintext)), plaintext) << size;
    const Bytes record = server.encrypt_record(plaintext);
    ASSERT_EQ(*parse_record_size(std::span(record).first<kRecordHeaderSize>()), record.size());
    Bytes decrypted(size);
    ASSERT_TRUE(decrypting_cipher.decrypt_record(record, decrypted.data())) << size;
    ASSERT_EQ(decrypted, plaintext) << size;
  }
}

TEST_P(RecordCipherTest, ChangesItsKeyAsOpenSslDoes) {
  OpenSslServer server;
  RecordCipher encrypting_cipher(server.server_secret, library);
  RecordCipher decrypting_cipher(server.server_secret, library);
  Bytes plaintext = make_random_bytes(3, random);
  for (uint64_t index = 0; index < 2 * kRecordsPerKey + 2; ++index) {
    const Bytes record = server.encrypt_record(plaintext, index > 0 && index % kRecordsPerKey == 0);
    ASSERT_EQ(encrypt_bytes(encrypting_cipher, plaintext), record) << index;
    ASSERT_TRUE(decrypting_cipher.decrypt_record(record, plaintext.data())) << index;
  }
}

TEST_P(RecordCipherTest, RefusesAChangedBitAndEveryLaterRecord) {
  const Bytes plaintext = make_random_bytes(20, random);
  RecordCipher sender({}, library);
  const Bytes first = encrypt_bytes(sender, plaintext);
  const Bytes second = encrypt_bytes(sender, plaintext);
  for (size_t bit = 0; bit < 8 * first.size(); ++bit) {
    Bytes changed = first;
    changed[bit / 8] ^= std::byte{1} << (bit % 8);
    RecordCipher receiver({}, library);
    Bytes output(plaintext.size());
    ASSERT_FALSE(receiver.decrypt_record(changed, output.data())) << bit;
    ASSERT_EQ(output, Bytes(plaintext.size()));
    ASSERT_FALSE(receiver.decrypt_record(second, output.data()));
  }
}

TEST_P(RecordCipherTest, RefusesARepeatedOrSkippedRecord) {
  Bytes plaintext = make_random_bytes(20, random);
  RecordCipher sender({}, library);
  const Bytes first = encrypt_bytes(sender, plaintext);
  EXPECT_FALSE(RecordCipher({}, library).decrypt_record(encrypt_bytes(sender, plaintext), plaintext.data()));
  RecordCipher receiver({}, library);
  EXPECT_TRUE(receiver.decrypt_record(first, plaintext.data()));
  EXPECT_FALSE(receiver.decrypt_record(first, plaintext.data()));
}

TEST(RecordStreamTest, RefusesInvalidHeaders) {
  using Header = std::array<uint8_t, kRecordHeaderSize>;
  for (Header header :
       {Header{22, 3, 3, 0, 20}, Header{23, 3, 4, 0, 20}, Header{23, 3, 3, 0, 17}, Header{23, 3, 3, 64, 18}}) {
    std::span<std::byte> input = std::as_writable_bytes(std::span(header));
    Bytes destination(1);
    EXPECT_FALSE(RecordReader({}).read(input, destination));
  }
}

TEST(RecordStreamTest, DeliversBytesWhereverWritesAndReadsEnd) {
  std::mt19937 random;
  const auto draw_size = [&](size_t max_size) {
    return std::min<size_t>(max_size, 1 + random() % (1U << random() % 18));
  };
  const Bytes plaintext = make_random_bytes(size_t{4} << 20, random);
  RecordWriter writer({});
  Bytes wire(2 * plaintext.size());
  size_t wire_size = 0;
  for (std::span rest(plaintext); !rest.empty();) {
    const size_t size = draw_size(rest.size());
    wire_size += writer.write(rest.first(size), &wire[wire_size]);
    rest = rest.subspan(size);
    wire_size += rest.empty() || random() % 4 == 0 ? writer.end_record(&wire[wire_size]) : 0;
  }

  RecordReader reader({});
  Bytes received(plaintext.size());
  std::span<std::byte> input(wire.data(), 0);
  for (std::span<std::byte> rest(received); !rest.empty();) {
    const size_t size = *reader.read(input, rest.first(draw_size(rest.size())));
    rest = rest.subspan(size);
    if (const size_t unsent_size = wire_size - (input.data() + input.size() - wire.data()); size == 0) {
      ASSERT_GT(unsent_size, 0U);
      input = {input.data(), input.size() + draw_size(unsent_size)};
    }
  }
  EXPECT_EQ(received, plaintext);
}

}  // namespace
}  // namespace floe::tls
