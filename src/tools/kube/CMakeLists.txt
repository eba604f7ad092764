stitch_library(kube DEPS admin launch)
