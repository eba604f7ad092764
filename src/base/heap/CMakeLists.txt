# Whatever links this allocates with tcmalloc, unless a sanitizer has taken malloc's place.
stitch_library(heap DEPS ext_tcmalloc)
