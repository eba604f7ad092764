stitch_library(cluster DEPS protocol store graph)
