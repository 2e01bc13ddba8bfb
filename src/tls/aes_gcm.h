#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace floe::tls {

enum class GcmLibrary : uint8_t {
  kOpenSsl,
  /// Uses VAES where the processor has it, which OpenSSL 3.0 does not. It needs x86-64 with AES-NI.
  kIpsecMb,
};

/// Returns the fastest library that this processor can run.
GcmLibrary choose_gcm_library();

/// AES-128-GCM under one key. For one thread at a time.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  using Tag = std::array<std::byte, 16>;

  /// A part of a message. `output` has the size of `input`, and either starts at it or does not overlap it.
  struct Part {
    std::span<const std::byte> input;
    std::byte* output = nullptr;
  };

  /// `library` is kOpenSsl or the result of `choose_gcm_library`.
  static std::unique_ptr<AesGcm> create(const Key& key, GcmLibrary library);

  AesGcm() = default;
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;
  /// Erases the key.
  virtual ~AesGcm() = default;

  virtual Tag encrypt(const Nonce& nonce, std::span<const std::byte> associated_data, std::span<const Part> parts) = 0;
  /// Returns whether `tag` is valid. If it is not, the outputs are overwritten all the same, and must not be used.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, std::span<const std::byte> associated_data,
                                     std::span<const Part> parts, Tag tag) = 0;
};

}  // namespace floe::tls
