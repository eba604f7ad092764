# One failed sync of the data folder stopped a stitcher for good

**Found by** the outside check of the core, which made syncs fail for 1.5 s. The stitcher ran on and acknowledged nothing.

**Cause.** A failed sync is remembered while the file is open, since a second one would succeed without the lost pages. Callers go on in a new file, but the folder is never opened again.

**Fix.** The folder's failure is not remembered. Its entries are in the file system's journal, and whoever saw the failure gives up the file that it was made for.

The same check suspected that files which are never synced, such as roll-ups, are never closed. That was so. Past 512 open files, each new one now syncs the one that was written longest ago.

**Cost.** That sync.

**Tests.** `FolderDisk.TheFolderCanBeSyncedAgainAfterAFailure` and `FilesThatAreNeverSyncedAreClosedToo`.
