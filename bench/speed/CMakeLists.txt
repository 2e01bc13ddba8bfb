set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX)

# One library serves both sides, so they run the same machine code.
add_library(speed_solvers STATIC solvers.cc)
target_compile_options(speed_solvers PRIVATE -O3 -fopenmp-simd)

add_executable(floe_solver floe_solver.cc)
target_link_libraries(floe_solver PRIVATE speed_solvers floe)
add_executable(mpi_solver mpi_solver.cc)
target_link_libraries(mpi_solver PRIVATE speed_solvers MPI::MPI_CXX)
add_executable(mpi_ocean mpi_ocean.cc)
target_link_libraries(mpi_ocean PRIVATE floe_ocean_io MPI::MPI_CXX)
add_executable(floe_patterns floe_patterns.cc patterns.cc)
target_compile_options(floe_patterns PRIVATE -O3)
target_link_libraries(floe_patterns PRIVATE floe)
add_executable(memory_benchmark memory_benchmark.cc)
target_link_libraries(memory_benchmark PRIVATE floe)
add_custom_target(speed_benchmarks DEPENDS floe_solver floe_patterns mpi_solver mpi_ocean memory_benchmark floe-ocean)
