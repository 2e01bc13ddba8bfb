find_package(OpenSSL REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET libsystemd)
floe_add_library(floe_linux RECURSIVE floe_ipc floe_tls OpenSSL::SSL PkgConfig::HTTPLIB PkgConfig::ISAL
                 PkgConfig::SYSTEMD Threads::Threads)
# Otherwise the allocator of Asio 1.22 depends on the include order of each file, and allocations and frees mismatch.
target_compile_definitions(floe_linux PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
