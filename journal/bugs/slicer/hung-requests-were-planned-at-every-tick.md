# A 20 s hang in one Node.js server stopped all hosts' results for minutes

**Found by** the outside search for crashes. 250 requests each made 30 quick calls and then hung on one more. Slicing that host's 87,000 events had not ended after 322 s of CPU. With no hang they took 1.3 s.

**Cause.** Every 50 ms, `Reassign` planned all of a process's open requests and calls afresh, whether or not anything had happened. One plan of 250 requests with 31 calls each takes about a second, nearly all of it in trades between pairs of rivals.

**Fix.** `link/agenda.h` decides who is planned at a tick.

- A request is planned when it is over, and before that each time that its steps have doubled. So all its plans together cost a few times its last.
- The others are bystanders. They may gain a call or trade with a planned request, and count as its rivals, so margins stay as they were.
- One that has hung on a call since before every planned request began is left out. If a process has had no step for a second and nothing is over, there is no plan at all.
- While the bystanders are light, all are planned, as before.
- A model that may not trade no longer computes margins for two open requests. Nothing read them.

**What was tried.** Skipping every tick without a step is not enough: with any other traffic there is none. Skipping even the light plans at such ticks changed one case of the corpus for the worse (Solr's commits), so those stay. A token bucket for the planner's work was considered, but requests that are over must be planned whatever it holds, so it would have needed the bystanders too.

**Cost.** Bystanders cast doubt on their rivals, which [an allowance](bystanders-cast-doubt.md) now mends. The corpus did not show that: all 165 cases of the corpus slice to the same bytes as in 0.6.0, and so does the control. The recording took 1.1 s through `stitch audit`, and its control 0.25 s. With [the fix for open paths](open-hops-were-walked-in-every-window.md) it takes 0.58 s, and its control 0.33 s in the same run.

**Tests.** `Agenda.*`.

**Recovery.** A cluster of 0.6.0 that this recording had held up for 40 s was restarted with the fix. Results were fresh 2 s later, the audit balanced with all 542,402 events, and all 361 of the host's requests were listed.
