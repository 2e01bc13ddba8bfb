pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
floe_add_library(floe_store floe_wire PkgConfig::ISAL)
