#include "linux/network/openssl_memory.h"

#include <openssl/crypto.h>

#include <cstdlib>
#include <new>

#include "base/memory_shortage.h"

namespace floe {
namespace {

void free_openssl_block(void* block, const char* /*file*/, int /*line*/) { std::free(block); }

/// Like OpenSSL's own, it frees `block` and returns null if `size` is 0.
void* reallocate_openssl_block(void* block, size_t size, const char* /*file*/, int /*line*/) {
  if (size == 0) {
    std::free(block);
    return nullptr;
  }
  try {
    return retry_allocation([&] { return std::realloc(block, size); });
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

void* allocate_openssl_block(size_t size, const char* file, int line) {
  return reallocate_openssl_block(nullptr, size, file, line);
}

}  // namespace

bool install_openssl_allocator() {
  return CRYPTO_set_mem_functions(allocate_openssl_block, reallocate_openssl_block, free_openssl_block) == 1;
}

}  // namespace floe
