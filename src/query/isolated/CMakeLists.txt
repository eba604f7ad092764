stitch_library(isolated DEPS query system)
