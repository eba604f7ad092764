cmake_minimum_required(VERSION 3.25)
project(stitch VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

option(STITCH_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(STITCH_COUNT "Count what the hot libraries do, for tools/train" OFF)

add_compile_options(-O2 -g1 -Wall -Wextra -Werror -Wno-missing-field-initializers
                    -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  add_compile_options(-fsigned-char -ffp-contract=off)  # So it computes what x86-64 does.
endif()
add_compile_definitions(FMT_HEADER_ONLY XXH_INLINE_ALL)
add_link_options(-fuse-ld=mold -static-libstdc++ -static-libgcc)
if(STITCH_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all
                      -fsanitize-coverage=inline-8bit-counters,pc-table)  # It guides lab/fuzz.
  add_link_options(-fsanitize=address,undefined)
endif()
include_directories(src ${CMAKE_SOURCE_DIR})
include_directories(SYSTEM ${CMAKE_BINARY_DIR}/generated)

enable_testing()
include(cmake/third_party.cmake)
include(cmake/profile.cmake)
include(cmake/targets.cmake)

file(GLOB parts CONFIGURE_DEPENDS src/*/*/CMakeLists.txt lab/*/CMakeLists.txt web/CMakeLists.txt)
foreach(part ${parts})
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
