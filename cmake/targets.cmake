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

# Sets `output` to the names that the unindented lines of `text` define.
function(floe_list_defined_names output text)
  string(REGEX MATCHALL "\n[A-Za-z][^][\n;(={]*[ *&][A-Za-z0-9_]+ ?[(={]" definitions "${text}")
  list(TRANSFORM definitions REPLACE "^.*[ *&]([A-Za-z0-9_]+) ?[(={]$" "\\1")
  set(${output} ${definitions} PARENT_SCOPE)
endfunction()

# Compiles the sources of `target` as one translation unit, so that each header is parsed and each template instantiated
# once. A source whose anonymous namespace repeats a name of an earlier source or of a header is compiled by itself.
function(floe_merge_sources target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
  # GCC takes the merged sources for headers, in which a member's type must not come from an anonymous namespace.
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
  file(GLOB_RECURSE headers ${PROJECT_SOURCE_DIR}/src/*.h ${CMAKE_CURRENT_SOURCE_DIR}/*.h)
  foreach(header IN LISTS headers)
    file(READ ${header} text)
    floe_list_defined_names(names "${text}")
    list(APPEND taken_names ${names})
  endforeach()
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  foreach(source IN LISTS sources)
    file(READ ${source} text)
    string(REGEX MATCH "\nnamespace {\n.*\n}  // namespace\n" anonymous_namespace "${text}")
    floe_list_defined_names(names "${anonymous_namespace}")
    foreach(name IN LISTS names)
      if(name IN_LIST taken_names)
        set_source_files_properties(${source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
      endif()
    endforeach()
    list(APPEND taken_names ${names})
  endforeach()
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
  if(FLOE_MERGE_SOURCES)
    floe_merge_sources(${target})
  endif()
  if(FLOE_BUILD_TESTS AND test_sources)
    add_executable(${target}_test ${test_sources})
    target_link_libraries(${target}_test PRIVATE ${target} floe_sim_env GTest::gmock GTest::gtest_main rapidcheck)
    gtest_discover_tests(${target}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
  endif()
endfunction()
