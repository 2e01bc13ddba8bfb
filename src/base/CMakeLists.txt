floe_add_library(floe_base absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::btree absl::strings
                 fmt::fmt spdlog::spdlog)
target_include_directories(floe_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_include_directories(floe_base SYSTEM PUBLIC ${FLOE_GENERATED_DIRECTORY})
