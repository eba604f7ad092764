stitch_library(ship DEPS event protocol system TEST_DEPS sim)
