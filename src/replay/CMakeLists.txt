stitch_library(replay DEPS program ship)
