stitch_library(protocol DEPS runtime event)
