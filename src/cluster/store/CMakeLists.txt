stitch_library(store DEPS runtime TEST_DEPS sim)
