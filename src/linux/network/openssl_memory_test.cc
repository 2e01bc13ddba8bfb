#include "linux/network/openssl_memory.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include "base/check.h"
#include "base/test_memory_shortage.h"

namespace floe {
namespace {

void allocate_with_openssl() {
  FLOE_CHECK(install_openssl_allocator());
  void* const block = OPENSSL_malloc(size_t{1} << 30);
  FLOE_CHECK(block != nullptr);
  OPENSSL_free(block);
}

TEST(OpensslMemoryDeathTest, AllocationWaitsForMemory) {
  if (::dlsym(RTLD_DEFAULT, "__sanitizer_get_heap_size") != nullptr) {
    GTEST_SKIP() << "the allocator of a sanitizer aborts when it fails";
  }
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // It executes a new process, in which OpenSSL has not allocated.
  EXPECT_EXIT(run_during_shortage(allocate_with_openssl), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace floe
