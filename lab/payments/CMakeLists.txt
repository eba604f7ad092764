stitch_library(payments DEPS base ext_absl)
