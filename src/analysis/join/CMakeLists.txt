stitch_library(join DEPS graph explain ext_absl)
