floe_add_library(floe_ocean_baroclinic floe_ocean_model)
# Neither vectorization nor the absence of traps changes a value. FLOE_FOR_EACH_INSTRUCTION_SET covers only the callees
# that can be inlined, which in position-independent code must not be interposable.
target_compile_options(floe_ocean_baroclinic PRIVATE -O3 -fno-trapping-math -fno-semantic-interposition
                       PUBLIC -fopenmp-simd)
