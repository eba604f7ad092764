stitch_library(export DEPS query ext_openssl)
