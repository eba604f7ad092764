stitch_library(program DEPS base system)
target_compile_definitions(program PRIVATE STITCH_VERSION="${PROJECT_VERSION}")
