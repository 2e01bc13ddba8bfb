# Defines floe::floe, the C and C++ library, and in a project that has enabled Fortran also floe::fortran.
include(${CMAKE_CURRENT_LIST_DIR}/floe-targets.cmake)

if(CMAKE_Fortran_COMPILER_LOADED AND NOT TARGET floe::fortran)
  add_library(floe_fortran STATIC EXCLUDE_FROM_ALL ${CMAKE_CURRENT_LIST_DIR}/../../../include/floe/floe.f90)
  set_target_properties(floe_fortran PROPERTIES POSITION_INDEPENDENT_CODE ON
                        Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/floe_modules)
  target_include_directories(floe_fortran PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/floe_modules)
  target_link_libraries(floe_fortran PUBLIC floe::floe)
  add_library(floe::fortran ALIAS floe_fortran)
endif()
