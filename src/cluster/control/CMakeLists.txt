stitch_library(cluster DEPS protocol store graph TEST_DEPS sim)
target_compile_definitions(cluster PRIVATE STITCH_VERSION="${PROJECT_VERSION}")
