add_executable(task_api_program task_api_program.cc)
target_link_libraries(task_api_program PRIVATE floe)

add_executable(task_api_test task_api_test.cc)
target_link_libraries(task_api_test PRIVATE floe_jobs floe_linux GTest::gmock GTest::gtest_main)
target_compile_definitions(task_api_test PRIVATE TASK_API_PROGRAM="$<TARGET_FILE:task_api_program>")
add_dependencies(task_api_test task_api_program)
gtest_discover_tests(task_api_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
