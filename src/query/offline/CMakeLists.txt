stitch_library(offline DEPS program query skeleton slice)
