stitch_library(program DEPS base)
target_compile_definitions(program PRIVATE STITCH_VERSION="${PROJECT_VERSION}")
