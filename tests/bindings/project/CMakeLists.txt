# A user's project, which the tests copy out of the checkout and build against an installed Floe.
cmake_minimum_required(VERSION 3.18)
project(floe_user LANGUAGES CXX Fortran)
add_compile_options(-Wall -Wextra -Werror)

find_package(floe 0.1 REQUIRED)
add_executable(cpp_program cpp_program.cc)
target_compile_features(cpp_program PRIVATE cxx_std_20)
target_link_libraries(cpp_program PRIVATE floe::floe)
add_executable(fortran_program fortran_program.f90)
target_compile_options(fortran_program PRIVATE -fcheck=all)
target_link_libraries(fortran_program PRIVATE floe::fortran)
