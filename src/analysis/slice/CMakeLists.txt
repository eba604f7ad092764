stitch_library(slice DEPS graph ext_absl)
# Slicing is many small functions for each event, and 2 to 4% faster with more of them inlined.
if(NOT STITCH_SANITIZE)
  target_compile_options(slice PRIVATE -O3 "SHELL:-mllvm -inline-threshold=1000")
endif()
set_source_files_properties(slicer.cc PROPERTIES COMPILE_DEFINITIONS
                            STITCH_VERSION="${PROJECT_VERSION}")
