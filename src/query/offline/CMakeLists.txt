stitch_library(offline DEPS join program query slice)
