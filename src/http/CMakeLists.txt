stitch_library(http DEPS export query web)
target_compile_definitions(http PRIVATE STITCH_VERSION="${PROJECT_VERSION}")
