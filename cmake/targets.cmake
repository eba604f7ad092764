# stitch_library(NAME [DEPS ...] [TEST_DEPS ...] [SOURCES ...] [SHARDS N])
#
# Makes a library of the *.cc and *.proto files of the folder and its subfolders, and the program
# NAME_test of their *_test.cc files. A *_fuzzer.cc file belongs to neither. CTest runs that
# program in N parts, side by side.
function(stitch_library name)
  cmake_parse_arguments(arg "" "SHARDS" "DEPS;TEST_DEPS;SOURCES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "_(test|fuzzer)\\.cc$")
  foreach(proto ${protos})
    file(RELATIVE_PATH path ${CMAKE_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "proto$" "pb" stem ${CMAKE_BINARY_DIR}/generated/${path})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protoc -I${CMAKE_SOURCE_DIR}/src --cpp_out=${CMAKE_BINARY_DIR}/generated ${proto}
      DEPENDS ${proto})
    list(APPEND sources ${stem}.cc ${stem}.h)
    list(APPEND arg_DEPS ext_protobuf)
  endforeach()
  list(APPEND sources ${arg_SOURCES})
  add_static_library(${name} "${sources}" "${arg_DEPS}")
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test ${name} ${arg_TEST_DEPS} GTest::gmock GTest::gtest_main)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
    if(NOT arg_SHARDS)
      add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
      return()
    endif()
    math(EXPR last "${arg_SHARDS} - 1")
    foreach(shard RANGE ${last})
      add_test(NAME ${name}.${shard} COMMAND ${name}_test WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
      set_tests_properties(${name}.${shard} PROPERTIES ENVIRONMENT
                           "GTEST_TOTAL_SHARDS=${arg_SHARDS};GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
endfunction()

# stitch_program(NAME LIBRARY...) makes a program of the folder's *.cc files.
function(stitch_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  target_link_libraries(${name} ${ARGN})
endfunction()

file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/generated)
