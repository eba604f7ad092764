stitch_library(results DEPS cluster join explain ext_lz4 TEST_DEPS sim)
