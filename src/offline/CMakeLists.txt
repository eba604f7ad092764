stitch_library(offline DEPS join slice TEST_DEPS fleet)
