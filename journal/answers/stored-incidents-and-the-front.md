# Stored incidents, and the front

## Stored incidents

Every verdict was worked out anew for each question. So a postmortem's link changed its words at an upgrade, when graphs expired and when summaries were thinned. Its id held its end, so it also changed when the incident ended.

The id is now the start, a hash of the entry tier and one of the culprit. An id that a later search would date a little otherwise still finds its incident, by the nearest start. Since it has no end, `why` searches four minutes from the start, and eight times as long until the end shows.

| Where to keep them | For | Against |
|---|---|---|
| In the head of a later window | No new storage | Heads must not depend on when a search ran, or on the release |
| A new category of blocks | Two copies and repair come free | Eras are by window and partition, and thinning replaces them. An incident belongs to neither |
| Each stitcher by itself, on its disk | No agreement | One that was down while graphs expired stores other words |
| **etcd, with a copy in each stitcher's memory** | One compare-and-swap decides, and no answer waits for etcd | If etcd is lost while all stitchers restart, they are worked out again, by the rules and results of that day |

None of these but the last was built. What is stored is the two JSON lines that a user would have got, so the log is a layer around the ordinary answerer, and knows nothing of detection. There is no leader: each stitcher looks every 5 s, and the first to move the mark wins.

An incident is stored three minutes after its end, since a pause that recurs is only then known to be over. The search is then still window by window. So a cluster's list of a week has the brief incidents that long blocks would lose.

**Memory was not enough.** An outside check restarted one of three stitchers while etcd was down, and wiped etcd. That one worked the incidents out again from thinned summaries and published first, and the two that had the stored ones adopted its log, whose mark was later. For some seconds after any restart an incident also read differently. So each stitcher now has the log on its disk too, and of two logs the one that was begun first wins. One that has written a log back waits a round before it adds to it, since another may have a longer copy.

A stitcher that was down while an incident was stored still worked it out anew for its first 5 s. Now its first question reads etcd, if that answers.

**Not closed.** `why --range` over an old period is still worked out anew, and can change.

## The front

On whole applications a bare `why` took MariaDB for the front door after an import, and Celery's queries for users' traffic. Both come from a client that serves nothing, as a load generator's requests do, so the origin cannot tell them apart. What does is that other tiers call that database.

| Rule for "behind the front" | Fault |
|---|---|
| Any tier that is called | One traced probe would put the real gateway behind it |
| Calls are a tenth of its requests from outside, over the whole range | One large import outweighs hours of calls |
| **The same, by the votes of up to 20 blocks in which it was called** | An import that is ten times the site's calls throughout stays in front |

These were reasoned, and checked only on made-up traffic. The four applications were not run again.

Two first attempts failed existing tests. The set of front tiers was used to decide what is behind, so a gateway that had been dead for five minutes was in no block, counted as behind, and its outage vanished: the set of tiers behind is now kept instead. And hangs behind the front were merged into the front's, which hid that those tiers' own clients hung too.

`requests` and `services` keep all requests unless `--front` is given, since exporters and audits count by them.
