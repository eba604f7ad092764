# Checking an upgrade whose rules have changed

**Problem.** The round `upgrade` failed from 0.3.0, and about 3,000 events were `late` at the first audit after the upgrade.

## The late events

We suspected the seam. But `deep-audit --list` showed them to be events 0 to 3,383 of the real collector, which starts while the cluster is sealing the fleet's windows.
Promise 3 does not wait for a host that has reached no stitcher. The round now asks the old release for an audit before it stops: it had 2,864 to 4,108 in six runs, and no later audit had more or fewer.
A run with this release on both sides had 2,035. `upgrade_makes_nothing_late` now checks that.

## What a request is compared with

Ids and some kinds of waits have changed, so no request that 0.3.0 sealed equals the new `--input`.

| Option | Why not, or why |
|---|---|
| Skip what was sealed before | Nothing would check the last seconds of the old release |
| Take either release's answer anywhere | A new stitcher that went on by old habits would pass |
| One window parts the two (chosen) | It must lie between the last seal that the old release showed and its end |

Before it, every field of the old `--input` must be there. After it, a request must equal the new one's. Until 5 s after the old stitchers' end it may differ in `carried`, in `proven` or `inferred`, and in `lock` or `wait`.
In one run 3 of 5,142 requests needed that, all in one window, and in another 0 of 1,592.

`final_never_changes` took two verdicts about one tier and period for the same question, though one was of `outside` requests (187) and the other of `internal` ones (752). Its key now has the origin.

## What else the runs found

A frozen collector makes one batch of 8 s, and `deep-audit` counted its margins in time alone.

| The pause | It said | Now |
|---|---|---|
| Covers the range's start | 137 events have no owner, so it failed | It reads hops and graphs from that batch's start |
| Takes up the 6 s after the range | 205 settled events are `open` | Those 6 s begin anew. Reading 90 s more of every host worked too, but would use up the limit of 2 GiB, so only that host is read again |

Not mended: with seed 2, in one of two runs, a provisional window had 19 requests for a moment after two stitchers were killed, and 18 before and after.
It also holds the frozen collector's last request, which is `internal`. That this one was counted as from outside is a guess.

## A deep audit across the seam

`deep_audit_agrees` failed in 1 of 7 upgrades from 0.3.0 (seed 5 of 1 to 7): the deep audit of the 30 s around the seam said that an earlier release had sliced them. Was the product wrong, or the check?
We started that cluster again and asked host by host. The six simulated hosts passed. The real collector's range was refused, and yet each 2 s of it passed, so every event had one owner.
The likely reason, which we did not trace, is that a long range is sliced in one go by the new rules from a checkpoint well before the seam, while the stitcher went on from the last one. The manuals of 0.3.0 and 0.4.0 both allow that refusal, so the check was wrong.

| Option | Why not, or why |
|---|---|
| Excuse the refusal | 30 s would go unchecked, with up to 28 s of the new release in them |
| Begin the ranges after the seam | The old windows would go unchecked in the six runs of seven in which they pass |
| Ask for a refused range again in pieces of 2 s (chosen) | Only a piece that begins within 5 s of the old stitchers' end, or earlier, may be refused, and only with that message. The simulated host that is followed event by event may never be |

## Callees in the first preview

[Since mended](../join/the-album.md): with seed 1, all stitchers were killed 1.3 s after the upgrade. Once they were back, and while the gateways were still late, the first window after the seal listed six hops of `order-2` as provisional requests. Its final requests were right.
Our guess: 0.3.0's residue has no roll, so a stream that has not yet spoken under the new release is no absentee, and `Driver::IsStranger` knows only new tenures and cold starts. Then a tenure should be a stranger until it is `kAcquainted` windows past the seam.
Three tries to bring it about failed: a lone stitcher on each stored archive with only the callees sending (kept as a test); three stitchers with a silent gateway, restarted in pairs; and the same with their unsealed results deleted.

## Fresh archives

The stored archives were written by builds from shortly before each release. So we built f5fd572, 1a6a978 and 981d946c, and had each write new ones, with 11 real hosts for the traffic.
Their recordings, spools, final windows and requests were whole and unchanged. The unsealed windows came to the same events, and the same number of entering requests, as under the old release.
`stacks` was the same for 0.1.0 and 0.2.0. For 0.3.0 its total was, but 5.8 ms of 125 s had moved to `java;[cpu]`, most of it from `postgres;java`.
The stored sums are the same. All 13 rows that moved were waits followed from PostgreSQL back to its client, and `CalledRoute` now draws those where requests call that tier, so that no database seems to call its client. That is meant, and the changelog says so.
