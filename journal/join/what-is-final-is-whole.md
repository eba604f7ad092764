# What is final is whole

**Problem.** Since 0.6.0 a window is stored without a host after 90 s of silence. If that host then delivered everything, the window became final and still lacked it: counts, verdicts and incidents were wrong for good. `--late` joined the two at query time, by rules of its own, for at most a million requests. Three outside checks traced some 25 wrong answers to this.

**Wanted.** Final answers equal those of a run with no cut. A dead host stops nothing. The work follows the size of what the host sent, and not the fleet's traffic.

## Options

| Design | While a host is away | When it returns | Against it |
|---|---|---|---|
| Keep every host's records, and join the windows again | Twice the storage | The whole fleet's join, for the length of the cut | Exact by construction, but 600 hosts pay for one, and a dead host doubles the disks |
| Store a correction beside the window | Nothing | Decode every stored request, to find those that it touches | Summaries fold light causes and heads keep maxima, so nothing can be subtracted from either. Each piece with one touched request must be made again, which is nearly all. Stored graphs also lack what the linker went by: who told of which connection, who was watching, and the hops that it booked. That lack is why `--late` needs rules of its own |
| Leave touched requests unstored until the host is back | Little | Little | A dead host's callers vanish from answers, just when they matter |
| **Store touched requests apart, with the linker's input for them** | Two more blocks for each partition and step | A join of those and the supplement | The exact lane must decide early what a host could touch |

We built the last. It needs no subtraction, since the part that may change has its own heads and summaries, and is replaced whole. Readers already add up a window's partitions, so an overlay is only one more span for them. [The design note](../../docs/design/late-hosts.md#a-rejoin) has the mechanism.

## Decisions within it

**The assembler decides what is loose,** because only it has a call's server. Calling every unserved call loose would be exact, but any request that uses an untraced database would then be. A server counts as untraced only if a join with no gap has found it so, which the album already records for previews. The split changes no digest, so it may depend on the album.

**Clients likewise.** At first a root was loose only if its origin was not `outside`. The end-to-end test then counted 4 users' requests for 2: a host that is silent from its first window has shown no address, so its callees were `outside` and firm, and the rejoin added their callers. Now a root is firm only if a present host has told of its connection, or the album has cleared its client. While a host is absent the album learns no single peer, since that may be the host. That holds for previews too: one generated run in 120 had a preview call an absent host's server untraced, and the exact lane then kept its callers firm.

**Hops are filed under their request's window.** A callee can wait ten minutes for its caller, and the exact lane knows only then whether it is loose. Filing it under its own window would make a rejoin wait and read ten minutes ahead. Instead the linker repeats a waiting hop's calls as open calls, which is what a host does for its own open hops.

**Rejoins do not follow the final mark.** One pass behind that mark would be simplest, and truly once. But a large fleet nearly always has a dead host that nobody has retired, and no other host's time would ever be mended. So a rejoin runs when a host has delivered, and again from the start of another's gap if that one returns later.

**Joinable events are `open`, not `late`.** Otherwise the counter of late events would rise and fall.

**The coordinator does it alone,** one step at a time. That keeps the driver's part to two lines. It is also the first thing to change if mass returns are too slow: a step's tasks could go to any assembler.

**A wrong guess.** We first stored only the uses of connections that no present host served, and added one for each root whose client had told of it. That use then stood in the root's window and not its own, and reached one window further: 3 of 16 generated runs had an `internal` root where a plain join has `unknown`. Storing all uses is exact and shorter, for 9 bytes a connection and window.

## Numbers

**Exactness.** With no cluster, 96 random cuts of one to three hosts give the digests of a plain join in every window. In a simulated cluster, with hosts that wander and half of the seeds under random faults, so do the 32 seeds in the tests. On real processes the check's round `absences`, with nine returns under faults, equalled `--input` in every final window.

**Cost.** Three stitchers and 600 simulated hosts with 3,000 requests a second, on four CPUs of a busy machine. Hosts were cut off for 45 s, with a wait of 5 s. Each column is one run, and the calm figures show the noise.

| | 0.6.0, 1 host | Now, 1 host | 0.6.0, 200 hosts | Now, 200 hosts |
|---|---|---|---|---|
| Final requests, of 328,444 | 328,444, some split | 328,444 | 281,630 | 328,444 |
| `late` events | 39,161 | 0 | 10,546,789 | 0 |
| Cores in the calm | 0.42 | 0.44 | 0.45 | 0.53 |
| Cores while they are away | 0.43 | 0.51 | 0.46 | 0.45 |
| Final again after the return | 1.8 s | 1.6 s | 2.3 s | 10.2 s |
| Core-seconds until then | 0.9 | 1.4 | 5.1 | 19.7 |
| Cores in the following minute | 0.44 | 0.63 | 0.67 | 0.58 |
| Graph files at the end, MB | 128 | 183 | 156 | 311 |

A cut of five minutes, and the brief's 80,000 requests a second, were not run. By these figures one core rejoins some 10,000 to 15,000 requests a second, so a third of such a fleet would take far longer to rejoin than it was away.

The minute after a return costs more than it should. The rejoin then takes a step for each window, and reads and stores its state each time. In that minute a window is also final only once the next is stored, which is 500 ms later than otherwise.

**Small disks.** A rejoin's blocks were at first kept for 100 seals whether or not one listed them, as supplements are. On disks of 768 KB, failed and expired steps then filled the room that the exact lane needed, and 3 of 24 generated runs stood still. Now it is 4 seals, doubled whenever a step takes longer, and unlisted graphs go as soon as their windows have expired.

## Next steps

1. **Exports.** A span cannot be taken back, and a fragment has another trace id than its whole request. The overlay gives a way: send firm requests when they are stored, and loose ones marked apart or once they are final. `test_exports_get_what_a_returned_host_adds` shows what is missing.
2. **`outside` needs proof.** A rejoin mends only loose roots. One whose client the album has cleared is firm, though an absent host may share that address, or call a busy front tier from a new one. Making doubtful origins `unknown` makes them loose with no further change here. The share of loose requests will then grow with the front tier's new connections.
3. **Hosts that nobody awaited.** Their first gap is never joinable, since nothing was kept apart for them. For a refused host the cluster does know, and could give the linker a gap.
4. **A retired host's last moments** are still `late`. Joining its tail would count events twice if the host returned, since its slicer goes on. The clean way is for `retire` to end the tenure: its last records are then an ordinary joinable supplement, and a return begins a new tenure.
5. **`rejoin.cc` is not yet replaced.** `--late` still needs it for final windows, which have no loose records. It could make loose records from stored graphs, and leave the rules to a `Rejoiner`.
6. **Speed.** Deal a step's tasks out to assemblers, and take fewer steps in the minute after a gap.
7. **A later release's upgrade** must read loose records of this one, or leave those supplements `late`.
