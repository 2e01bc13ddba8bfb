pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
floe_add_library(floe_store RECURSIVE floe_wire PkgConfig::ISAL PkgConfig::ZSTD)
