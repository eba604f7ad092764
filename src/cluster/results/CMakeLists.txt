stitch_library(results DEPS cluster join explain query TEST_DEPS sim)
