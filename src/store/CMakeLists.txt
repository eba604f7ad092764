stitch_library(store DEPS runtime)
