find_package(PNG REQUIRED)
pkg_check_modules(NETCDF REQUIRED IMPORTED_TARGET netcdf)
floe_add_library(floe_ocean_io floe_ocean_baroclinic PkgConfig::NETCDF PNG::PNG)
