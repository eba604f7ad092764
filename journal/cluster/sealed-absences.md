# What a final answer shows is sealed with it

**Problem.** Every seal carries the list of absences, so it was held to 256 by merging the two oldest into one range with no name. That range took in the sound time between them.
Three hosts died and returned, 20 whole seconds became final, and then 270 other hosts lost their collectors:

| | Of those 40 final windows, changed |
|---|--:|
| 0.3.0 | 40, and the final `why` gained a doubt |
| Now | 0 |

| Option | Why not, or why |
|---|---|
| A higher limit | The fault comes later, and every seal grows |
| Merge only ranges that touch | Names would still be lost, which is a change too |
| Put the names in each window's head | A head is stored and has its digest before its host is given up. `--input` could not give the same |
| Pages in the seal (chosen) | Eras already have them: etcd keeps a page under its hash, and a seal writes only the new ones |

An absence goes to a page once it can no longer change, with 511 others. The open ones are a page too if there are over 32, since a dead zone makes thousands that last an hour.
With 5,000 of them, the part that each seal writes stays under 1,000 bytes. Past 1,024 pages the oldest windows expire with their page. An answer may go, but it may not change.

## What else moved

We read every use that an answer makes of the cluster's present state.

| State | Finding |
|---|---|
| The time of the latest upgrade | It decided whether a percentile may pass the slowest request, as it could before 0.3.0. A second upgrade would have moved that line, and changed the percentiles of all of 0.3.0's windows. The catalog now has `bounded_from`, which is set once |
| Whether streams are open | It chooses default ranges, and whether an answer may call itself final |
| The floors of retention | They remove results, and the answer says so |
| The names in the kept results | A filter that nothing has ever matched is an error. It becomes an empty list once the name turns up |

`FinalAnswers.*` in the simulation asks each question again after 300 deaths, the end of all streams and an upgrade. It also asks about the range that ends at the seal, once a second, and compares later.
