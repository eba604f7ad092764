# Whole applications, graded again

## The problem

On MediaWiki, Gitea, SolrCloud and Superset, 0.5.0 gave 5 fixable first answers of 13, 5 vague ones and 3 that misled or were silent. Three of five calm stretches raised alarms. The fixes for Varnish, Traefik's TLS and the front had since been checked only on small cases.

So the four are now in `lab/apps`. Each run is recorded once, and asked with `at`, so a change is tried in seconds. All runs were on a VM with a load of 3 to 4.5 for each CPU, of which a quarter was stolen. Grades are model-labelled: patterns that were written from each incident's truth.

## What was wrong

The old fixes held: Varnish no longer had PHP's time, Traefik's TLS was read, and counts were exact in every run. Nearly all that was still wrong had other causes.

| Cause | Seen as | Fix | Gain, alone |
|---|---|---|---|
| **Collectors started 8 s apart.** Until the second ran, its tier's time was `external`. Then every culprit behind it rose from nothing, for good | Later incidents "began" with the recording, and had those 8 s as their baseline: `haproxy making 1 calls to solr a request, was 0`, `p90 rose -36.9 ms`, and silence | A culprit's series begins anew where a tier came into sight | Six answers of seven on MediaWiki and Solr had that start or baseline, or were silent. None has |
| A database that only a worker uses is called by no tier | It was in the front, and all 12 calm answers were about it | A tier whose requests are statements or commands is behind the front, if there is an application beside it | 12 to 0, and 5 alarms to 0 with the next |
| Any rise of a millisecond in a worker's queries was an incident | 21 alarms in Superset's 60 calm answers | Traffic that is no user's needs as much as a probe's: fourfold, or 50 ms for 5 s | 21 to 0 |
| Inside unread HTTP/2, any answer may be for any call, and the callee's hop is as much a guess | Half of a commit's time had "no known cause" | A thread with such a call goes by the wake that ended its wait, and on to the writer's trail | Unexplained in the commit storm: from over 52% to 17%. The first cause is `DirectUpdateHandler2.commit` |
| What is left over of those connections passes for calls of no request, with waits between messages as their latency | 6 alarms in 12, and 1 in 60 | Such a rise is only a note, if it is a wait in its own tier that rests on guesses | 7 to 0 |
| Of several calls that multiplied, the one that could claim most time won | A cache's misses were put down to the proxy behind it, or to the one call that fills the cache | The callees' time decides, and a tier that only passes calls on gives way to its caller | `varnish making 1 calls to nginx`, and `superset making 11 calls to warehouse` |
| A C linker puts Go's notes on the build after C's data, here 1 MB in. We looked at 64 KB | Gitea had "no symbols for its own functions" | Find them by their mark | `PBKDF2Hasher.HashWithSaltBytes`, from vague to fixable |
| A full listen queue drops a new connection's first bytes | "The network, because of retransmissions" led when Solr was overloaded | A connection that was never answered is told as that | From misleading to vague |
| `jcmd` has the heap collected before it counts, so under a quarter of the samples showed the tool | "As when the heap is nearly full" | 5% are enough for those functions | From misleading to fixable in one run of two |
| An answer with `at` skipped the step that joins present failures to a rise. So did any answer, if they had been paired with another rise | A dead memcached was only in a note, unlike in the live answer | Always do that step | Its refusals are in the sentence |

## Options for the collectors' starts

| Option | Fault |
|---|---|
| Drop a culprit's rise if it did no harm at its onset | A slow ramp, or a fault behind a greater one, does none either |
| Drop the blocks before a tier's first time, if `external` time fell by as much | A database's 5 ms are lost in the noise of an untraced peer's 300 ms |
| Go by when each stream began | In a fleet that scales, streams begin all the time |
| **Calls to an address that answered end, and as many to a tier begin** | It needs the sites, which a question about one host or tier does not read |

Only the last was built. It looks only around a culprit's rise, so a calm costs nothing. A rise that does come with a new sight is still found, by its latency.

## Options for workers' stores

The join knows that the caller is traced and serves nothing, but a request does not keep that. Storing it would tell a worker from a load generator by what else it calls, at the price of a new field in tasks, graphs and heads. The protocol is already in every endpoint's name, and no site's users send SQL. It fails where a worker makes twenty times the site's requests at a store that the site also calls now and then. `--front` mends that.

## Options for unread HTTP/2

We tried going by the wake for hops with a call on a multiplexed connection, for those with any unframed call, and for all. Six incidents on two recordings gave the same causes, within 2 points, so the narrowest stayed.

## Wrong guesses

- With one CPU for most hosts, as in the first study, Gitea was saturated in its calm, with a median of 205 ms. Its answers truly said "waiting for a CPU". Hosts now get two.
- We expected Solr's junk hops to be why it was silent about `jcmd`. That was the collectors' start.

## Every run

All were graded by one build. The first of each application gave most hosts one CPU.

| Run | Load for each CPU | Fixable | Vague | Misleading | Silent |
|---|--:|--:|--:|--:|--:|
| MediaWiki 1 | 4.2 | 4 | | | |
| Gitea 1, 2 | 4.5, 3.9 | 0, 0 | 1, 2 | 2, 1 | |
| Gitea 3, 4, 5, whose collectors found its module | 2.8, 3.4, 3.5 | 1, 1, 1 | 1, 0, 2 | 1, 1, 0 | 0, 1, 0 |
| Solr 1, 2 | 4.1, 3.2 | 2, 2 | 1, 1 | | |
| Superset 1, 2 | 4.5, 2.8 | 1, 1 | 1, 2 | 1, 0 | |

Ten calm minutes had 33 and 22 alarms in 60 answers on MediaWiki, 11 on Gitea, 0 on Solr and 3 on Superset. Superset had had none before incidents were told by their own culprits.

That build lacked the last changes to incidents and to kinds of waits. With them, two answers of the last runs got worse, and we did not find out which change did it. The backup's lock is a rise and no longer a hang, and has lost `MDL_wait::timed_wait`. In the queue's backlog, the polls' rise of 27 ms at the front now leads, and the two queries that hang are in a note. The ten-minute calms were not graded again.

## Not closed

| What | Lacks |
|---|---|
| The slow hook is "waiting for another process, namely git". It is silent where edits took 1.3 s anyway, since nine requests that double are too few among 60 endpoints | The wait followed into child processes. The sleep would be a culprit of its own, and rise from nothing |
| The lost index is `ExecScan`, with no statement. Once the rare, slow edits had the p99, and git led with 32% | Statements that share a gain, and the parallel workers' wait for a CPU joined to their scan |
| In the corpus's short commit storm, 28% still has no known cause, where 51% had. The answer is vague there | Not looked into |
| Deep paging names three of Lucene's and Java's functions | Solr's own caller of them, and the client |
| The queue's backlog is two queries that hang "to be resumed" | The queue, its wait, and that `pg_sleep` is a sleep |
| The expired cache is a wait for a CPU, which "comes with" calls to the warehouse | To say first that a cache stopped answering |
| A question about one host or tier reads no sites, so there a late collector may still spoil the baseline. This is from the code | Those sites |
