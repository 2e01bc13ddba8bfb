# A project of its own, built against an installed Floe:
#   cmake -S examples/mpi_heat -B build-mpi-heat -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build-mpi-heat
cmake_minimum_required(VERSION 3.18)
project(mpi_heat LANGUAGES Fortran)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(floe REQUIRED)
find_package(MPI REQUIRED)
add_executable(mpi_heat mpi_heat.f90)
target_link_libraries(mpi_heat PRIVATE floe::fortran MPI::MPI_Fortran)
