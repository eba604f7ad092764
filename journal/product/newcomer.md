# From nothing to a secured cluster, by the manual alone

Before 0.4.0, the product was set up and used from the README, docs/ and `--help` only. The tests
start clusters with `stitch up` on loopback, so they never walk the path that an operator does.

Seven "machines" were systemd 252 in namespaces, each on an overlay root, on Linux 7.3. They got the
.deb from a fresh clone (`make demo` 130 s with a warm compiler cache, `make package` 30 s). The load
average was 60 to 140 on 32 cores, so all times here are high.

## Setting up

Three stitchers with etcd, three enrolled hosts, nginx with basic authentication, and Prometheus.

| Tried | Result |
|---|---|
| A user's name with no token or the shared one; the proxy's token with no name or two | 403 with the reason, 4 of 4 |
| A forged name through the proxy | The real user's name stands |
| Enrolling a taken name; sending as another host; a certificate from another set | Refused with the reason. The collector's events stay in its spool |
| A host's, `enrol`'s or a reader's certificate beyond its role | Refused with the reason, though under the heading "no stitcher answered" |
| `revoke`, then `--free-name` and a new key 35 s later | Refused within 0.1 s. Nothing was lost and the audit balanced, but 63,630 events were `late`, since a plain `revoke` retires the host |
| The shared `collector` certificate under an enrolled host's name | Accepted, as security.md says |

## An incident

Python called a stripped Go server and Node.js, all over HTTPS and as other users than the collector,
at 47 requests a second. The unit on Node's host had only `CAP_BPF` and `CAP_PERFMON`.

| Caused | Seen |
|---|---|
| A goroutine computes under a mutex | The alert was pending after 7 s and fired after its two minutes. It, `why` and the page named the lock and `main.rebuildIndex` |
| A fifth of Go's replies are 503, inside TLS | "21% of GET /items/* fail", from the right host and endpoint. Over 290 s, 13,257 requests and 176 failures, exactly as the client logged |
| Python computes, and on the starved machine collapses behind its GIL | The right tier and lock twice. `apply_discounts` was named in one of the two runs |

## Everyday questions against the servers' logs

13 hosts of nginx, Tomcat, PostgreSQL, FastAPI, Go and Express, at 90 requests a second.

| Question | stitch | The logs |
|---|---|---|
| `services`: requests, 5xx and 4xx at the edge | 16,455, 154, 300 | The same, and for each endpoint and upstream |
| Their p99 | 138.9 ms | 137 ms |
| Five statements from JDBC | 29,498 | The same, each |
| Two statements from Go's lib/pq | 16,212 | 8,105 |
| `--against peers` | 504 against 77.3 ms, of 586 and 1,172 | 511 against 73 and 83 ms, of 586 each |
| Prometheus' counts once the load had ended | 60,123 | The same, for each endpoint |
| `incidents` | All four that were injected, with their causes. Three began within 2 s of the truth; the fourth was merged with a shortage of CPU that began 28 s earlier | |

`profile` had no log to be held against, beyond a p50 that agrees with `services`.

Medians of five in ms, with 15 and then 17 minutes of results:

| | Command | API |
|---|---|---|
| `services` | 40, 170 | 12, 44 |
| `profile` | 636, 1,478 | 618, 1,422 |
| `incidents` | 627, 1,476 | 598, 1,413 |
| `incidents --save`, and `report` | 6,137 (one took 48 s), 1,799 | 2,586, 294 |
| `why --against peers` | 249, 141 | 177, 143 |
| `/metrics` | | 772, 205 |

## What was mended

| Found | Now |
|---|---|
| Stitchers with one host name evicted each other | See below |
| `sudo stitch doctor` said "nothing hides" where the service was blind: it tested root's rights | It first drops what systemd withholds from the service. Reading a running collector's rights was rejected: doctor matters most when none will start |
| `status` advised a proxy with OpenSSL for a server that has OpenSSL, where only a right was missing | It names only the right |
| The page showed no blind spots | The fleet's table has them |
| With `user:password@` in its address, as on a wall display, the page said that the stitcher does not answer | `fetch` gets an address without them |
| The operator had to write a service for etcd | The package has one. An upgrade does not restart it |
| Each scrape logged a line while a host was absent; `enrol` logged 200 lines in a minute without a cluster | No line; each new reason once |
| The manual's steps deleted `enrol` even if enrolling had failed | They stop there |

