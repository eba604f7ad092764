# A spool's dead or read-only disk silenced its host

Found by the second outside check of the collector and connectors.

| Disk | What happened | Cause | Fix |
|---|---|---|---|
| XFS shut down while batches waited on it | 150 s after the cluster's return none of 3,288 new requests had arrived, no loss was counted, and nothing became final | Only EIO from a read counted against a file. EIO from `open` was retried for ever, with all newer batches behind it | A file also counts as bad if the folder cannot even be synced. After a minute it is given up as `spool_damaged`, and later files then get one try each |
| ext4 turned read-only, and the collector was restarted | It exited, though every file could be read | Files were opened for writing even to read them | A file that cannot be opened so is opened for reading |

Listing the folder would have been the plainer test of a dead disk. But that fails when descriptors run out too, and a minute of that must not cost the spool.

**Cost.** A device that is away for over a minute and then returns now loses the whole spool, counted, where it lost one file a minute.

**Test.** `Losses.AFileSystemThatHasShutDownIsPassedOverAndCounted`, `disks/dead_spool_disk_silences_the_host` and `disks/read_only_spool_stops_the_collector`.
