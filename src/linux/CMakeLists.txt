find_package(OpenSSL REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
floe_add_library(floe_linux floe_ipc OpenSSL::SSL PkgConfig::HTTPLIB Threads::Threads)
