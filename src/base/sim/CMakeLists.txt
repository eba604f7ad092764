stitch_library(sim DEPS runtime)
