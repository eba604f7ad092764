stitch_library(offline DEPS join program slice)
