# The shipper and its spool

These choices were made by reasoning and then held by tests (`src/ship/shipper_test.cc`, on the simulator);
only the failover time was measured.

## Spool only what waits

Writing every batch before sending it would be simpler, but would write 45 GB a day on each traced host, beside
the application whose disk waits we are meant to explain. It would also buy little: a killed collector loses what
is in its kernel rings anyway, so its end is a gap of unknown size either way. So a batch is written only after
about a second without an acknowledgement. Files are written once and named by their range of batches, so recovery
is a listing of the folder.

## Drop the newest, and renumber

A batch that has been sent may be stored although no answer came. Evicting it could count its events as both lost
and stored. So a full spool refuses new batches. The collector numbers on as if nothing had happened, and the shipper
closes the hole and adds one gap batch, so the cluster needs no notion of a missing batch.

## The same bytes after a restart

The clock offset is in the batch, and is unknown while the cluster has never answered. Stamping each batch as it is
sent would give different bytes after a restart, and two copies of a batch could then differ. So all early batches get
one offset, which is synced to the spool before the first is sent.

## Failover without short timeouts

A frozen owner shows only as silence. A timeout of one second would find it, but would make every collector resend its
batches just when a cluster is overloaded. Instead the call has four seconds or more, and after one the shipper starts
asking other stitchers who the owner is, abandoning the call only if the answer changes. Frozen and killed stitchers then
cost the same: 1.2 to 1.4 s until every host advanced again, in the first run of eight.

## A cloned spool

A machine image made while a collector runs holds the mark of a stream that is still alive. A clone that reported its
unclean end would cut the original off. The machine id is cloned too, and the boot id also differs after a plain reboot,
so neither tells the cases apart. The cluster can: the clone watches the stream for about a second, and leaves it if it
advances. If it guesses wrong, the original goes on under a new stream id, which is also how it survives a damaged spool.

## Going on behind damage

At first a damaged spool file ended its stream, and all behind it was given up. A batch has a magic and a checksum, so
the next good one is easy to find. The difficulty is that a stream has no holes, and that the damaged batch may have been
sent and be on one stitcher with no acknowledgement. The ways to close the hole were weighed on paper:

| Way | Why not |
|---|---|
| A gap batch, or a stand-in with the same numbers | Two copies could then differ, which replication rules out. An old disk can bring the original back much later |
| A stand-in only for batches that were never sent | The spool would need a sync before each send, and the rest would still be lost behind a batch that was |
| The rest as a new stream | The cluster may already have some of it, which would count twice |

The cluster already had what was needed: a stream may have several tenures, whose records never mix, and etcd records
exactly where each ends. So damage ends the tenure, and the stream is opened again behind it with its bytes unchanged.
The loss is the difference of two event numbers. The old slicer is not finished until the new tenure is on the roster, or
the windows would seal in between and the rest would be `late`. The price is a new slicer, which knows no definitions
for up to 10 s. `lab/sim/spool_damage_test.cc` holds the count.

## Batches wait for company

Each append costs a call to the owner, one to the follower, two syncs and a slicing job on a cold cache. Yet no answer changes
until a window is complete, which is once in five batches. Sending all five then would put the whole window's transfer and
slicing on the answer's path, so they go as three and two, the second at once (8439601). Side by side under 40 live hosts, together
with direct writes, in ns an event:

| | Loop | Disk | Compute | All |
|---|--:|--:|--:|--:|
| Each batch at once | 9.5 | 5.1 | 45.1 | 60.2 |
| Gathered | 7.3 | 3.8 | 41.8 | 53.3 |

On an idle 32-vCPU VM, in three alternating runs of `python3 -m lab.bench --cases live --hosts 40 --seconds 15 --seed 520 --quick`, its parent
gave 10.9 M events per CPU-second (10.8 to 11.4) and it 12.3 M (12.2 to 12.7). Answers were as fresh: 1.4 s at p99.

## Knowing whom to ask

A simulation that replaced every stitcher once left a collector that knew only dead ones. The likely cause was that a refresh
of the list which met a dead node waited another ten seconds. It now tries another at once, and an owner that a redirect
names is remembered. The failing run itself was not repeated.

## Sharing a call, and the first batches

Batches that complete no window wait up to 250 ms for the next, so that they share a call. That delays no
answer.

A stitcher answers a question about the time with the cluster's clock as it last knew it, so a wrong one stays outvoted if the others go down.
Batches made before the first measurement get that measurement. A new collector puts a spool's old streams on the roster together with its own, so that
it never lets the seal pass them.
