stitch_library(skeleton DEPS join)
