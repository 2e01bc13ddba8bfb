find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
floe_add_library(floe_cli RECURSIVE floe_mpi floe_linux floe_node CLI11::CLI11 nlohmann_json::nlohmann_json
                 tomlplusplus::tomlplusplus)
target_compile_definitions(floe_cli PRIVATE FLOE_VERSION="${PROJECT_VERSION}")

set(service_unit_path ${PROJECT_SOURCE_DIR}/packaging/floe.service)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${service_unit_path})
file(READ ${service_unit_path} FLOE_SERVICE_UNIT)
configure_file(service_unit.h.in ${FLOE_GENERATED_DIRECTORY}/cli/service_unit.h @ONLY)

# The target `floe` is the client library.
add_executable(floe_program main.cc)
if(NOT FLOE_SANITIZERS)
  target_sources(floe_program PRIVATE allocator_main.cc)
endif()
set_target_properties(floe_program PROPERTIES OUTPUT_NAME floe)
target_link_libraries(floe_program PRIVATE floe_cli)
install(TARGETS floe_program)
