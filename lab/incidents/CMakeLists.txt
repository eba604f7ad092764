stitch_library(stories DEPS offline SHARDS 4)
