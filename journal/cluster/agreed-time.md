# Agreed time

Each stitcher keeps cluster time as an offset from its steady clock, in `AgreedClock`.

| Question | Choice | Why not the other |
|---|---|---|
| A median of the clocks that are heard? | No: keep the time, and move it only when most *members* are on one side of it | The median jumps when a voter dies. With all three of three heard, the two rules give the same |
| Keep a time that one clock gave? | No, it is worked out afresh | The first member of a cluster would impose its clock on the second |
| Two clocks disagree at a cold start | The slower, unless it is behind the seal or [was outvoted](../bugs/cluster/outvoted-clock-wins-after-a-restart.md) | A slow time keeps batches waiting. A fast one seals the future, which cannot be undone |
| Most clocks, or a lone one, go back into sealed time | Run 2% slow until they meet | After a step, every host is refused or late for as long as the error was. Collectors can fall back 5%, so they follow. The price is that times stay ahead for 50 times the error |
| A lone clock steps forward | Follow it | It cannot be told from waking after a suspension. Running collectors wait a minute unless their own wall clocks stepped too |
| A delayed beat makes a clock look slow | Beats carry the steady clock too. Its lead over ours may fall only with a reply that took under 500 ms | After a pause, all the waiting beats would agree on a time in the past |

If a new cluster's first member has a wrong clock and stays alone for over a minute, or its collectors are of an earlier release, they take that time. The cluster then goes on by the fourth row.

## Two new stitchers that disagree

They went by the slower clock, since nothing said which was right. The kernel does, in the usual case: it lets `maxerror` grow to 16 s unless an NTP daemon keeps resetting it. `timedatectl` uses the same test, and ignores `STA_UNSYNC`, which a daemon may leave on. Each beat now has that bit.

It changes only the guess while no time is confirmed. Most members' clocks, collectors on other machines and the seal all still overrule it, because a daemon can follow a wrong server. If both clocks are set, or neither, and no collector has a third, the input is as undecidable as before.
