stitch_library(slice DEPS graph ext_absl)
set_source_files_properties(slicer.cc PROPERTIES COMPILE_DEFINITIONS
                            STITCH_VERSION="${PROJECT_VERSION}")
