stitch_library(query DEPS explain join protocol system)
