# The size and speed of detection

## Speed

With an hour of 600 hosts behind it, a bare `why` took 119 ms of CPU. Three fifths went to making a cell for every host in every block, only to pick 16. All figures are from a machine at a load of 50 to 100.

| Change | CPU in ms |
|---|---|
| The quick pass keeps no counts, and takes about 20 blocks of each length from before the range | That hour, calm: 119 to 64 |
| A higher bar for suspects, and skipping the other hosts' counts unread | 28 days, in an incident: about 100 before and after, which is no gain beyond the noise |
| Only a host that stands out in two blocks of the past has that past read | The same: 100 to 64. Calm takes 25 to 37 |

The 28 days are one minute's heads, repeated behind `Results`, so they leave out the cluster's reading. An incident that is over ten minutes old still costs the 100 ms there.

Three live stitchers, with an hour of 3,000 requests a second behind them, answered in these times at a load of 60 to 75:

| Median and worst, in ms | API | Command |
|---|--:|--:|
| Calm, 50 times | 36, 73 | 61, 112 |
| A lock on one host, 45 times | 60, 790 | 87, 278 |

That hour was calm (`--shape lean --rate 500 --seed 92`, 11 million requests). `incidents` listed nothing, whole or four minutes at a time, and `why` was calm as of each of 360 times.

### A day's list

It had only 1 of 12 incidents that lasted a minute on one host, since each lay in one long block. Such a block is now a hint, and gets a closer look.
Leaving the older short blocks to those hints took the CPU from 1.4 to 1.0 s. Searching four looks while the next is read took the time from 0.83–1.28 s to 0.49–0.68, in three alternating runs of six with the same list.

## Size

The aim was fewer lines than 0.3.0, and it is missed by far. Both sides count the whole files that find, date and rank incidents, with what reads their series and summaries, and no tests.

| | Files | Lines | Without blanks and comments |
|---|---|--:|--:|
| 0.3.0 | `noise`, `periods`, `timeline`, `lookout`, `inquiry`, `timelines` | 2,336 | 1,979 |
| Before this work | `analysis/detect`, `inquiry`, `examiner`, `series_reader`, `silences` | 3,660 | 3,029 |
| Now | The same | 3,723 | 3,090 |

Each of 101 rules was switched off in turn, and judged by the unit tests and by `why` and `incidents` on about 70 recordings. 58 changed nothing. We had hoped for a third of the code, but most of those are one condition each.

| What became of them | Rules |
|---|---|
| Deleted, since another rule does the job | A second score for candidates; three allowances for recurring pauses; three guards on long blocks, and their splice after a pause; two ways to choose a given range's baseline, and a test of its end; a second look at hangs; two guards on cuts |
| Merged | The two passes that set outages apart; the scan's own type of rise, with `Incident` |
| Deleted and put back | The spread from a high block. No test missed it, but false rises in short bursty histories went from 861 to 929 of 8,000 |
| Kept | Most ranks and guards. They come from live runs that the recordings, each a minute with one incident, cannot show |

The [fixes](bursts-and-starts.md) and the threads took more lines than that saved. Only dropping features would reach the aim: 0.3.0 had no hosts, edges, refusals or list.
