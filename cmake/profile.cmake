# The libraries that every event or hop passes through are compiled twice: once with counters, for
# lab/train to run, and then for the product, guided by the counts.
set(counts ${CMAKE_BINARY_DIR}/train.profraw)
set(profile ${CMAKE_BINARY_DIR}/train.profdata)

get_target_property(simulator fleet SOURCES)
add_executable(train lab/train/train.cc ${simulator})
set_target_properties(train PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
target_link_options(train PRIVATE -fprofile-generate)
add_custom_command(
  OUTPUT ${profile}
  COMMAND ${CMAKE_COMMAND} -E env LLVM_PROFILE_FILE=${counts} $<TARGET_FILE:train>
  COMMAND llvm-profdata-19 merge -o ${profile} ${counts}
  DEPENDS train)
add_custom_target(profile DEPENDS ${profile})

foreach(library event graph slice explain join)
  get_target_property(sources ${library} SOURCES)
  get_target_property(options ${library} COMPILE_OPTIONS)
  add_library(${library}_counted OBJECT ${sources})
  set_target_properties(${library}_counted PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(${library}_counted PRIVATE ${options} -fprofile-generate)
  target_link_libraries(train ${library}_counted)

  add_dependencies(${library} profile)
  target_compile_options(${library} PRIVATE -fprofile-use=${profile} -Wno-backend-plugin)
  set_source_files_properties(${sources} TARGET_DIRECTORY ${library} PROPERTIES OBJECT_DEPENDS ${profile})
endforeach()
target_link_libraries(train base ext_lz4)
