stitch_library(breakdown DEPS explain)
# Clang 19 warns about the inside of libstdc++ 12's stable_sort.
target_compile_options(breakdown PRIVATE -Wno-deprecated-declarations)
