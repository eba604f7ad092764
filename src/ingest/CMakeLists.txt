stitch_library(ingest DEPS cluster slice)
