floe_add_library(floe_mpi floe_client floe_jobs floe_linux)

# The programs that load it are not built with a sanitizer.
add_library(floe_preload MODULE preload_main.cc)
target_include_directories(floe_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(floe_preload PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(floe_preload PRIVATE -fno-sanitize=all LINKER:--as-needed)
set_target_properties(floe_preload PROPERTIES OUTPUT_NAME floe.preload
                                              LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/floe)
add_dependencies(floe_mpi floe_preload)
install(TARGETS floe_preload LIBRARY DESTINATION lib/floe)
