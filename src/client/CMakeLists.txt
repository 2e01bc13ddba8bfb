floe_add_library(floe_client RECURSIVE floe_ipc floe_sync floe_tls Threads::Threads)

# libfloe.so: all of floe_client, with only the C API visible.
add_library(floe SHARED library_main.cc ${PROJECT_SOURCE_DIR}/include/floe/floe.h)
target_link_libraries(floe PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,floe_client>")
# It is never unloaded, because signal handlers and the C library's I/O functions jump into it.
target_link_options(floe PRIVATE LINKER:--as-needed LINKER:-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(floe INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
set_target_properties(floe PROPERTIES LINKER_LANGUAGE CXX VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})

include(CMakePackageConfigHelpers)
write_basic_package_version_file(floe-config-version.cmake COMPATIBILITY SameMajorVersion)
configure_file(floe.pc.in floe.pc @ONLY)
install(TARGETS floe EXPORT floe_targets)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/floe DESTINATION include)
install(EXPORT floe_targets FILE floe-targets.cmake NAMESPACE floe:: DESTINATION lib/cmake/floe)
install(FILES floe-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/floe-config-version.cmake DESTINATION lib/cmake/floe)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/floe.pc DESTINATION lib/pkgconfig)
