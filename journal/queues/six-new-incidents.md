# Six new incidents behind queues

Does a bare `stitch why` tell an on-call engineer why jobs wait, on systems that it has never met? The target was five useful answers of six. **Three were useful, two vague and one misleading.** Grades are model-labelled, by a checker that had read only the manual. The program was that of commit 42c2e827.

## Method

Each system has an nginx, a web server, a broker, a database and workers, as network namespaces of `lab/apps`, with one recorder for each host and default flags. RabbitMQ 3.10 is traced only in depot. After 150 s of calm, the incident lasted 60 s. `stitch why --input` was asked every 10 s of the calm and once 40 s into the incident, on a copy of the growing recordings. No live cluster was asked.

Each truth, and what a useful answer must say, was written down first. The whole answer is graded, but a false first sentence makes it misleading. The systems shared 8 CPUs of a 32-vCPU VM, whose load average was 97 to 178 from other work. The hypervisor took at most 3% while that was sampled, which leaves out most of photos.

No incident was repeated. Three systems failed to start because of MariaDB's temporary folder, before any tracing. So forum and depot began two minutes late, and photos ran alone afterwards. A trial with no incident led to a longer calm and to six RQ workers instead of four.

[The scripts](six-new-incidents.txt) include the truths and every answer.

## Answers

| System | Truth | Harm in the workers' logs | A useful answer says | Grade |
|---|---|---|---|---|
| shop: Celery prefork, Redis, PostgreSQL | A migration on a traced host adds a column and fills it in one transaction. Jobs wait for the table's lock | Median wait was 30 ms. Then 444 wait, up to 39.7 s | A lock in the database | Vague |
| forum: Sidekiq, Redis, MariaDB | The untraced mail provider takes 2.5 s, was 80 ms | 3 ms. Then 384 wait, up to 25.1 s | That peer | Useful |
| library: RQ, Redis, PostgreSQL | A script puts 3,000 jobs in `high`, so `default` starves | 45 ms. Then `default` waits up to 39.0 s | The flood, and who made it | Useful |
| photos: Celery prefork, RabbitMQ, MariaDB | A deploy stops two of three worker hosts, and the new release dies at import | 4 ms. Then 90 wait, up to 6.4 s | Fewer workers | Useful |
| ledger: Go with amqp091, RabbitMQ, PostgreSQL | An index is dropped, so jobs take 350 ms, was 7 ms | 3 ms. Then 597 wait, up to 21.7 s | The statement, or the database's CPU | Misleading |
| depot: pika, RabbitMQ, MariaDB | Six malformed orders are rejected with requeue for ever, and hold all four workers | 5 ms. Then 532 wait, up to 39.9 s | That the same messages come back | Vague |

**shop**

> jobs wait up to 39.6 s in queue emails for worker, up from 30.1 ms, and 129 still wait; its workers are busy with the jobs of queue invoices: 4 jobs have run for up to 39.5 s and have not ended, held by db threads on db-1 waiting to be resumed (in epoll_wait), for insert #824d7bf07af177c1.

The queues, the database and the statement are right. No sentence has the lock or its holder. Later lines say "queued for a worker, behind postgres", which suggests a full pool. Only a `via` row has the word lock.

**forum**

> jobs wait up to 25.2 s in queue bef309bf29e558d5 for worker, up from 1.33 ms, and 183 still wait; each takes longer: 2.44 s, up from 92.6 ms, and 100% of that is callers waiting for the untraced peer 10.83.0.16:8000, for "GET /send".

The `also` line names `queue:default` as starved. `queue:mailers` has only an id, and the answer does not say how to look that up.

**library**

> jobs wait up to 39.1 s in queue rq:queue:default for worker, up from 2.08 ms, and 179 still wait; its workers are busy with the jobs of queue f8c95ff4164945a3.

The cause is in the `also` line: "more are made: 77 a second, up from 1.6, mostly by tier cron". The first sentence alone would be vague. `rq:queue:high` has only an id, and the lower half of the answer is about an unrelated rise of three minutes earlier.

**photos**

