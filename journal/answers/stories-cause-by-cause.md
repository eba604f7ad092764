# The stories, cause by cause

## The problem

With [detection by culprit](culprit-by-culprit.md), 83 of 2,000 fresh stories still broke a rule, and 18 hid an incident. The checker had also been eased: "last seen at" was held only to some harmed request near that time.

With every end held to the end of a fault again, seeds 500001 to 501700 had 79 broken stories. About 60 were read. They had about thirty causes, and none had more than a fifth of them.

## The plan, and what became of it

| Plan | What was done |
|---|---|
| Give `Explain` the culprit, so that it only words what was detected | `Explain` is unchanged. If the culprit has under a quarter of the rise, the incident is explained again at p95, p90, p75 and p50, and told where it has most. Own series cannot choose that percentile: a sleep of 158 ms had half the gain at p99, but the requests there had timed out before they got to it |
| Put open waits into the heads | Not needed. The hidden hangs that were read had all ended within 150 ms after the last window. A hop that ends in that time was neither open nor finished |
| Remove the rules of `History` | Not done. Each has a test of its own, and none caused a broken story that was read |

## Causes

| Cause | Seeds | Change |
|---|---|---|
| Failures of one endpoint were described for the whole tier | 500009, 500038, 1053 | They are described for the incident's own traffic, which is the tier if they show there |
| A culprit with under a fifth of the failures was left out | 500183 | It is named if it fails 5% of the requests |
| Usual errors got a share, or made an incident once their endpoint was busier | 500460, 500817, 920118 | One test of chance for counts, `Contrast`, endpoint by endpoint. It also replaces the judge's two tests |
| A cut time limit shared a series with the callee's errors | 501086 | Time-outs have their own |
| A retry beside a like call was not seen, nor one after a 404 further down | 500489, 500784, 500914 | A try is repeated if any like call begins after it has ended |
| Retries passed for a wait that follows another cause | 501496 | They are a culprit of their own kind |
| "It comes with 19 calls a request" was of the slowest only | 500112, 500191 | It gives the mean |
| A hang ended just after the last window | 500122, 500374, 1237 | Such hops count as open, in the wait that kept them |
| The end of a hang was dated from its percentile | 500338, 501121 | From its slowest request |
| A baseline beside another incident had that one's lull | 500465, 500721 | It begins after the last lull |
| A sign that did no harm was kept out of baselines, which left an outage as the only calm | 510037 | Troubles are measured twice, and only those that did harm count the second time |
| A recovery from quick 404s was a rise | 500400 | No rise, if the culprit turned most calls down in the baseline |
| A sparse incident "ended" in one of its gaps | 500330, 500662 | Seven requests must have been spared, or 15 s have passed |
| The last harmed request came seconds before the end | 501363, 501583 | The end is one mean gap later, and is given as "about" |

The changes were built in three batches, since a build and a thousand stories each took about ten minutes. So the gain of each alone is known only from the seeds beside it.

| Build | Seeds, fresh at the time | Broke a rule | Hid an incident |
|---|---|--:|--:|
| Before | 500001 to 501700 | 79 of 1,700 | 17 |
| First batch | 510001 to 510500 | 13 of 500 | 2 |
| Second batch | 520001 to 520800 | 10 of 800 | 0 |
| **Final, not read** | 600001 to 602000 | **40 of 2,000** | **4** |

## Wrong guesses

- **Two times are no recurrence.** Two outages of one culprit are told so on purpose. They must now be of like length.
- **Traffic that ran when the results began is no job.** A gap of 13 hours then became an incident. It is taken to have run for three more minutes.
- **A host's rise that moves no percentile is none.** Where graphs have expired, it has no requests to move.
- **Of two suspects, the one in nine tenths of the failures.** That cleared an optional callee, but also a needed one whose fault began a little later. It is six tenths.
- **Dropping the date of a sparse end, or checking an interval.** Either would have passed the checker by claiming less. Neither was built.

## Noise

| Test | Before | After | Change |
|---|--:|--:|---|
| False alarms in 400 histories of 25 s | 18 | At most 2 | With under 30 s of calm, a few short bursts must be fourfold, or lose 50 ms |
| Stalls missed in 600, behind a spike | 25 | 9 | The calm's one tallest block is no precedent for three pauses of over 50 ms |
| | 9 | 1 | Tall pulses are a candidate however low the blocks between them. Three stalls two seconds apart had never been tested |

## What is left

**The aim is missed.** It was no hidden incident, no unchanged tier and at most 10 other faults. Whether the third batch did harm, or the 800 seeds were lucky, was not traced.

| Fault | Seeds |
|---|---|
| An incident is hidden | 600177, 600192, 600217, 601916 |
| An unchanged tier is blamed | 600404, 601297 |
| A wrong share of failures, 7 in all | 600397, 600498, 601097 |
| A wrong start or end, 13 in all | 600005, 600107, 600211 |
| Calls a request, 4 in all | 600169, 600455 |

These causes were seen in earlier seeds, and are not mended:

- Tries that a cut time limit ends keep their time at the callee (510426, 510150).
- Two faults that fail one request in the same instant get the wrong shares (500820, 501381).
- Own time can rise by chance before any harm, and then dates the incident (510088).
- An incident of five to twelve requests can end seconds after its last (501164, 501656). That is chance.

**Size is missed.** The changes added about 400 lines, and deleted no family of rules.

**A caller that fails together with its last callee** is still not named. A note that names it was built, and was in the final run. It contradicts `Culprit.HasItsCallerForARivalIfThatGoesOnAndNeverSucceeds`, which demands no second suspect there, and was taken out. [A later change](one-rule-for-a-rises-ends.md#a-caller-that-fails-with-its-last-callee) names it.
