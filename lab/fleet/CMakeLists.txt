stitch_library(fleet DEPS event)
