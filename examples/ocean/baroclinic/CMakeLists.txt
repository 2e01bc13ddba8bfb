floe_add_library(floe_ocean_baroclinic floe_ocean_model)
# Neither vectorization nor the absence of traps changes a value.
target_compile_options(floe_ocean_baroclinic PRIVATE -O3 -fno-trapping-math PUBLIC -fopenmp-simd)
