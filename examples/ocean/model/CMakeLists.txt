find_package(OpenSSL REQUIRED)
floe_add_library(floe_ocean_model floe_base OpenSSL::Crypto)
target_include_directories(floe_ocean_model PUBLIC ${PROJECT_SOURCE_DIR}/examples)
# A fused multiply-add rounds differently, so contraction would make the digest depend on the compiler and processor.
target_compile_options(floe_ocean_model PUBLIC -ffp-contract=off)
# Unoptimized, the kernel is too slow for the physics tests.
set_source_files_properties(kernel.cc PROPERTIES COMPILE_OPTIONS -O3)
