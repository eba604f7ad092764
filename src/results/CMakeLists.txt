stitch_library(results DEPS cluster join explain TEST_DEPS sim)
