stitch_library(export DEPS offline query system)
