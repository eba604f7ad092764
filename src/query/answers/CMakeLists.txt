stitch_library(query DEPS breakdown detect explain skeleton protocol system SHARDS 6)
# Clang 19 warns about the inside of libstdc++ 12's stable_sort.
target_compile_options(query PRIVATE -Wno-deprecated-declarations)
