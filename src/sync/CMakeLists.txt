floe_add_library(floe_sync floe_wire)
target_include_directories(floe_sync PUBLIC ${PROJECT_SOURCE_DIR}/include)
