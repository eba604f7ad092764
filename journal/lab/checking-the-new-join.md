# Checking the new join from outside

The join, the batches of light hosts, the index and thinning were all new at once. They were checked on real processes, against the manual.
The machine had a load of 30 to 200 on 32 cores, so no age was judged.

## What was run

- The rounds `replay`, `live`, `overload`, `hosts`, `churn`, `previews` and `upgrade` (from 0.3.0) of `lab/witness`, and the new `linkers`, for 80 to 100 s each.
- Scratch rounds on four to six stitchers, with a replay for each host. They found the linker and the coordinator by `stitch-lab traffic`, and guessed the residue's second disk from it. Then they killed, paused, cut off or wiped
  those, or a zone of three, with late hosts and a paused etcd. Several linked, by `--linker-size 4K` or by requests of 12 s on `--memory 64M`. In some, up to 20 of 36 hosts died, and others were given up and returned.
  Answers were held against `--input`, and filtered searches against full lists.
- Thinning of 43 and 102 minutes of results while stitchers died. It takes only seconds, so few faults fell within it.

## What it found

No event was lost or counted twice, no final result changed, no search differed from its list, and no stitcher crashed or stalled.

| Finding | How often | Outcome |
|---|---|---|
| The join skipped ahead without its residue, and callees of absent hosts were provisional requests from outside: 201 where 74 were made | 1 of 5 times that etcd was paused while the coordinator could not call one stitcher | [Mended](../join/the-linking-driver.md) |
| A host was given up, and returned before the seal. Its callees became final requests from outside: 423 in 8 s. The fault is older than this join | 2 of 3 seeds | [Mended](../join/the-linking-driver.md) |
| An upgrade booked -21 events of background, so a counter fell | 1 of 2 upgrades | Mended |
| A provisional window had 8 requests of 7, after two stitchers restarted beside a frozen collector | Once | Not seen after those mends. Its cause is not proven |
| `upgrade` fails when `deep-audit` declines the time before the upgrade, which the manual allows | Seed 21 | The check was left as it is |

The rounds that were there met neither of the first two. One needs a residue out of reach while answers go on, which three stitchers seldom give. The other needs a returning host that calls others, and a seal that lags.
`linkers` has the first one's faults, but does not aim them, and passed once before the mend.

That returning host's own hops are still `background` until its sockets are defined again, which took up to 8 s with a replay. Its windows name it in `sealed_without`.
