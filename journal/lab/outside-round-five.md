# Outside round five: whole applications that stitch had never met

A checker that had read only the manual built 15 incidents on WordPress 6.1 (PHP), Redmine 5.0 (Ruby) and MLflow 3.10 (Python). It asked the build of commit 42c2e827 once about each. The grades are model-labelled.

| | Fixable | Vague | Misleading | Silent |
|---|--:|--:|--:|--:|
| Target | 12 | | 0 | |
| WordPress | 4 | 1 | 0 | 0 |
| Redmine | 2 | 1 | 2 | 0 |
| MLflow | 2 | 2 | 1 | 0 |
| All | 8 | 4 | 3 | 0 |

The target is missed. None of the four answers in the state `hang` was fixable, and they include all three that mislead. Of the other eleven, eight were fixable.

## Method

    make apps APPS="--apps wordpress redmine mlflow"

Each application ran two calm minutes, and then five incidents of 35 s, with 65 s between them. The collectors had default flags. The question was a bare `why` as of each incident's end, and as of every 10 s of the calm. Each truth was written down first, and the clients' log confirms each harm.

An answer is *fixable* if its first sentence names the right place and what to change, and *vague* if it names only the place. It is *misleading* if its first cause has the wrong place or is the wrong cause.

The patterns that were written before asking gave 10 fixable, 4 vague and 1 misleading. Reading the answers lowered four grades, and the patterns now agree: `half_deploy`, `rate_limit`, `cpu_quota` and `queued_migration`. With the three close calls below decided in stitch's favour, it would be 10, 3 and 2.

The hosts had 16 of a VM's 32 CPUs: four for WordPress, and six for each of the others. Other work kept the load at 2.6 to 3.2 for each CPU, and the hypervisor took 1% or less. In a first trial that work starved the hosts, so the runs were put in a cgroup with 64 times the usual CPU weight.

No incident was repeated because of its answer. Short trials, about which nothing was asked, led to two changes: less load on WordPress and Redmine, and another way to rotate the key, since the first two harmed nobody. Redmine's first full run broke while it removed the quota's cgroup, and was recorded again before any question.

## The calms

| | Alarms in 12 answers | Requests: stitch, clients | p99 in ms: stitch, clients |
|---|--:|--:|--:|
| WordPress | 0 | 1,070, 1,070 | 160.6, 161.3 |
| Redmine | 0 | 501, 501 | 483.8, 484.6 |
| MLflow | 8 | 1,668, 1,668 | 77.2, 77.8 |

Redmine's first two answers were `too_little_data`.

MLflow's eight alarms do not count as false, since in each one's range the clients' p90 for that endpoint was 1.3 to 1.7 times its baseline, such as 46 ms against 34 ms. But all eight state a false figure, and no cause:

> p90 of POST /api/\*/\*/runs/log-batch #c1059d5c4d5b62f0 rose 0 ns; no cause stands out

Their JSON has no requests in either the range or the baseline, where the clients had sent 28 to 207.

## WordPress

HAProxy, two hosts of Apache and mod_php that run WordPress, MariaDB and two name servers.

### `autoload_bloat`: fixable

A plugin leaves 10 MB of autoloaded options, which each request fetches and unpacks. Clients saw, for posts: p50 74 to 256 ms.

> p99 rose 668 ms; 50% of it is "select #0d8d018a5639f6a2" from wordpress: 2.49 ms to 451 ms, with mariadb threads named mariadbd on mariadb-1 running on the CPU, mostly holding up GET /\*. But some links on the way to it are inferred

`stitch statement` is meant to turn the id into the query. That step was not tried.

### `licence_check`: fixable

A new plugin asks its vendor's untraced server on each page, and that takes 1.2 s. Clients saw, for posts: p50 74 to 1,283 ms.

> p99 rose 1.3 s; 95% of it is callers waiting for the untraced peer 10.83.0.1:8099, for "GET /\* #fb92560155be8cbf", mostly for GET /\*; it began at 2027-01-10T14:52:58.000Z, 34 s before the range's end. But some links on the way to it are inferred

### `half_deploy`: vague

A deploy leaves out a file on wordpress-2, so PHP there dies and answers 500. Clients saw: 110 of 283 got 500.

> 39% of requests fail, against none before; the errors begin in wordpress on wordpress-2, which answers 500

A close call. It names the host to take out, but only repeats the status, and not what broke.

### `dead_resolver`: fixable

The first name server falls silent, so each lookup of the database waits for 2 s. Clients saw, for posts: p50 74 to 2,065 ms.

> p99 rose 2.13 s; 98% of it is callers waiting for DNS at 10.83.0.14:53, mostly for GET /\*; it began at 2027-01-10T14:56:21.500Z, 35 s before the range's end; 100% of calls from wordpress to 10.83.0.14:53 fail, against none before; the untraced peer 10.83.0.14:53 does not answer in time when wordpress calls it. But some links on the way to it are inferred

It calls the name server untraced, though that host had a collector.

### `connection_leak`: fixable

An untraced job leaks connections, so MariaDB refuses new ones: too many connections. Clients saw: 185 of 276 got 500.

