#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace floe {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

/// Owns an OpenSSL object that `kFree` releases.
template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFree>>;

/// Empties this thread's OpenSSL error queue and returns the reason of its first entry, which is the root cause.
inline std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::system_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

/// Returns what has been written to a BIO of the type BIO_s_mem.
inline std::string get_memory_contents(BIO& memory) {
  char* bytes = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(&memory, &bytes));
  return {bytes, size};
}

}  // namespace floe
