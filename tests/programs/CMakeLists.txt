find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(floe-workload workload.cc)
target_link_libraries(floe-workload PRIVATE floe floe_base CLI11::CLI11 nlohmann_json::nlohmann_json)
add_library(failing_sync MODULE failing_sync.cc)
add_library(stopping_log MODULE stopping_log.cc)
