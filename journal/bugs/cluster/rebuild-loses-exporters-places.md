# After a rebuild of etcd, an exporter skipped spans in silence

**Found by** the outside check of clients' records.

**How it showed.** `otlp --follow` was stopped, etcd was wiped and rebuilt, and the exporter started on another machine. It never sent 358 of 893 requests.

**Cause.** Its place was only in etcd, and an exporter with none begins at the present.

**Fix.** A copy of each place is in [the registry](../../cluster/what-a-rebuild-keeps.md).

**Cost.** One change of the state a minute for each exporter. After a rebuild it repeats up to a minute of spans.

**Tests.** `Export.AFollowerOnANewMachineSkipsNothingAfterEtcdIsRebuilt` and `Rebuild.PutsBackEveryKeyAndEveryFieldOfTheState`.
