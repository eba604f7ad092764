stitch_library(base DEPS ext_zstd ext_lz4 ext_absl ext_openssl)
