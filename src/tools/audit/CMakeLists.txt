stitch_library(audit DEPS admin ingest offline query results)
