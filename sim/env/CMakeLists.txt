floe_add_library(floe_sim_env floe_sync)
target_include_directories(floe_sim_env PUBLIC ${PROJECT_SOURCE_DIR})
