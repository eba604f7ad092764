# One rule for a rise's ends, and the stories again

## The problem

Three real incidents were hidden, and 51 of 2,000 made-up stories broke a rule. That was 11 more than [the last count](stories-cause-by-cause.md): an outage shifted a caller's shares of calls, which passed for a newly traced server, and the verdict then said "from the start of the results".

## The hidden incidents

| Case | Cause | Change | Alone |
|---|---|---|---|
| A pooler paused for 8 s | A stall counted as many windows only if the *median* request of its last window had waited. Clients that catch up make that median quick, so 8 s were one window against a rough calm | Five requests that waited 5 s count in every window that they waited through, whatever else went on | Hidden in 5 of 12 recordings before, and in none after |
| Two causes: the sleep was told first, at p50 | Both were ranked by the whole rise at p99, which was the lock's | Beside a rival, each is ranked by its own part | Right in 2 of 2 recordings that had no stall |
| Two causes beside a stall of 1 s: neither was told | Every cause was joined to any greater wait, by its kind and time alone | A cause never joins a wait. Only the explanation knows whom a wait was for | Both causes are told in 2 of 2 |
| Stalls behind a spike | The spike was taken for the first stall, which left too little calm | The pulses are also tried without their first | 1 of 600 missed before, and none after |

## One rule for the ends

Five rules trimmed or lengthened a candidate: its first calm, its calm ends, its foot, its pulses and its likeliest end. A sixth merged neighbours. Each went one way, or held for only latency or only failures. Now a rise is grown from its clearest block, both ways, by the odds of its counts, and a short lull costs a bounded amount. Every test of the old rules passes unchanged.

| Wrong guess | How it showed |
|---|---|
| A calm with no slow request shows that none come | On real Gitea, three blocks of 4 s lacked a heavy endpoint, and a rise grew over ten minutes. It now takes twenty blocks |
| A lull costs failures as little as latency | Two usual failures 9 s before an outage dated it (631229). It now costs twice as much |
| Parting causes from waits is harmless | An interpreter's lock under a wait for a CPU became an alarm of its own. It must now pass the stricter test that waits have |
| The suspect that fails requests by itself in the range is the one | Of two that fail in the same instant it took all (101134). Only evidence from before the range now outweighs the order |
| A caller's own time comes of more calls only up to four times theirs | It did not mend 641161, and broke `Why.GivesMoreCallsTheQueue..`. Not kept |

## Dates of sparse incidents

After the second batch, 18 of 28 broken stories had a wrong start or end, and most of those harmed under one request a second. The first harmed request then comes up to 10 s after the fault, and no rule can know better.

| Option | Result |
|---|---|
| Move the date by one mean gap, up to 2 s | Built. Of six such starts it mended two. A greater step is wrong the other way |
| Take the end from a denser entry tier with the same culprit | Built, and deleted: it mended one story |
| Give two times, between which the fault would have harmed seven requests | Chosen. The checker holds the change to that interval, and fails one that would hold over 14, or where over four a second were harmed |

The last says less than before, where the evidence is lacking. It removed about 11 faults in 2,000, so the counts before and after it are not of the same claim.

## Other causes

| Cause | Seeds | Change |
|---|---|---|
| A newly traced server was inferred from shares | 601107, 601403 | It needs a new host, which answers, and restarts only series of time |
| With unseen statuses, the end of an outage was a rise | 600404, 601467, 610565 | A return to an earlier calm marks the time between as no baseline. This replaces a rule that only dropped the rise |
| A baseline lay in errors that callers got over, or in another entry tier's incident | 600192, 600087 | Those spoil it too |
| Own time rose by chance before any harm | 600005, 630129 | Latency dates it |
| A cut time limit and a slow callee shared a series | 601942, 601130 | Time-outs are parted where the delay begins or ends |
| A refusal's series followed another call's error, or the error tracker | 600217, 610669 | It follows the first refusal |
| Like calls, of which one is needed | 610074, 611445 | A new code that is passed on, or calls that are left at once, convict it |
| Retries met more of a callee's usual errors | 601297 | A callee whose errors for each call are as ever gets no blame |
| The requests that came out of one hang explained another | 610519 | A hang is then explained from the hung alone |
| A lesser cause had none of its tier's percentiles | 640940, 641229 | It is told at its endpoint |
| A small entry tier had to rise fourfold | 631266, 631567 | Twofold will do, with one culprit for 10 s and over five requests a second |

## A caller that fails with its last callee

The earlier patch seemed to contradict `Culprit.HasItsCallerForARivalIfThatGoesOnAndNeverSucceeds`. Both were right. In that test the caller stops making its next call, which shows that it heeds the error. Only where no call is left out, and no refusal is passed on, is there no evidence. The verdict then names both. The cost is a clause on most total outages.

## Counts

Each batch was measured on seeds that had never been run, and those were then read for the next.

| Build | Seeds | Broke a rule | Hid an incident | Blamed an unchanged tier |
|---|---|--:|--:|--:|
| Before | 600001 to 602000 | 51 of 2,000 | 5 | 2 |
| Before | 610001 to 611500 | 41 of 1,500 | 5 | 7 |
| First batch | 620001 to 621000 | 11 of 1,000 | 2 | 2 |
| Second | 630001 to 632000 | 28 of 2,000 | 2 | 2 |
| Third, with two times for sparse dates | 640001 to 642000 | 17 of 2,000, 8 of them by a flaw in the new check | 2 | 0 |
| Fourth | 660001 to 662000 | 21 of 2,000 | 0 | 3 |
| Last | 670001 to 672000 | 21 of 2,000 | 3 | 1 |

## What is left

**The bar is missed.** It was none hidden, no unchanged tier, and at most 10 others. The last three batches mended their own seeds, and fresh ones broke as often. Of the last 21, only the first three below were read.

| Seeds | What happens |
|---|---|
| 670360 | Two callees die in the same instant, and only the one that stays down longer is told |
| 670324 | One host's errors begin 4 s before a callee's greater outage, and are not told |
| 670664 | A chance rise of one endpoint, between two real ones, is told |
| 670734 | A slow callee is hidden |
| 670482, 670813, 671404, 671511, 671255, 671706 | A wrong start or end |
| 670794, 671172 | Slower calls are told as more calls |
| 670196, 670260, 670386, 670454, 670957, 671067, 671296, 671616, 671998 | A wrong figure, a poor baseline, a vague date or no culprit |

**One real date got worse.** In `verdicts/resolver_drops_queries`, two requests wait 1 s, and 2 s later most do. The old rules dated it from the two, and the new one is 2.5 s late. The likely cause is that a rise does not grow backwards after a short calm. Neither allowing that for 10 s, nor taking the rise's height from all its blocks, mended it. Its answer also gained a second rise, which is a part of the first.

**Size is missed.** The one rule is no shorter than the five, and the mends added lines. The remains of the second detector in `inquiry.cc` are still there. With everyone's additions, explain, detect and answers have about 30,400 lines, against a target of 24,459.
