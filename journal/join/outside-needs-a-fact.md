# `outside` needs a fact

**Problem.** A hop with no caller in sight was `outside` unless its client looked like a stream that had stopped reporting. Three kinds of caller escaped that.

| Caller | Why it escaped | Seen as |
|---|---|---|
| A host that died before its first window, or had only served | The roll learns of a stream from its own records, and one that only serves says nothing while it is idle | 104 of 2,359 stored requests in `clusters/dead_callers_invent_requests`; seed 20980 of `simulate --late` |
| A late host at a new address | No list has it | A new pod that calls a public entrance |
| A call whose callee came too late | The call was forgotten after a window, or after 60 s if it was given up | A clock that is 2 s ahead; a backlog behind a firewall |

## The rule

A root is `outside` only if no call lacks its callee on that connection, and every host that is missing can be ruled out as its client. The roster says who is missing, so both lanes now get its gaps. A host in a gap is ruled out unless:

- the client has one of its addresses, by its records or by what its collector told at the start; or
- the client is on its machine or in a network where any host has containers, and had not called before the gap. A host that told nothing may be in any traced network.

| Option | Verdict |
|---|---|
| Every stream attends every window | An idle cluster would store windows for ever, and a host that is never heard attends nothing |
| Doubt every root while a host is missing | A dead host would blind the cluster for a day |
| Doubt all of a traced network | A cloud's load balancers and an office's laptops are there too |
| Doubt only strangers there, on any host | A first trial on three machines of one LAN goes blind if one is switched off before the load starts |
| **Doubt only strangers, only where the host has containers, and only while it is awaited** | Chosen, and [widened later](#where-a-silent-host-may-turn-up) |
| Take the known clients from the album | Stored results would depend on when a coordinator had read etcd. So the residue keeps them |
| A network is a /24 | Calico gives a node new blocks anywhere in its pool, and a cloud's subnets are larger. It is a /16, or a /48 |

When a host is given up, strangers are `outside` again. That moment is a revision of the roster, like the gap's ends, so any join of those windows gives the same.

An address that two kernels have told, such as Docker's 172.17.0.1, is a sign of neither.

## Calls that lack their callee

Keeping every such call for a minute would keep every call to an untraced server. So only the connection and a span of its bytes are kept, and in each of the 1,024 shards only the latest 16 that were answered and 16 that were given up. That bounds it at about 450 KB of residue, and gives the same for any number of linkers. A hop on one is `unclaimed`. Behind a firewall the key proves nothing, so it is `unknown`.

A shard that crowds a call out keeps a mark until that call would have lapsed. Meanwhile a root there is `unknown` if a running host's servers call from its client's address to its port.

| Option once a call is crowded out | Verdict |
|---|---|
| Doubt every root of the shard | A few hundred short connections a second to an untraced server would blind the cluster |
| Take a full shard for the sign, with no mark | A backlog that drains empties the shard just when its oldest callees turn up |
| Call it `unknown` when it is matched | Callees behind a firewall that changes every key are `internal`, which is known only later |
| **Doubt only what looks like a server's call, and would be `outside`** | Chosen. An untraced client that shares both that address and that port is doubted too |

**Wrong guess.** That a bit on each cover would do for "it has had its callee". A callee of an earlier window may be settled before its call's window is read again after a restart, so the residue lists those connections.

## Clocks

- The join looks across a step of any size. Within one it now sweeps once, not every 10 s.
- A collector adds the time that its machine was suspended at once. It used to take three rounds, or 9 s.
- A collector whose answers take over 500 ms says that it is adrift, so its callees are `unknown`.

## Where a silent host may turn up

The first rule left three cases, and each still said `outside`. They now come under one: a client is ruled out only by an address, or because it called while the silent host was watching and was not owned up to.

| Case | The fact that was added | What it costs |
|---|---|---|
| A host's first container | Any network in which some traced host has containers counts. We had wanted to know whether the host can run containers, but it can install a runtime while it is silent | While any host is silent, new clients in such a network are `unknown` |
| A container that called before its collector began, and so passed for a regular | The collector tells the addresses of the containers that it traces | 4 bytes of the roster for each |
| A second collector on the callee's machine | A machine is a network, and a gap lists the other hosts on its kernel. If the stream never watched a window, no client there is a regular | Loopback clients there are `unknown` until it is retired |

Telling every container's address would have been wrong for a collector with `--pid` or `--cgroup`: the load balancer of `clusters/new_pod_of_a_dead_host` is on the same machine. With real collectors, `clusters/dead_hosts_old_pod` went from three clients `outside` to the balancer alone.

## Crowded out, behind NAT

The portrait has a server's own address, and the callee sees another.

| Option | Verdict |
|---|---|
| Doubt every guise in which a call was ever met | 270 short connections a second to an untraced server keep all shards marked. Users who share a translated address and port with a server would never count. Used only where a call that was given up is forgotten, since its server may have stood still with no other sign |
| A Bloom filter for the forgotten keys | It only raises the bound |
| Ask whether the hop began long ago | A request that lay unread can begin at its read |
| Ask whether its client had hung up | It would narrow the first option, but needs a bit in every skeleton. Not built |
| **Specimens have places of their own, and a late callee that is recognised is a sighting** | Chosen. Callers now also name one unanswered connection for each guise and window. The residue's bound doubles |

## The timers that stay

The rule was meant to replace all timers. Two bound memory, and no fact can take their place.

| Timer | Without it |
|---|---|
| A missing stream's addresses are doubted for a day | Nothing ever says that a dead machine's address is another's, so its next owner would be `unknown` for good |
| After 11 minutes, a shard keeps only 256 calls whose callees were seen open | With the count alone, a hang behind one HTTP/2 connection loses its calls at once, and their callees turn from `unclaimed` to `internal`. With no count there is no bound |

## Left

- A missing host that calls from a new address, in a network where no traced host has containers. If it told nothing, only in one that no traced host uses.
- A client that called before its collector began and not while that watched, if it is next door or its machine has over 256 addresses.
- A paused machine that reboots before a stitcher has answered it.
- A crowded-out callee in a translated guise that no recognised callee has had.

## A machine that was paused

It files its hops too early until it learns of the pause, and its backlog would pass for requests. So every answer to an append tells the time. A host that finds itself behind says that it is adrift from its next batch on, and the batch that sets its clock right keeps that word for the windows that it ends. A window is emitted 150 ms after its end, so an answer within about 50 ms of the first batch covers them all.

| Option for a later first answer | Verdict |
|---|---|
| Be adrift whenever no answer has come for 250 ms | A short cut would then change origins, which the third promise forbids |
| Stamp the batches again | They are immutable, and a stitcher may have stored one whose answer was lost |
| Read `ptp_kvm` or the RTC | Not tried. The first needs a module and a device, the second has whole seconds, and some hypervisors have neither |
| **Stamp only those that were never sent, and send none that is over 650 ms newer than an answered call** | Chosen later |

We had overlooked that a call which fails is followed by an empty one, so a backlog is never sent before an answer. The 650 ms are for an answer that was written before the pause and arrives long after it. The join takes a window's word for the one before it, so that much is covered. A cut alone changes no byte.

A collector that is restarted on the same boot stamps its spool likewise. It cannot know which batches were under way, so one that only a single disk has taken may be resent with another epoch.

## Hosts that tell no address

A collector now always tells some, so these are replays, the lab's fleet, earlier releases, and machines with over 256.

| Fresh seeds | At first | Then |
|---|---|---|
| `HostsThatDieBeforeTheirFirstWindowOrCall...` | 75 of 1,000 failed: in thin traffic, no live host had yet used the dead one's network | 0 of 400, once the private networks that hosts call count as traced too |
| `NoFinalResultContradicts...` | 10 of 1,000 | 9, once a new cluster's preview waits until every live host has shown a network. 0 with the earlier rule, below |

Those nine cannot pass together with `AHostThatNeverSendsAndTellsNoAddress...`. In both, a host that tells nothing is silent from the start, and requests come from a network that no traced host has used. One test demands that they count, and the other that they do not.

**Wrong turn.** The test's gateways were made to tell their network, which hid the nine. A wrong answer outranks a vague one, so the earlier rule is back: a new cluster's preview goes by addresses only if every late host has told some. The test has its old input, the other input is a second test, and `AHostThatNeverSendsAndTellsNoAddress...` is an expected failure again.
