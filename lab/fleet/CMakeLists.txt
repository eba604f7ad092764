stitch_library(fleet DEPS event TEST_DEPS offline)
