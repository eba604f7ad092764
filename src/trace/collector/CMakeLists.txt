file(GLOB_RECURSE kernel_side CONFIGURE_DEPENDS *.h *.c)
list(FILTER kernel_side INCLUDE REGEX "/bpf/")
find_program(BPFTOOL bpftool REQUIRED PATHS /usr/sbin)

# Compiles the kernel side into generated/NAME.skel.h. Linking through bpftool drops the DWARF.
function(bpf_skeleton name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  set(skeleton ${CMAKE_BINARY_DIR}/generated/${name}.skel.h)
  add_custom_command(
    OUTPUT ${skeleton}
    COMMAND ${CMAKE_C_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror ${ARGN}
            -D__${CMAKE_SYSTEM_PROCESSOR}__ -I${CMAKE_SYSROOT}/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=
            -I${CMAKE_SOURCE_DIR}/src -c ${CMAKE_CURRENT_SOURCE_DIR}/bpf/trace.bpf.c -o ${object}.debug
    COMMAND ${BPFTOOL} gen object ${object} ${object}.debug
    COMMAND ${BPFTOOL} gen skeleton ${object} name ${name}_bpf > ${skeleton}
    DEPENDS ${kernel_side})
  set(skeletons ${skeletons} ${skeleton} PARENT_SCOPE)
endfunction()

bpf_skeleton(trace)
bpf_skeleton(trace_without_casts -DWITHOUT_CASTS)
stitch_library(collector DEPS event heap program ext_absl ext_bpf ext_capstone ext_nghttp2 ext_openssl ext_zlib ext_zstd SOURCES ${skeletons})
# Clang 19 warns about the inside of libstdc++ 12's stable_sort.
target_compile_options(collector PRIVATE -Wno-deprecated-declarations)
