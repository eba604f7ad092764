stitch_library(launch DEPS program protocol system)
