# A lone stitcher on a full file system could not delete its own results

**Found by** the outside check of the core. After another program took the last free block, 39 MB of expired graphs stayed, nothing more was acknowledged, and a restart never got ready.

**Cause.** Deleting takes a seal, and a lone stitcher stored each seal in a new file.

**Fix.** It keeps two copies of that file, each with 32 KB to spare, and overwrites one after the other. One is always whole, so a torn or damaged copy no longer stops a start either.
A file of ballast was the other option, but whoever filled the disk can take its space the moment that it is freed.

**Cost.** None in syncs: two of files, where there was one of a file and one of the folder. A file system that copies on write, such as Btrfs, may still need free space to overwrite.

**Tests.** `tests/known/disks/lone_full_disk.py`, and `MetaStore.TheLocalFileLosesNothingWithEitherCopyTorn`.
