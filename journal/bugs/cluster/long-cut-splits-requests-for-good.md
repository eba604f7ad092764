# A cut of over 90 s left final results wrong for good

Known since 0.6.0, and met again by the outside checks of the core and of histories. A host that was cut off for longer than `--wait-for-hosts` delivered everything, and the final counts, verdicts and incidents still lacked it. Four of their finds were this one:

| Find | Now |
|---|---|
| `show` gave only the callee if the caller was in a supplement | 20 of 20 requests whole, from 0 |
| `--late` left requests split if the caller fell silent after its callee | 350 of 350 whole |
| `--late` counted a traced client's calls as users' requests | 101 from outside, as with no cut |
| Calls to an absent host went to an "untraced" address, also in the counters | All 797 calls count for the tier |

Jobs in such a time were not linked to their producers either.

**Cause.** A stored window never changed, so what came later could only be kept beside it.

**Fix.** [A rejoin](../../join/what-is-final-is-whole.md), before the windows become final. Counters add what it added. The incident log waits for final windows, for half as long as graphs are kept. `services` names a missing callee in any window that is not final.

**Left.** Exports. A retired host's last moments. And what a retired or unknown host sends for final windows, for which `--late` still has its own rules, and so the first three faults above.

**Cost.** A stored window may now change until it is final. The journal entry has the figures.

**Test.** `Rejoins.*` in a simulated cluster, `Rejoiner.*` without one, `Counters.GetOnceWhatAReturnedHostAdds`, `StoredIncidents.WaitForAHostThatMayReturnForHalfAsLongAsGraphsAreKept` and `tests/test_late_hosts.py`.
