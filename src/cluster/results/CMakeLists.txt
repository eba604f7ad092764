stitch_library(results DEPS cluster skeleton explain query TEST_DEPS sim)
