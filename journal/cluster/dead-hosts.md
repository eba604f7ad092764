# Hosts that die, are replaced or are traced twice

## One timer after another

A host's silence was counted only while it held up the oldest window. So the second dead host's 15 minutes began when the first one's
ended, and a death every 3 minutes made the seal's lag grow without bound. Disks filled, and healthy hosts dropped a quarter of their events.

The timer now runs from the host's last batch that reached a new window. With six hosts dying 5 s apart and a limit of 20 s, the seal lagged by at most 21 s.

| Question | Choice | Why not the other |
|---|---|---|
| Take the clock less the stream's progress, and keep no timer? | A timer | After an outage of the cluster itself, every host would be given up before it could call |
| Does a lack of credit stop the timer? | Only if the collector is there, asking | It did for any stream before, and a full disk then made the timers serial again |
| A new owner | Takes the count from the old one's last report | Starting again doubles the lag when a power cut follows a death. The second or two of the failover are not counted |
| Replays | Keep the old rule | Their streams go in step, so one that is ahead is silent with reason |

## The default limit

A host that returns after the limit has its events booked late, which is a wrong answer. Waiting costs disk, and the age of final results and exports.
Three stitchers took six hosts of the real mix at 300,000 events/s, with one dead host, while other hosts' packets were dropped for a time:

| Cut off for, s | 15 | 30 | 45 | 60 | 75 |
|---|--:|--:|--:|--:|--:|
| Silence counted, s | 15.9 | 30.5 | 45.3 | 60.9 | 75.4 |

| The seal waits, s | 0 | 30 | 60 | 90 | 120 |
|---|--:|--:|--:|--:|--:|
| Spilled records, both copies, MB | 0 | 213 | 438 | 656 | 880 |
| Batches, MB | 61 | 93 | 78 | 90 | 100 |
| Largest resident set, MB | 61 | 61 | 75 | 73 | 88 |

We had expected TCP's doubling retries to add up to as much again to a cut. They do not, since a connection is replaced after 12 s with no acknowledgement.

A host costs 1.2 MB for each second of waiting. A stitcher with 30 hosts and the default disk has 4.8 GB before it must borrow or slow anyone:

| Limit | Needs | Rides out |
|---|--:|---|
| 60 s | 2.6 GB | Not a minute's cut |
| **90 s** | 3.7 GB | 75 s, and twice the 45 s that we test with |
| 120 s | 4.8 GB | More, with nothing left for a lost stitcher's share |
| 15 minutes | 33 GB | Nothing: the disk is full first |

With a death every minute, the seal simply runs 90 s behind. So waiting had to become cheap:

- Records left memory only with a checkpoint, so every slicer was saved every 2 s while any host was late. They now go to disk alone.
- On separate machines with `--disk 7G`, healthy hosts were slowed at 2.75 GB, while the results' share was mostly empty. The logs now borrow from
  it. Only graphs give way: shrinking the whole share would have deleted weeks of summaries for a minute's trouble.
- Compressing spilled records was measured and dropped: zstd gave 1.65 times at 186 MB/s, about 11 ns an event.

## Proof that a collector is gone

| Way | Fault |
|---|---|
| A new stream of the same host name | Two collectors with different scopes may share a name |
| Watching the old stream stand still | A cut link looks the same |
| The old process's id | It means nothing in another pod |
| An abstract socket, or a file in `/run` | Each pod has its own |
| **A byte lock on `/proc/self/ns/user`** | None found. Every collector is in the first user namespace, a read lock needs no rights, and `F_OFD_GETLK` lists the others |

Another process can add a lock, which only brings back the timer. It cannot take one away. The ending is one from which a stream may return, so a spool that turns up later is still counted.

## A successor on another machine

A pod that was killed and came back elsewhere with its `--host` held final results up for 15 minutes, since the first might have been a cut-off original and the second its clone.

| Evidence | Verdict |
|---|---|
| The spool, the name, the time of the boot | A clone has them all |
| A reset of the connection | Firewalls send those for hosts that live. Not used |
| Its connection was closed in order, it has not called for 5 s, and another has taken its name (chosen) | A dead process's kernel does that, and a living collector connects again at once |

The close alone is not enough: the same machine's next collector may be about to bring the spool. Only the owner's memory has it, so after a failover, a relayed call or a power cut the limit still applies.

## Two collectors on one process

Refusing on the machine itself would forbid `record` beside `collect`, and two clusters. Dropping duplicates in the slicer would cost every event. So each
collector describes its scope by hashes, and the cluster compares them at the open. Cgroups go by inode: by path, two containers that each trace their own
root would have been refused. It misses a process that moves into a second traced cgroup later.

## A copied data folder

The later start used to win, and under a service manager the two stopped each other for ever. A node now first asks the address that its id last had.
If the original is cut off just then, the copy takes over, and the original is refused at its next start: two exits, and then calm.
