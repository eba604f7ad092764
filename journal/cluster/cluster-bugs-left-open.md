# Why these faults of the cluster stay open

Each has a test that is expected to fail.

**A lost host's calls to a port that it had never called.** The join sees a hop that no call covers, from that address. An untraced client there makes the same records: a balancer beside a collector with a scope,
or a node port's translation. Two tests of `LostCallers` have just that input, and want opposite answers. Taking the whole address for lost would hide all of such a client's requests for an hour, to spare
the rare first call. Telling them apart needs every pair of client address and port, from before the cut, in every partition's residue.

**A restore from a backup, after a collector has ended and its spool is gone.** No fix is possible. Take two runs with the same backup, in which that collector then sends different numbers of events. Every record of them was on the disks that were put back, or in
the [receipt](../bugs/cluster/restore-loses-closed-streams.md) in its spool. So after the restore both runs have the same bytes everywhere, and must give the same count. Only a store that is left out of every restore could tell them apart.
That is always so in a pod, and for a collector before 0.3.0, which writes no receipt. A stream that was open at the backup is one `unclean_end`.

**A collector that is destroyed with its spool while cut off.** No fix is possible. From the cut on, nothing that it did reached any other machine, so an idle host and a busy one leave the same traces. A figure from its earlier rate would be a guess in an audit of exact counts.

**The collectors' one certificate.** A stitcher learns only a caller's role. Binding a certificate to a host needs one to be issued for each, from an authority whose key is kept, and pods and replays have no fixed
names. That is a new feature, and was not tried.

**Overflow on a tmpfs or a full disk.** There is no other place for it, and an allocation cannot be refused.
