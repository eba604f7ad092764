# The libraries that every event or hop passes through are compiled by a profile, which
# `make profile` renews. A function that has changed since is compiled as usual. See
# journal/product/compiler-options.md.
set(PROFILED base event graph slice explain join skeleton collector)
set(PROFILES ${CMAKE_CURRENT_LIST_DIR})
# Or a profile would name local functions by the folder that it was made in.
set(PROFILE_FLAGS "SHELL:-mllvm -static-func-full-module-prefix=false")

if(STITCH_COUNT)
  list(APPEND PROFILE_FLAGS -fprofile-generate -fprofile-update=atomic)
  add_link_options(-fprofile-generate -fuse-ld=lld)  # mold aborts on the counters.
elseif(STITCH_SANITIZE OR CMAKE_CROSSCOMPILING)
  set(PROFILED "")
else()
  list(APPEND PROFILE_FLAGS -Wno-backend-plugin)
  # The slicer is many small functions in many files. They are optimised together once, and not
  # again for each program that links them.
  set(OPTIMISED_WHOLE slice)
endif()

# add_static_library(NAME SOURCES DEPS)
function(add_static_library name sources deps)
  set(compiled ${name})
  if(name IN_LIST OPTIMISED_WHOLE)
    set(compiled ${name}_parts)
    add_library(${compiled} OBJECT ${sources})
    target_compile_options(${compiled} PRIVATE -flto=thin)
    target_link_libraries(${compiled} PRIVATE ${deps})
    add_custom_command(
      OUTPUT ${name}.o
      COMMAND ${CMAKE_CXX_COMPILER} -r -O2 -flto=thin -fuse-ld=bfd
              -Wl,-plugin-opt=cache-dir=lto-cache,-plugin-opt=cache-policy=cache_size_bytes=256m
              $<TARGET_OBJECTS:${compiled}> -o ${name}.o
      DEPENDS $<TARGET_OBJECTS:${compiled}>
      COMMAND_EXPAND_LISTS)
    add_library(${name} STATIC ${name}.o)
    add_dependencies(${name} ${compiled})
  else()
    add_library(${name} STATIC ${sources})
  endif()
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(${name} PUBLIC ${deps})
  if(name IN_LIST PROFILED)
    target_compile_options(${compiled} PRIVATE ${PROFILE_FLAGS})
    if(NOT STITCH_COUNT)
      set(profile ${PROFILES}/stitch.profdata)
      if(name STREQUAL collector)  # Only a live run trains it.
        set(profile ${PROFILES}/collector.profdata)
      endif()
      file(RELATIVE_PATH from_build ${CMAKE_BINARY_DIR} ${profile})  # So checkouts share ccache.
      target_compile_options(${compiled} PRIVATE -fprofile-use=${from_build})
      set_source_files_properties(${sources} PROPERTIES OBJECT_DEPENDS ${profile})
    endif()
  endif()
endfunction()
