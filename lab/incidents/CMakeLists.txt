stitch_library(stories DEPS offline results sim SHARDS 4)
