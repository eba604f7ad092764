set(object ${CMAKE_CURRENT_BINARY_DIR}/trace.bpf.o)
set(skeleton ${CMAKE_BINARY_DIR}/generated/trace.skel.h)
file(GLOB kernel_side CONFIGURE_DEPENDS bpf/*)
find_program(BPFTOOL bpftool REQUIRED PATHS /usr/sbin)
# Linking through bpftool drops the DWARF and keeps the BTF.
add_custom_command(
  OUTPUT ${skeleton}
  COMMAND ${CMAKE_C_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror
          -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=
          -c ${CMAKE_CURRENT_SOURCE_DIR}/bpf/trace.bpf.c -o ${object}.debug
  COMMAND ${BPFTOOL} gen object ${object} ${object}.debug
  COMMAND ${BPFTOOL} gen skeleton ${object} name trace_bpf > ${skeleton}
  DEPENDS ${kernel_side})
stitch_library(collector DEPS event ext_absl ext_bpf SOURCES ${skeleton})
# Clang 19 warns about the inside of libstdc++ 12's stable_sort.
target_compile_options(collector PRIVATE -Wno-deprecated-declarations)
