stitch_library(slice DEPS graph ext_absl)
