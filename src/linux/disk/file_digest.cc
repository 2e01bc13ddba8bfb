#include "linux/disk/file_digest.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <array>
#include <vector>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "linux/openssl_support.h"

namespace floe {

Result<std::string> digest_file(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat information {};
  if (!file || ::fstat(file.get(), &information) != 0) {
    return make_system_error("opening {}", path);
  }
  if (!S_ISREG(information.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path);
  }
  const OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  bool is_valid = context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1;
  std::vector<std::byte> block(size_t{256} << 10);
  while (const ssize_t size = ::read(file.get(), block.data(), block.size())) {
    if (size < 0) {
      return make_system_error("reading {}", path);
    }
    is_valid = is_valid && EVP_DigestUpdate(context.get(), block.data(), size) == 1;
  }
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (!is_valid || EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) != 1) {
    return make_error(ErrorCode::kSystem, "computing the SHA-256 of {}: {}", path, take_openssl_error());
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace floe
