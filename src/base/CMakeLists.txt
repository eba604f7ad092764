stitch_library(base DEPS ext_zstd ext_absl)