> jobs wait up to 6.53 s in queue thumbnails for worker, up from 2.47 ms, and 87 still wait; workers are fewer: 2, down from 6.

It does not say which hosts lost them, or that they keep starting and dying.

**ledger**

> jobs wait up to 21.7 s in queue payments for worker, up from 2.54 ms, and 591 still wait; 2 jobs took about 207 s, where most took 7.25 ms, and 91% of that is worker threads named ledger on worker-1 waiting to be resumed.

No job took over 0.75 s. The two are from the first seconds of tracing, and have the doubt `end_unseen`. The verdict sends one to look for stuck goroutines. The right statement and `ExecScan` are further down, under "Of requests".

**depot**

> 99% of shipments fail, against none before; the errors begin in worker; these are jobs from a queue; also, jobs wait up to 40 s in queue shipments for worker, up from 2.49 ms, and 348 still wait; 8.7 a second are made and 39 begun, and 3.8 of 4 workers are busy.

It reads as a broken worker, though only six messages fail. It does not say that they are redelivered. A lenient grader would pass it, since the worker's errors are the next place to look.

## Calm

None of 90 answers told of a backlog or of jobs. 31 told of users' requests that waited for a CPU:

| System | Answers | What the clients saw |
|---|--:|---|
| ledger, shop | 16 | True: their p90 about doubled for a minute, while other systems started |
| library | 15 | One false alarm, repeated. It is 8 s while recorders were starting, against a baseline of 34 requests. The clients' p90 was 70 ms then, and 54 ms over the calm |

In 18 of all 96 answers, a note said that something "rewrites TCP sequence numbers" between nginx and the web server. Nothing does.

## Counts, waits and links

These are over the calm, without its first 5 s.

| System | Jobs logged | Listed by `requests` | `MADE` in `queues` | With the right producer | Error of a wait: median, p99 | To the job and back with `show` |
|---|--:|--:|--:|--:|---|--:|
| shop | 1,924 | 1,924 | 1,925 | 1,924 | 1.9 ms, 32 ms | 5 of 5 |
| forum | 2,652 | 2,652 | 2,651 | 2,652 | 1.1 ms, 14 ms | 5 of 5 |
| library | 1,013 | 1,013 | 1,015 | 1,013 | 41 ms, 244 ms | 5 of 5 |
| photos | 2,203 | 2,203 | 2,199 | 2,203 | 1.4 ms, 5.7 ms | 5 of 5 |
| ledger | 4,195 | 4,195 | **2,646** | **2,641** | 0.5 ms, 19 ms | **2 of 5** |
| depot | 2,030 | 2,030 | **1,363** | **1,363** | 0.9 ms, 18 ms | **4 of 5** |

RQ's job begins before its fork, and the log's after it, which accounts for library's error. In the incidents, too, as many jobs were listed as logged. No producer was shown to be wrong: the comparing script flags four in ledger, where it pairs jobs that overlap.

| Wrong | Truth |
|---|---|
| depot lacks every put of one of three gunicorn processes, for the whole run. `why` says that 348 wait | 532 wait. Each process had opened its AMQP connection before tracing began |
| ledger lacks the puts of its first 62 s. `why` has 16 made a second before the incident and 26 in it | The rate did not change. That connection was also open before tracing |
| The jobs of those puts have `producer_missing: too_old` | Their puts were milliseconds old, on a traced host |
| Two jobs in ledger begin about 0.1 s before their put, with a wait of 0 and no doubt | The one that was checked in the log ran for 6 ms, and is listed with 99 ms |
| In library's flood, `queues` gives `high` a median wait of 16.9 s and a p99 of 41.6 s | The logs have 22.0 s and 46.5 s, and the listed jobs 22.0 s and 46.4 s |

## Also seen

In the trial, library's RQ workers began almost no job for 13 s while the recorders of three systems started, and had waits of up to 4 s just before. stitch itself put half of the longest jobs' time on "stitch-keeper (in clone), because of a kernel lock". So placing probes may stall a server that forks for each job. The load average was about 210, and this was not studied further.
