stitch_library(export DEPS query system)
