stitch_library(node DEPS ingest results)
