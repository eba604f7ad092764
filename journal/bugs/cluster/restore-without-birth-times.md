# A restore went unreported where files have no birth times

**Found by** the outside check of the operator's tools.

**How it showed.** On ext4 with 128-byte inodes, 5,400 acknowledged events were gone and `audit` listed nothing.

**Cause.** The folder and its copy were both marked `born-0`.

**Fix.** With no birth time, the mark has the inode's generation. Its number alone would not do, since a copy often gets the same one. Its change time would take a `chown` for a restore. A file handle would also work on NFS, but is not stable on FUSE, and a false restore shuts out every enrolled host.

**Cost.** None. A file system with neither, such as NFS 3, still shows nothing.

**Tests.** `Identity.ACopyIsToldWithNoBirthTimesToo`, and the live script `disks/restore_without_birth_times`.
