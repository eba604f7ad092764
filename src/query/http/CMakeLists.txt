stitch_library(http DEPS export heap query web)
target_compile_definitions(http PRIVATE STITCH_VERSION="${PROJECT_VERSION}")
