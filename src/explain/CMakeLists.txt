stitch_library(explain DEPS graph ext_absl)
