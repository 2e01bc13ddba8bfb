set(FLOE_BATCH_SIZE 12 CACHE STRING "The mean number of sources in a translation unit, with FLOE_MERGE_SOURCES")
find_program(FLATC_PROGRAM flatc REQUIRED)
set(FLOE_GENERATED_DIRECTORY ${PROJECT_BINARY_DIR}/generated)

# Compiles each *.fbs file of the current directory to <directory>/<name>.fbs.h, and makes `target` depend on them.
function(floe_add_schemas target)
  file(GLOB schemas CONFIGURE_DEPENDS *.fbs)
  file(GLOB_RECURSE all_schemas ${PROJECT_SOURCE_DIR}/src/*.fbs)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME directory)
  foreach(schema IN LISTS schemas)
    cmake_path(GET schema STEM name)
    set(header ${FLOE_GENERATED_DIRECTORY}/${directory}/${name}.fbs.h)
    add_custom_command(
      OUTPUT ${header}
      COMMAND ${FLATC_PROGRAM} --cpp --cpp-std c++17 --gen-object-api --gen-compare --gen-name-strings --scoped-enums
              --keep-prefix --filename-suffix .fbs --no-warnings -I ${PROJECT_SOURCE_DIR}/src
              -o ${FLOE_GENERATED_DIRECTORY}/${directory} ${schema}
      DEPENDS ${all_schemas}
      VERBATIM)
    target_sources(${target} PRIVATE ${header})
  endforeach()
endfunction()

# Compiles the sources of `target` in batches of about FLOE_BATCH_SIZE, so that a batch parses each header and
# instantiates each template once. A hash of its name selects a source's batch, so a new source rarely invalidates the
# cached objects of the other batches. Names in anonymous namespaces must therefore be unique within the target.
function(floe_merge_sources target)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  list(LENGTH sources source_count)
  if(NOT FLOE_MERGE_SOURCES OR source_count LESS 2)
    return()
  endif()
  math(EXPR batch_count "(${source_count} + ${FLOE_BATCH_SIZE} - 1) / ${FLOE_BATCH_SIZE}")
  foreach(source IN LISTS sources)
    cmake_path(GET source FILENAME name)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 4 hash)
    math(EXPR batch_index "0x${hash} % ${batch_count}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${batch_index})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP
                        UNITY_BUILD_CODE_BEFORE_INCLUDE "// NOLINTNEXTLINE(bugprone-suspicious-include)")
  # GCC takes the merged sources for headers, in which a member's type must not come from an anonymous namespace.
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endfunction()

# Builds the *.cc files of the current directory as the static library `target`, which links the remaining arguments,
# and its *_test.cc files as the GoogleTest program `<target>_test`, which also links the simulated environment.
# With the option RECURSIVE, the files of the subdirectories are included.
function(floe_add_library target)
  cmake_parse_arguments(PARSE_ARGV 1 argument RECURSIVE "" "")
  set(glob_mode GLOB)
  if(argument_RECURSIVE)
    set(glob_mode GLOB_RECURSE)
  endif()
  file(${glob_mode} sources CONFIGURE_DEPENDS *.cc *.h)
  file(${glob_mode} test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cc$")
  add_library(${target} STATIC ${sources})
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(${target} PUBLIC ${argument_UNPARSED_ARGUMENTS})
  floe_add_schemas(${target})
  floe_merge_sources(${target})
  if(FLOE_BUILD_TESTS AND test_sources)
    add_executable(${target}_test ${test_sources})
    target_link_libraries(${target}_test PRIVATE ${target} floe_sim_env GTest::gmock GTest::gtest_main rapidcheck)
    floe_merge_sources(${target}_test)
    gtest_discover_tests(${target}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
  endif()
endfunction()
