#include "ocean/model/sha256.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <memory>

#include "base/check.h"

namespace floe::ocean {

Sha256 compute_sha256(std::initializer_list<std::span<const std::byte>> parts) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);  // It takes as long as 1 KiB.
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  FLOE_CHECK(context && EVP_DigestInit_ex(context.get(), algorithm, nullptr));
  for (const std::span<const std::byte> part : parts) {
    FLOE_CHECK(EVP_DigestUpdate(context.get(), part.data(), part.size()));
  }
  Sha256 hash{};
  FLOE_CHECK(EVP_DigestFinal_ex(context.get(), hash.data(), nullptr));
  return hash;
}

std::string format_sha256(const Sha256& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

}  // namespace floe::ocean
