stitch_library(system DEPS base runtime ext_grpc ext_openssl)
