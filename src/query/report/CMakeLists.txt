stitch_library(report DEPS query)
