add_subdirectory(env)

find_package(CLI11 REQUIRED)
floe_add_library(floe_sim floe_sim_env floe_node floe_cli)
add_executable(floe-sim main.cc)
target_link_libraries(floe-sim PRIVATE floe_sim CLI11::CLI11)
add_test(NAME simulator COMMAND floe-sim --seeds 1-20 --jobs 2 --check-replay)
