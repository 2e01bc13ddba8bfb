# A project of its own, built against an installed Floe:
#   cmake -S examples/implicit_heat -B build-heat -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build-heat
cmake_minimum_required(VERSION 3.18)
project(implicit_heat LANGUAGES Fortran)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(floe REQUIRED)
add_executable(implicit_heat implicit_heat.f90)
target_link_libraries(implicit_heat PRIVATE floe::fortran)
