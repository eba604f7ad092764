stitch_library(ship DEPS event protocol system TEST_DEPS sim)
target_compile_definitions(ship PRIVATE STITCH_VERSION="${PROJECT_VERSION}")
