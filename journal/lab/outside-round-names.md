# An outside round: does the answer name what to change?

The goal was that 80% of 20 unseen incidents can be fixed from the first cause, and that none misleads.
At 876c633f, **16 could be fixed (80%), 3 were vague, 1 misled and none was missed**. So the goal is **not met**.
The grades are model-labelled: one language model built the incidents and graded them, and no person has checked them.

## Method

The builder knew the manual and the design's aims, and had not read the analysis code. It chose well-known faults that the lab's incidents did not have, going by their names,
and found a public report of each. It wrote down each truth, and what an answer had to name, before the first run.

Each incident ran in its own network and PID namespace: nginx, an application with no special flags, and a store, each recorded as a host with `stitch record --pid` after 3 s of warming up.
The runtimes were JDK 17 with Tomcat, CPython 3.11 with gunicorn or uvicorn, Node.js 20 with Express, and Go 1.19. Outside peers and the resolver were untraced mocks.
Load was 31 to 42 requests a second at random times, for 15 s of calm and 15 s of incident. The machine's 32 CPUs had a load average near 90.
Ten had default flags, and ten, marked "names", had `--name-routes --name-statements`.

Each was graded once, from a bare `stitch why --input`. *Fixable* names the place and the thing to change, *vague* only the place, and *misleading* something innocent.
The first run of incident 14 was void: `mariadb-dump` was not installed, clients saw no rise, and neither did `why`. Only that one was run again.

## Results

Sources are issues and pull requests on GitHub. The p99 is the client's, in milliseconds. Answers are shortened.

| | Truth | Source | Flags | p99 | Answer | Grade |
|--:|---|---|---|---|---|---|
| 1 | Java makes an XML factory for each line | jmurty/java-xmlbuilder#10 | | 19 to 292 | CPU in `Invoices.parseLine` | Fixable |
| 2 | Java calls a slow peer inside `computeIfAbsent` | ben-manes/caffeine#997 | names | 14 to 709 | The peer, for `GET /rates`; then a lock whose holder waits for it | Fixable |
| 3 | Blocking jobs fill Java's common pool | dgraph-io/dgraph4j#293 | | 17 to 788 | The jobs' peer, for `GET /contacts`, "holding up" `GET /orders`. Only the table says "behind ForkJoinPool.co" | Fixable, narrowly |
| 4 | Java's `set.removeAll(list)` | prestodb/presto#9731 | names | 17 to 427 | CPU in `Scheduler.dropAssigned` | Fixable |
| 5 | A leak drains HikariCP | eclipse-dirigible/dirigible#4029 | | 35 to 2,035 | The application answers 500; thread "HikariPool-1 co" waits for another thread | Vague |
| 6 | `time.sleep` in an asyncio retry | microsoft/kiota-python#505 | names | 13 to 1,022 | Sleeping in `send_with_retry`; the peer answers 429 | Fixable |
| 7 | YAML is parsed in pure Python | OpenJobDescription/openjd-model-for-python#219 | | 12 to 289 | CPU in `load_template` | Fixable |
| 8 | gunicorn's workers wait for an SMTP greeting | paris-saclay-cds/ramp-board#526 | names | 34 to 768 | Waiting for input from the mail server's address | Fixable |
| 9 | Python rewrites a token file on the loop | masumi-network/Citadel#105 | | 19 to 1,072 | CPU in `save_tokens` | Fixable |
| 10 | Node.js spreads an object in `reduce` | tulios/kafkajs#1436 | names | 30 to 2,151 | CPU in `app.js:2`. The stack has `indexTopics` | Fixable |
| 11 | Node.js sends `BLPOP` on its shared connection | redis/ioredis#1136 | | 8 to 454 | Redis waits for input from its client, for `GET`. No `BLPOP` | **Misleading** |
| 12 | Node.js calls `Buffer.concat` for each chunk | jsdom/jsdom#1786 | names | 13 to 810 | CPU in `appendChunk` | Fixable |
| 13 | MariaDB compares a text column with a number | mysqljs/mysql#1282 | names | 39 to 1,581 | `select * from customers where phone = ?`, in a scan | Fixable |
| 14 | A dump locks MariaDB's tables | openpetra/openpetra#693 | | 12 to 2,049 | An update waits on a lock held by "mariadbd thread 675 (waiting for a peer)". The traced backup host is not named | Vague |
| 15 | A bad estimate turns on PostgreSQL's JIT | hasura/graphql-engine#3672 | names | 19 to 429 | The statement. The stack has `llvmjit.so` | Fixable |
| 16 | A worker's Lua script blocks Redis | Chocobozzz/PeerTube#3971 | | 16 to 226 | `EVALSHA`, in `lua_pcall`, with no caller | Fixable |
| 17 | The resolver drops AAAA answers | systemd/systemd#25944 | names | 34 to 1,017 | Waiting for DNS, with the server and the name | Fixable |
| 18 | Go's pool keeps no idle connection | Agent-Field/agentfield#272 | | 40 to 951 | Waiting for the database, "with no known cause" | Vague |
| 19 | One of nginx's upstreams drops packets | kubernetes/ingress-nginx#4944 | names | 27 to 526 | That host, and an attempt to connect that got no answer | Fixable |
| 20 | PostgreSQL turns read-only | formancehq/go-libs#601 | | 12% fail | The database answers error 25006 to `update` and its id | Fixable |

Of the 12 on Java, Python and Node.js, 10 could be fixed. A stricter grade for incident 3 would make the total 75%.
All four misses had default flags, but what they lack is no route and no statement's text.

## What it shows

- All nine incidents that burn CPU were named by their function, line, statement or command.
- In three of the four misses, something is held by a party that is no request: a leak, a timer's blocking command, a backup. The answer describes the wait and not its holder.
- In the fourth, nothing says that connections are now opened for every query.

## The same incidents under 0.3.0

They were recorded again with 0.3.0, which has no `--name-statements`. Its first cause was fixable for 3, 8 and 19. It named no application's function, statement or DNS server.
The comparison is rough: the machine was busier then, and in four of those runs the first cause was a wait for a CPU.

## Limits

These are easy conditions: three or four hosts, one fault at a time, small programs, and rises of over 200 ms. With 20 incidents, each is five points.
Whatever is mended because of this round needs a new round to judge it.
