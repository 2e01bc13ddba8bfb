# libFuzzer targets. scripts/fuzz builds and runs them.
floe_add_library(floe_fuzz floe_sim)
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
