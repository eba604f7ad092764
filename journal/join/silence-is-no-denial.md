# Silence is no denial

**Problem.** `outside` and `external` each say that a peer is not traced. Both rested on not having heard otherwise, and on timers: a stranger was doubted for 30 s, an entrance trusted for two hours, a dead host's servers kept for an hour, and a stalled call for 11 minutes. An outside check also found that a host which only serves turned `external` 100 s after it was cut off, in stored results: 644 of 644 requests were `complete` without it. Its watch is left open, so it never seemed absent.

## Previews

A host that is cut off cannot tell its new addresses, so no list of traced addresses is enough.

| Option | Verdict |
|---|---|
| Doubt only the addresses that hosts publish | A new pod is missed, and so is a first call through address translation |
| Doubt every root while any host is late | `why` would be blind just when it is needed |
| Trust hosts that have taken outside requests before | What we had. Health checks make every node of Kubernetes such an entrance |
| **Trust the peers that a join with all hosts has found untraced** | Chosen |

The album keeps each stream's outside clients and untraced servers. A stream with 256 clients is taken to serve the public. That deleted strangers, entrances and their timers. Collectors that are on their way to the roster now count as unread hosts too.

A new cluster with a silent host has cleared nobody. There the addresses that collectors publish decide.

**Wrong guesses.**

- That published addresses are always fresh enough for that. In 19 of 300 seeds a host was late from the start and then moved. Now a machine whose containers have addresses publishes none, and such a new cluster says `unknown`.
- That a server is untraced if a probe's connection has no hop in its window. With clocks 450 ms apart the hop is mostly in the next, and 1 of 120 seeds cleared a traced server. Now a request must have been settled with that call unserved.
- That only a new cluster has met no clients. A host that came while all others were silent counted no request, and `clusters/two_down_and_a_new_host` failed. Such a host now goes by addresses too.

`Origins.NoFinalResultContradictsAProvisionalOutsideOrExternal` passed 1,000 fresh seeds before the last of these, and 200 after it.

The seed of `clusters/first_window_shows_too_many` had stopped failing before this change, and the next 600 passed too. We take its cause to be a collector that was not yet on the roster, but nothing shows that.

**Cost.** While a host is late, a client or an untraced server that is new is `unknown` until the exact lane has met it.

## Stored results

- A silent stream's servers do not lapse, until the roll forgets it after a day or an heir reports.
- Callers tell the servers that left calls unanswered. Such a server stays traced for those calls, and so does any address of a running stream. An unanswered connect to it is `unknown`, with its reason. `network` would have lost the server's name in the verdict.
- A call whose callee was seen unread is kept for a day, within a number for each shard.
- A host keeps 65,536 guises, not 4,096.

## Left

- A late host's new address that calls a public entrance, or that an untraced client had before.
- Two collectors on one machine: a client over loopback that was cleared may be the late one's.
- A host that has only served is passed over, and then makes its first calls. Its callees are stored as from outside, in windows that name it as missing. The roll cannot tell an idle host from an absent one: the driver would have to pass the gaps on.
- A traced load generator that serves its metrics makes `internal` requests. No event tells it from a server with a busy background job.
