stitch_library(event DEPS base)
# Clang would turn the selects of the loops over events into branches, which are mispredicted.
target_compile_options(event PRIVATE "SHELL:-mllvm -x86-cmov-converter=false")