### Stitchers with one name

A wildcard `--listen` made the address NAME:PORT, and a new disk at a known address means that the
old disk is gone. So three clones became "1 of 1 live", with one copy. Only the last option was built.

| Option | Against it |
|---|---|
| Always go by the IP address | It moves every working cluster, and breaks those whose name leads through NAT or to another network than etcd's |
| Use the name only if it resolves to this machine | Debian maps every name to 127.0.1.1, and Docker maps each container's to itself. Neither says what others see |
| Call the old member before evicting it | Its address leads to the caller. And one that is only rebooting would still be evicted |
| Record each member's name and IP address. Those that find their name at another IP address start again, and advertise their own | A replacement machine with the old name, a new IP address and an empty disk no longer evicts its predecessor, which must be drained. That errs towards keeping a disk |

The new steps were then followed on three machines all named `debian`: 3 of 3 were live, also after a
restart of everything and with one etcd member's folder wiped. Starting again took 0.2 s.

Machines that share both their name and their private IP address still need `--advertise`.

## Left as it is

- lib/pq prepares and runs a statement in two round trips, each ended by `Sync`. Both are calls with
  that statement, so `services` shows twice what PostgreSQL executes.
- The estate's application servers were down for the first 4 minutes of traffic, and 17,840 requests
  failed. `services` and the counters had them all, but `incidents` listed nothing: no calm came before.

## 0.6.0

A model that had only the manual and the packages set up three stitchers with etcd and TLS on one
machine's loopback, with no systemd, from the unpacked .deb. Three enrolled collectors traced nginx,
Python and Redis at about 38 requests a second. The load average was about 80 on 32 cores.

| Tried | Result |
|---|---|
| `DEBUG SLEEP 0.2` in Redis, 40 times in 12 s | `why`, `incidents` and the page named the command and `debugCommand`, and dated the start to the second |
| Redis's collector frozen for 100 s | As predicted from concepts.md: provisional at 12 s, stored at 100 s, and final 8 s after the thaw. No event was lost, and `--late` restored the third hop |

| Stumble | What became of it |
|---|---|
| Without systemd there were no steps for etcd, and `stitch etcd` with the manual's settings says "--data is required" | install.md has a section for that |
| Nothing said that the program runs where it is unpacked, or which ports must differ on one machine | The same section |
| The steps for many machines did not explain `--http-hosts`, or say where the page is | Added |
| Only `--help` said that `enrol` needs the collector's `--host` | In security.md |
| `status` said "2 of 2 live" while the third was joining, and `open` for a frozen collector | Explained in operations.md |
| "Silent" and "supplement" were used before they were defined, "frame" was missing from the terms, and the sentence on `filed_late` took two readings | Reworded in concepts.md |
| The manual said `sealed_without` where `windows` prints "without cache-1". That final requests stay split was only on another page | Both are in concepts.md |
| `DIGEST`, `unmatched` and `LOST` were not explained where their commands are | In operations.md |
| `"DEBUG": new, at 201 ms`, `entry  web of web, cache`, `stack`, and times in brackets | In why.md |

Left for the program:

- A stored window's `STATE` is `provisional`, so the three states show as two and a remark.
- The verdict was right but long, and named `DEBUG` and the host twice each.
- While a host was still frozen, a note advised `--late` for what it "sent afterwards". Its `RATE`
  stayed at 5.46 KiB/s for the whole 100 s.
- "what is missing may hide a rise. But 1 host is late" gives the reason as if it were a contrast.
- `show` says that a thread queues "behind" itself, where it means behind that thread's other work.
- The collector logs "linking the calls of process 8680 by its own pointers", and "reading frames inside
  TLS" for servers that use no TLS. Neither tells an operator whether to act.
- "--data is required" does not say what the folder is for, and `status` prints "1 missed switches".
