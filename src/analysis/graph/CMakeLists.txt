stitch_library(graph DEPS event ext_absl)
