# OpenSSL comes with gRPC.
stitch_library(export DEPS query ext_grpc)
