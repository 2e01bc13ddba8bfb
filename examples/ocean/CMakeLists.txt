add_subdirectory(model)
add_subdirectory(baroclinic)
add_subdirectory(io)

# Only the program links libfloe: the unit tests define the C API themselves.
floe_add_library(floe_ocean floe_ocean_io)

find_package(CLI11 REQUIRED)
add_executable(floe-ocean main.cc)
target_link_libraries(floe-ocean PRIVATE floe_ocean floe CLI11::CLI11)
install(TARGETS floe-ocean)
