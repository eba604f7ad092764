stitch_library(replay DEPS offline program ship)
