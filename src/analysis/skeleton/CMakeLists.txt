stitch_library(skeleton DEPS join SHARDS 4)
