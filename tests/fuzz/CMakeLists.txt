# libFuzzer targets. scripts/fuzz builds and runs them.
find_library(FLATBUFFERS_LIBRARY flatbuffers REQUIRED)
floe_add_library(floe_fuzz floe_sim ${FLATBUFFERS_LIBRARY})
target_compile_definitions(floe_fuzz PRIVATE FLOE_SCHEMA_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
foreach(name client_protocol disk_format peer_protocol)
  # Every build compiles the targets, so that they stay current and are linted. Only an instrumented one links them.
  add_library(${name}_fuzz_target OBJECT targets/${name}.cc)
  target_link_libraries(${name}_fuzz_target PUBLIC floe_fuzz)
  if(FLOE_SANITIZERS MATCHES fuzzer-no-link)
    add_executable(${name}_fuzzer)
    target_link_libraries(${name}_fuzzer PRIVATE ${name}_fuzz_target)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endif()
endforeach()
