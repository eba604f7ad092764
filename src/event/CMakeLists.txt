stitch_library(event DEPS base)
