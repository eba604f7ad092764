# First tries on another 20 incidents

Of 20 incidents, 14 were fixable (70%), 3 vague and 3 misleading. The target is 80% fixable and none misleading.
Grades are model-labelled, the build is 12c3fe75, and the machine was busy (load averages of 48 to 135 on 32 cores). Seventeen ran on the JVM, Python or Node.js.

Each incident ran on one machine's loopback, with 30 s of calm and 20 s of trouble, and was recorded with default flags. Its truth, its fix and what a fixable
answer must name were written first, and the client's timings and statuses confirmed the trouble. One bare `stitch why --input` was then graded once, by its first cause:

- FIXABLE: an engineer could fix it from that cause.
- VAGUE: only the right place, or silent.
- MISLEADING: the wrong team or thing, or calm.

The sources are public issues and pull requests, read in excerpt. The kinds of fault were chosen first, and a report was then found for each. The code is new, and the runtime
or trigger often differs from the source's. Loads were tuned in trial runs, of which no question was asked. Each incident was then recorded once, and none was void. The fixes were not run.

Unrelated work overloaded the machine throughout, and the answer for `node_crash_loop` blames it in part. No events were lost. The sample has no CPU quota, memory limit
or slow disk. Six grades are marked as close. An unanswered request is timed until the client stopped.

