# These programs use only the public header, so that a bug in Floe's own code cannot also hide in its checker.
find_package(CLI11 REQUIRED)
add_executable(campaign_recorder recorder.cc)
target_link_libraries(campaign_recorder PRIVATE floe CLI11::CLI11)

add_executable(campaign_job job.cc)
target_link_libraries(campaign_job PRIVATE floe)

add_executable(campaign_stencil stencil.cc)
target_link_libraries(campaign_stencil PRIVATE floe)
