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
- the client is in a network where the host has containers, and had not called before the gap. A host that told nothing may be in any traced network.

| Option | Verdict |
|---|---|
| Every stream attends every window | An idle cluster would store windows for ever, and a host that is never heard attends nothing |
| Doubt every root while a host is missing | A dead host would blind the cluster for a day |
| Doubt all of a traced network | A cloud's load balancers and an office's laptops are there too |
| Doubt only strangers there, on any host | A first trial on three machines of one LAN goes blind if one is switched off before the load starts |
| **Doubt only strangers, only where the host has containers, and only while it is awaited** | Chosen |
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

## Left

- A missing host that calls from a network in which it was never seen. If it told nothing, that is any network in which no traced host is.
- A container that was calling before its host's collector began stays `outside` if that collector dies in its first window.
- A second collector on the callee's own machine that dies in its first window: over loopback an address tells nothing.
- A virtual machine that is paused has no clock that counts the pause. What it serves before any stitcher has answered it can count as requests: see below.
- A late callee whose call was crowded out, if its caller's address or the port was translated on the way.
- A silent host's first container, in a network of other hosts' containers. Doubting strangers there for any silent host was considered and not built. Users come from such networks too: a cloud's load balancers where pods have the subnet's addresses, and the bridge's address behind Docker's proxy. A silent database machine would then hide their requests. The fact that is lacking is whether a host can run containers.

## A machine that was paused

It files its hops too early until it learns of the pause, and its backlog would pass for requests. So every answer to an append tells the time. A host that finds itself behind says that it is adrift from its next batch on, and the batch that sets its clock right keeps that word for the windows that it ends. A window is emitted 150 ms after its end, so an answer within about 50 ms of the first batch covers them all.

| Option for a later first answer | Verdict |
|---|---|
| Be adrift whenever no answer has come for 250 ms | A short cut would then change origins, which the third promise forbids |
| Stamp the batches again | They are immutable, and a stitcher may have stored one whose answer was lost |

## Hosts that tell no address

A collector now always tells some, so these are replays, the lab's fleet, earlier releases, and machines with over 256.

| Fresh seeds | At first | Then |
|---|---|---|
| `HostsThatDieBeforeTheirFirstWindowOrCall...` | 75 of 1,000 failed: in thin traffic, no live host had yet used the dead one's network | 0 of 400, once the private networks that hosts call count as traced too |
| `NoFinalResultContradicts...` | 10 of 1,000 | 9, once a new cluster's preview waits until every live host has shown a network. 0 with the earlier rule, below |

Those nine cannot pass together with `AHostThatNeverSendsAndTellsNoAddress...`. In both, a host that tells nothing is silent from the start, and requests come from a network that no traced host has used. One test demands that they count, and the other that they do not.

**Wrong turn.** The test's gateways were made to tell their network, which hid the nine. A wrong answer outranks a vague one, so the earlier rule is back: a new cluster's preview goes by addresses only if every late host has told some. The test has its old input, the other input is a second test, and `AHostThatNeverSendsAndTellsNoAddress...` is an expected failure again.