| Incident | Source | Runtime | Truth | Client's p99, ms | What it said | Grade |
|---|---|---|---|---|---|---|
| `basic_auth_pbkdf2` | [django/django#1918](https://github.com/django/django/pull/1918) | nginx, gunicorn + Django | A share of API clients moves from tokens to Basic authentication, so each of their requests runs PBKDF2 in check_password. Fix: Use tokens, or cache the check. | 11 to 345 | CPU on app-1 in `authenticate`, which calls `check_password`, hashing passwords. | FIXABLE |
| `celery_shared_queue` | [KDD-OpenSource/fexum#166](https://github.com/KDD-OpenSource/fexum/issues/166) | nginx, gunicorn + Flask, Redis, Celery | /quote waits for a short Celery task. Long import tasks begin to arrive on the same queue and occupy both worker processes. Redis is healthy. Fix: Give the imports a queue of their own. | 35 to 970 | CPU on worker-1 in `import_rows`, holding up /quote. | FIXABLE |
| `dropped_index` | [bennettoxford/openprescribing#1325](https://github.com/bennettoxford/openprescribing/issues/1325) | nginx, gunicorn + Flask, PostgreSQL | A migration drops the index on orders.customer_id, so the query of /orders scans the whole table. Fix: Create the index again. | 14 to 54 | A select, given by id, went from 4 to 50 ms, with CPU on db-1 in `ExecScan`, for /orders. | FIXABLE |
| `expired_certificate` | [Mbed-TLS/mbedtls#436](https://github.com/Mbed-TLS/mbedtls/issues/436) | nginx, Express, a Node.js HTTPS service | The payment service begins to serve an expired certificate. The app's TLS handshakes with it fail, and /pay answers 500. Fix: Renew the certificate. | 17 to 54, and 23% failed | The errors begin in app, which answers 500 to /pay, and uses more CPU in `bn_mul_mont`. The first cause names neither TLS nor the payment service. Near to misleading. | VAGUE (close) |
| `jvm_deadlock` | [ajanata/PretendYoureXyzzy#23](https://github.com/ajanata/PretendYoureXyzzy/issues/23) | nginx, Tomcat | A timer thread that removes idle users takes two monitors in the opposite order to /join. They deadlock, and every request that needs either monitor hangs. Fix: Take the two locks in one order. | 9 to 23,011, and 50% unanswered | A deadlock: a lock in `App.findUser`, held by PingCheck in `App.removeIdle`. | FIXABLE |
| `jvm_fd_leak` | [airbytehq/airbyte#1471](https://github.com/airbytehq/airbyte/pull/1471) | nginx, Jetty | A client begins to call /configs, which never closes its Files.list stream. The JVM reaches its limit of 1,024 descriptors, and many requests that open a file fail with 500. Fix: Close the stream. | 12 to 13, and 55% failed | app-1 answers 500 because it has run out of file descriptors. | FIXABLE |
| `koa_brotli` | [koajs/compress#126](https://github.com/koajs/compress/issues/126) | nginx, Koa + koa-compress | Clients begin to accept Brotli, which koa-compress runs at quality 11 on libuv's threads for each reply of /catalog. Fix: Lower the quality, or turn Brotli off. | 17 to 457 | CPU on app-1 in the library function `UpdateNodes`, for /catalog. That function is Brotli's, but nothing says so. Near to fixable. | VAGUE (close) |
| `metrics_cardinality` | [prometheus/client_js#543](https://github.com/prometheus/client_js/issues/543) | nginx, Express + prom-client | A flag adds an item's id to a histogram's labels. The series multiply, and each scrape of /metrics, every 2 s, blocks the event loop for longer. Fix: Drop the label. | 13 to 514 | CPU in `getMetricsAsString`, so that /metrics holds the app's one worker. | FIXABLE |
| `nagle_split_post` | [excon/excon#556](https://github.com/excon/excon/issues/556) | nginx, Puma, Express | A change in the app's HTTP client writes a POST's headers and body separately on a kept connection. Nagle's algorithm and delayed ACKs add 40 ms to each call. The ledger is as fast as ever. Fix: Write once, or set TCP_NODELAY. | 9 to 356 | Nagle's algorithm holds back app-1's bytes, so that /pay takes 46 ms. It calls those bytes a reply, though they are a request to the ledger. | FIXABLE (close) |
| `node_crash_loop` | [tradingstrategy-ai/frontend#102](https://github.com/tradingstrategy-ai/frontend/issues/102) | nginx, Express under a restart loop | A badly encoded query makes the async handler of /search throw, which ends the process. It is restarted after a second, and meanwhile nginx answers 502. Fix: Catch the error in the handler. | 9 to 123, and 54% failed | Connections to app-1 are refused, a compiler takes its CPU, and it "was started anew, and has served since". The range ends after 3.5 s, though the process crashed 9 times. Near to misleading. | VAGUE (close) |
| `object_mapper_per_call` | [openfga/java-sdk#65](https://github.com/openfga/java-sdk/issues/65) | nginx, Tomcat + Jackson | A flag turns on code that builds a new ObjectMapper for each of a reply's 100 items, which costs CPU in reflection. Fix: Share one ObjectMapper. | 21 to 52 | CPU on app-1 in `App.toJson`, which calls `ObjectMapper.writeValueAsString`, for /orders. | FIXABLE |
| `pg_pool_nested` | [fortunejs/fortune-postgres#29](https://github.com/fortunejs/fortune-postgres/issues/29) | nginx, Express + node-postgres, PostgreSQL | /checkout holds a connection in a transaction and asks the pool for a second. A burst of checkouts takes all ten, each waits for another, and every request hangs. The database is idle. Fix: Use the transaction's own connection. | 29 to 23,683, and 100% unanswered | Requests hang in app-1, and none has come through a call to db, as when a pool's connections have leaked or are stuck. It does not point to /checkout. | FIXABLE (close) |
| `python_gen2_gc` | [sgl-project/sglang#9241](https://github.com/sgl-project/sglang/pull/9241) | nginx, uvicorn + FastAPI | The process keeps a large heap. Calls to /batch begin, whose results live a short while in a cache and so set off full garbage collections, which stop the event loop. Fix: Call gc.freeze() after start, or raise the thresholds. | 8 to 385 | CPU on app-1 in `batch`, because of a garbage collection. | FIXABLE |
| `read_only_after_failover` | [awslabs/aws-mysql-jdbc#214](https://github.com/awslabs/aws-mysql-jdbc/issues/214) | nginx, Jetty + HikariCP, MariaDB | A failover makes the database read-only, and the pool stays connected to it. Writes fail with error 1290, and reads work. Fix: Reconnect to the new primary. | 12 to 9, and 20% failed | db-1 answers MySQL error 1290 to an update. | FIXABLE |
| `redis_maxmemory` | [rughh/on_ruby#242](https://github.com/rughh/on_ruby/issues/242) | nginx, Puma, Redis | Sessions grow large and never expire, so Redis reaches maxmemory under noeviction. It answers writes with OOM, and the app answers 500. Fix: Expire or shrink the sessions, or raise maxmemory. | 7 to 9, and 30% failed | cache-1 answers Redis error OOM to SET. | FIXABLE |
| `rwlock_reload` | [xwiki/xwiki-platform#3992](https://github.com/xwiki/xwiki-platform/pull/3992) | nginx, Tomcat + HikariCP, PostgreSQL | Permissions begin to change every second or so. Each change makes a background thread reload them from the database under a ReentrantReadWriteLock's write lock, and every request needs the read lock. Fix: Load outside the lock, and swap the result in. | 10 to 362 | The right lock, but "held by threads that were waiting for a CPU in App.hasAccess". Those are other readers. The writer and its query do not appear. Near to vague. | MISLEADING (close) |
| `slow_uploads` | [freelawproject/courtlistener#2640](https://github.com/freelawproject/courtlistener/issues/2640) | HAProxy, gunicorn + Flask | Clients on slow links begin to upload through a proxy that does not buffer. Each holds one of four sync workers for 3 s while its body arrives, and other requests queue. Fix: Buffer uploads in the proxy, or use threaded workers. | 10 to 2,211 | HAProxy waits for its reply to leave, because of Nagle's algorithm or a cork. Only a closing note says that /upload holds the four workers. | MISLEADING |
| `sync_standby_down` | [patroni/patroni#3468](https://github.com/patroni/patroni/issues/3468) | nginx, Tomcat + HikariCP, PostgreSQL with a synchronous standby | The synchronous standby stops. Commits on the primary wait for it for ever and fill the pool, so reads hang too. Fix: Start the standby, or take it out of synchronous_standby_names. | 17 to 23,088, and 96% unanswered | Requests hang on the JVM's compiler thread, as when a pool's connections have leaked or are stuck. A note says that updates hang in db-1. Nothing names the standby or replication. | MISLEADING |
| `too_many_clients` | [ricwo/pq#10](https://github.com/ricwo/pq/pull/10) | nginx, gunicorn + Flask, PostgreSQL, a Python job | A job leaks a connection for each task, until PostgreSQL reaches max_connections. The app connects for each request, is refused with 53300, and answers 500. Fix: Close the job's connections. | 36 to 33, and 47% failed | Connections to db-1 are refused with PostgreSQL error 53300. It does not name jobs-1. | FIXABLE |
| `upstream_black_hole` | [kubernetes/ingress-nginx#4944](https://github.com/kubernetes/ingress-nginx/issues/4944) | nginx, three Go servers | One of three backends drops off the network, and packets to it vanish. nginx still sends it a third of the requests, waits out a 1 s timeout, and then tries another. Fix: Take app-3 out of the upstream, and add health checks. | 5 to 1,005 | edge-1's attempts to connect to app-3 get no answer. It also calls them refused. | FIXABLE |
