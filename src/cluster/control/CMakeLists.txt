stitch_library(cluster DEPS protocol store graph TEST_DEPS sim)