> 78% of requests fail, against none before; the errors begin in mariadb on mariadb-1, which answers MySQL error 1040; wordpress may also be failing by itself, as no such request succeeds

1040 is "too many connections". It does not say who holds them.

## Redmine

nginx, two hosts of Puma that run Redmine, PgBouncer and PostgreSQL.

### `cpu_quota`: misleading

redmine-2 is given a quota of 15% of a CPU, so its Puma is throttled. Clients saw, for issues: p50 0.3 to 11 s.

> 47 requests have hung for up to 25.1 s and not finished: redmine thread puma srv tp 001 on redmine-2 waiting on a lock (in futex)

The host is right, but it sends the engineer after a lock, with no word of the quota.

### `csv_exports`: fixable

A script exports all issues as CSV every 2 s, and other threads wait for Ruby's lock. Clients saw, for issues: p50 0.3 to 1.9 s.

> p99 rose 5.32 s; mostly from another mix: GET /issues.csv went from 0 to 0.57 a second, and 32% of its time is the redmine tier waiting on a lock, held by threads that were running on the CPU in csv_content (queries_helper.rb) (which calls value_object (query.rb)), while GET /issues.csv has the lock

### `read_only`: fixable

PostgreSQL is left read-only, as after a failover, so each write fails with 25006. Clients saw: all 37 writes got 500.

> 100% of POST /issues.json fail, against none before; the errors begin in postgres on postgres-1, which answers PostgreSQL error 25006 to "insert #410bf0dff8ee1198"; redmine may also be failing by itself, as no such request succeeds

25006 is "read-only transaction".

### `queued_migration`: misleading

An ALTER TABLE waits for an idle transaction, and all who read `issues` wait for it. Clients saw: p50 0.2 to 18 s, and 18 got no reply.

> 14 requests to GET /projects/team1/issues.json have hung for up to 28.7 s and not finished: pgbouncer thread pgbouncer on pgbouncer-1 sleeping until a timer ends their wait (in epoll_wait), for "select #ab0800e3152a5f64"; 100% of requests fail, against none before; the errors begin in postgres on postgres-1, which is so slow that calls further up time out; edge may also be failing by itself, as no such request succeeds

A close call. The first cause is a timer in PgBouncer. PostgreSQL comes later, and no lock is named.

### `session_pooling`: vague

PgBouncer pools by session, so 5 of Rails' connections keep the pool and others wait. Clients saw: 2 of 192 hung and never got a reply.

> 2 requests have hung for up to 28.5 s and not finished: pgbouncer thread pgbouncer on pgbouncer-1 waiting to be resumed, for "select #ab0800e3152a5f64". But nothing that ended that wait was seen to be slower

No pool is named.

## MLflow

nginx, MLflow on Uvicorn, PostgreSQL with a synchronous standby, and SeaweedFS as its S3.

### `lossy_link`: fixable

A fifth of the packets from the object store to MLflow are lost, and sent again. Clients saw, for downloads: p50 43 to 250 ms, p99 79 to 2,813 ms.

> p99 of GET /api/\*/\*/\*/\*/\*/\*/model.bin #361ffd11c3b4b51e rose 1.81 s; 98% of it is the network to and from s3-1, because of retransmissions; it began at some time between 2027-01-10T14:54:20.000Z and 2027-01-10T14:54:30.000Z, at least 30 s before the range's end. But some links on the way to it are inferred

### `noisy_neighbour`: vague

A backup runs many gzip processes on the CPUs of mlflow-1, so MLflow waits for a CPU. Clients saw: p50 26 to 155 ms.

> p99 rose 1.99 s; 84% of it is mlflow threads on mlflow-1 waiting for a CPU, taken by various threads. But some links on the way to it are inferred

All 24 processes are named gzip, and the answer does not say so.

### `rotated_key`: fixable

The object store's key is rotated but not MLflow's: it answers 403, and MLflow 401. Clients saw: all 62 downloads got 401.

> 100% of GET /api/\*/\*/\*/\*/\*/\*/model.bin #361ffd11c3b4b51e are refused with a client error such as 401, against none before; the errors begin in s3 on s3-1, which answers 403 to "GET /models"; mlflow may also be failing by itself, as no such request succeeds

### `rate_limit`: vague

nginx's new rate limit counts all users as one, so nginx itself answers 503. Clients saw: 232 of 519 got 503.

> 47% of requests fail, against none before; the errors begin in edge on edge-1, which answers 503

A close call. It shows that nginx itself answers, but not why.

### `lost_standby`: misleading

The synchronous standby is cut off, so each commit on postgres-1 waits for it. Clients saw: 383 of 470 got no reply.

> 31 requests to GET /api/\*/\*/\*/\*/\*/\*/model.bin #361ffd11c3b4b51e have hung for up to 28 s and not finished: mlflow threads named python3.12 on mlflow-1 waiting to be resumed, before they call s3, as behind a limiter, lock or pool in the process; it began at 2027-01-10T14:58:26.000Z, 3 min before the range's end; 51% of requests are refused with a client error such as 400, against none before; the errors begin in mlflow on mlflow-1, which answers 400. But nothing that ended that wait was seen to be slower

It names MLflow and the object store, but not PostgreSQL. The start is wrong too: it was 15:01:13.
