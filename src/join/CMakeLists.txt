stitch_library(join DEPS graph explain ext_absl ext_lz4)
