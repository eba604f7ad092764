stitch_library(detect DEPS explain)
# Clang 19 warns about the inside of libstdc++ 12's stable_sort.
target_compile_options(detect PRIVATE -Wno-deprecated-declarations)
