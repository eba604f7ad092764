stitch_library(offline DEPS join program slice TEST_DEPS fleet)
