stitch_library(admin DEPS protocol system)
