# A hop with no known caller gets an origin

## The problem

A hop that no call covered became a request. To keep a dead collector's callees out of the lists, the join hid roots from that host's address to the ports that it had called, for 30 s or an hour.
Either choice could be false, and 13 of the README's 87 known issues came from it. Some callees were listed as users' requests, and called `complete`. Some real requests were booked as `unclaimed`, and shown nowhere.

## Options

| Option | Result |
|---|---|
| More rules for hiding | Not built. The last one was undone (`journal/bugs/join/lost-caller-serves-nothing.md`): a wrong guess either deletes a request or invents one |
| The slicer or the roster tells the join that a host has ended | What 0.3.0 did. Where both copies of a stream are lost, so is that word |
| Link every call to its request | Needed too, but a heartbeat or a timer's call has no request |
| **Report each connection that is used as a client, and each time of watching** | Chosen |

The first report passes by all framing and linking, so it holds where those fail. It is by connection and not by call, since a wrongly framed call has wrong bounds.
The second turns the question round: a stream must say that it was there. Death, lateness, a gap and lost copies are then one case, and need no timer.

Three things did not follow from those two reports:

- **What a missing host looks like.** A caller does not know its translated address. So it names one answered connection for each address and port in each window, and the join notes how the callee saw that. This also finds loopback callees under another host name, for which a replay used to carry a list of neighbours. If no such connection ever has a hop, though its server is traced, a firewall is rewriting the keys.
- **When a new collector relieves an old one.** Its host's name is not enough, as the undone fix showed. It must trace the same tier or process, and counts only for the times in which it watched.
- **Who serves.** A new collector has not yet seen a server read a request, while that server goes on calling for older ones. So the old stream's word about that process stands.

## What it gave

One live run of each script with 0.3.0, and one with origins, before any change to the slicer's rules for exchanges and calls.

| Callees that count as requests from outside | 0.3.0 | With origins |
|---|--:|--:|
| `graphs/left_with_no_length` | 30 of 30 | 0 of 30 |
| `graphs/calls_after_leaving` | 25 of 40 | 0 of 40 |
| `graphs/rare_blocking_call` | 31 of 35 | 0 of 38 |
| `graphs/export_loses_calls` | 152 of 160 | 0 of 160 |
| `graphs/tcp_proxy_adds_a_header` | 52 | 0 |
| `graphs/nginx_holds_two_calls` | 32 | 0 |
| `collectors/calls_across_a_restart` | 148 | 0 |

Origins do not put those callees under their callers: the TCP proxy still had 60 wrong graphs of 60.

With two of six stitchers lost for good under 90 simulated hosts, the fullest final window had 2.15 times the requests of any before. Now it has 1.02 times.
On a recording of 13 real services, 2,646 requests were from outside, and the client had made 2,646. Another 190 were `internal`, among them a broker's exchanges of up to 15 s.
With each of those hosts late in turn (`stitch-lab join --late`), all 13 final results were those of a join with none late.

## What it costs

`stitch-lab join --repeats 7` on `stitch-lab fleet --hosts=30 --seconds=5 --seed=3 --rate=300000`, three times in turn on an overloaded machine:

| For each of 217,725 hops | 0.3.0 | With origins |
|---|--:|--:|
| Bytes of records | 120 | 121 |
| Bytes moved | 169 | 174 |
| Bytes stored | 37 | 37 |
| CPU, ns | 1,538 to 1,741 | 1,821 to 2,006 |

The second build also counts hosts and edges in heads, so the CPU is not this change's alone. In its profile, all hashing has 2.2% of the samples, reading hops' outlines 1.4%, and no function of the roll over 0.2%. Both give the same digest.

An untraced client that shares a missing host's address is `unknown` with it, since only that host's events could tell them apart. A traced load generator that also serves something, such as its metrics, makes `internal` requests.
While a host is late, the topology still holds back roots that it cannot rule out. Showing them as `unknown` was set aside: a draft becomes final as it stands if the host is given up, and a final result must not depend on what a stitcher has learned.

## What went wrong

A repair after a late host stops once its residue equals that of the join which lacked the host. Sightings are kept for a day, and the two joins had different misses, so they never agreed.
In `LateHosts.ABacklogDrainsThoughEveryHostIsAlwaysALittleLate` the repair went on to window 192 where it had stopped at 123, and final results were 23 s old against a limit of 7.
A miss is now dropped once the same guise has been met, which changes no origin, and the test passes. A guise that a host uses only while it is late still sends the repair all the way.

## Ids and names

An id was a hash of the root's link and its events' checksum, so a paused collector's last request got another id when final. It is now of the link and the start. The window is still a part of it, so `show` also looks in the next two.

A name with an uncommon word has a keyed id on collectors without `--name-routes`. Looking it up in heads had failed (`journal/bugs/answers/named-endpoint-listed-in-part.md`). A stitcher has the key, but hashing any name that a reader asks for would let readers test guesses.
So it does that only for a name that some collector has sent. `readers/mixed_uncommon_names` went from 129 of 241 requests listed to 231 of 231. Sums still count the name and the id apart.
