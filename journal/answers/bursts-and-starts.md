# Bursts, pauses and starts

## Starts that were too early

Four of 40 recorded incidents on real servers were dated 10 to 20 s early. In each, the machine got busy first. That was a true but slight rise, and the incident ran into it.

| Rule | Early by over 2 s | Cut though they had one cause |
|---|--:|--:|
| The median dates a rise (before) | 4 | 0 |
| Cut where the mean time that is lost triples in one step | 0 | 5, by 3.5 to 17.5 s |
| Cut where the leading cause first shows, if the first 5 s are under a quarter as slow (chosen) | 0 | 0 |

We expected the shape to be enough, since a linear ramp has no such step. But real queues fill in steps. So the shape now cuts only a foot that is no rise by itself, and the cause decides the rest.
A rise whose cause leads nowhere is not cut: nginx's delays had another name while they were short. The search bisects by prefixes, since a block between two pulses shows only noise.

## Bursts against pauses

Two open bugs pulled opposite ways. Usual bursts passed for a rise, and new stalls passed for noise. Both came from taking blocks as trials where there are only a few bursts. Precedent now decides the two plain cases:

- Three or more pauses, each seven times the calm and twice anything before, are new if the calm lasted three of their periods. This replaces two allowances on the number of looks.
- Up to six bursts, each under 5 s and under seven times the calm, are usual if the calm had two, and one of them was over a third as tall.

| Simulated | Before | After |
|---|--:|--:|
| Stalls every 1 to 2 s after 10 s of noisy calm, missed | 142 of 500 | 19 of 2,000 |
| Calm minutes with bursts of up to 2 s, called a rise | 16 of 500 | 1 of 2,000 |

In the misses that we read, the calm had a spike of about a third of the stalls' height or more. These seeds were also used to make the rules.
Asking that an earlier burst be as tall *and* as long left 12 of 500: heights and lengths vary apart. Taking them apart left 41 of 2,000, and a limit on slow blocks 9, all clusters of bursts.

The cost: in bursty traffic, a mild incident is told only after 5 s. With under 30 s of history there is no precedent, and a tenth of such bursty histories still show a rise, as about as many did before.

## Pauses after an incident

[The stories](incidents-in-a-row.md) failed in 13 of 200. The first rule above, with the new cut, left 2. New seeds then showed two more faults.

- A rise's size was taken against its baseline, which could hold an incident that had not been found yet. So a long incident was marked as a usual burst. It is now taken against the calm level.
- The pulses of one rise were found apart. A rise now takes the tall pulses beside it. Without the condition that its calm has none, it swallowed all of a service's usual slow requests.

On 200 further seeds, 1 fails: three pauses that begin 6 s after an incident (`Incidents.EvenTwoPausesJustAfterAnother`).

## An incident that vanished

On the payments estate, two incidents 8 s apart were once listed as one. Those stories had one endpoint, and could not show it. With two endpoints, **76 of 200** lacked an incident.
A quick endpoint had only the first, and led. Its tier's rise held both, and was dropped as the same event. Now what a rise has before or after the event is examined by itself, and kept if it has its own cause. That leaves 2 of 200, both of 6 s and beside busy moments.

Stories that mix errors, refusals and rises failed in 15 of 200. Two outages under 10 s apart were one, whatever their culprits, and an event between two pauses was taken for a part of them. With both mended, none of 200 fails.

## First long polls

Left as it was. A poll and a forgotten request have the same events until one ends. Answering `too_little_data` would silence the alert for every true hang at a rarely used endpoint.
