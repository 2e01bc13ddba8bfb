#include "tls/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#if defined(__x86_64__)
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"

namespace floe::tls {
namespace {

const uint8_t* to_octets(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* to_octets(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class OpenSslGcm final : public AesGcm {
 public:
  explicit OpenSslGcm(const Key& key) {
    const bool has_key =
        context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, to_octets(key.data()), nullptr) == 1;
    FLOE_CHECK(has_key, "OpenSSL has no AES-128-GCM");
  }

  Tag encrypt(const Nonce& nonce, std::span<const std::byte> associated_data, std::span<const Part> parts) override {
    Tag tag{};
    const bool is_encrypted = transform_parts(true, nonce, associated_data, parts) && finish_message() &&
                              EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, sizeof(tag), tag.data()) == 1;
    FLOE_CHECK(is_encrypted, "OpenSSL's AES-128-GCM failed");
    return tag;
  }

  bool decrypt(const Nonce& nonce, std::span<const std::byte> associated_data, std::span<const Part> parts,
               Tag tag) override {
    return transform_parts(false, nonce, associated_data, parts) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, sizeof(tag), tag.data()) == 1 && finish_message();
  }

 private:
  bool transform_part(const Part& part) {
    int size = 0;
    return part.input.empty() ||
           EVP_CipherUpdate(context_.get(), to_octets(part.output), &size, to_octets(part.input.data()),
                            static_cast<int>(part.input.size())) == 1;
  }

  bool transform_parts(bool is_encrypting, const Nonce& nonce, std::span<const std::byte> associated_data,
                       std::span<const Part> parts) {
    bool is_done = EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, to_octets(nonce.data()),
                                     is_encrypting ? 1 : 0) == 1 &&
                   transform_part({associated_data, nullptr});
    for (const Part& part : parts) {
      is_done = is_done && transform_part(part);
    }
    return is_done;
  }

  bool finish_message() {
    uint8_t unused_output = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &unused_output, &size) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

#if defined(__x86_64__)

/// The library's functions for this processor, or null if it lacks their instructions. The calls of GCM only read the
/// manager, so all threads share it.
IMB_MGR* get_ipsec_manager() {
  static IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) {
      return nullptr;
    }
    IMB_MGR* const created = alloc_mb_mgr(0);
    init_mb_mgr_auto(created, nullptr);
    FLOE_CHECK(created != nullptr && imb_get_errno(created) == 0, "cannot initialize libipsec-mb");
    return created;
  }();
  return manager;
}

class IpsecGcm final : public AesGcm {
 public:
  explicit IpsecGcm(const Key& key) { IMB_AES128_GCM_PRE(manager_, key.data(), &key_); }
  ~IpsecGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  Tag encrypt(const Nonce& nonce, std::span<const std::byte> associated_data, std::span<const Part> parts) override {
    return transform_parts(manager_->gcm128_enc_update, manager_->gcm128_enc_finalize, nonce, associated_data, parts);
  }

  bool decrypt(const Nonce& nonce, std::span<const std::byte> associated_data, std::span<const Part> parts,
               Tag tag) override {
    const Tag expected_tag =
        transform_parts(manager_->gcm128_dec_update, manager_->gcm128_dec_finalize, nonce, associated_data, parts);
    return CRYPTO_memcmp(tag.data(), expected_tag.data(), sizeof(tag)) == 0;
  }

 private:
  Tag transform_parts(aes_gcm_enc_dec_update_t update, aes_gcm_enc_dec_finalize_t finalize, const Nonce& nonce,
                      std::span<const std::byte> associated_data, std::span<const Part> parts) {
    gcm_context_data context{};
    IMB_AES128_GCM_INIT(manager_, &key_, &context, to_octets(nonce.data()), to_octets(associated_data.data()),
                        associated_data.size());
    for (const Part& part : parts) {
      update(&key_, &context, to_octets(part.output), to_octets(part.input.data()), part.input.size());
    }
    Tag tag{};
    finalize(&key_, &context, to_octets(tag.data()), tag.size());
    return tag;
  }

  alignas(64) gcm_key_data key_{};  ///< The header declares that alignment only if the macro LINUX is defined.
  IMB_MGR* const manager_ = get_ipsec_manager();
};

#endif

}  // namespace

GcmLibrary choose_gcm_library() {
#if defined(__x86_64__)
  if (get_ipsec_manager() != nullptr) {
    return GcmLibrary::kIpsecMb;
  }
#endif
  return GcmLibrary::kOpenSsl;
}

std::unique_ptr<AesGcm> AesGcm::create(const Key& key, GcmLibrary library) {
#if defined(__x86_64__)
  if (library == GcmLibrary::kIpsecMb) {
    return std::make_unique<IpsecGcm>(key);
  }
#endif
  return std::make_unique<OpenSslGcm>(key);
}

}  // namespace floe::tls
