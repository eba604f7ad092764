stitch_library(runtime DEPS base)
