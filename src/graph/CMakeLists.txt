stitch_library(graph DEPS event)
