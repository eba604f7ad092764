# A second outside round: 20 more incidents

Of 20 incidents, 11 were fixable (55%), 6 vague and 3 misleading. The target is 80% fixable and none misleading.
Grades are model-labelled, the build is c7a2a376, and the machine was busy (load averages of 13 to 41 on 32 cores).

Each incident ran on one machine's loopback, with 30 s of calm and 20 s of trouble, and was recorded with default flags. Its truth and fix were written first,
and the client's timings confirmed the rise. One bare `stitch why --input` was then graded once, by its first cause:

- FIXABLE: an engineer could fix it from that cause.
- VAGUE: only the right place, or silent.
- MISLEADING: the wrong team or thing, or calm.

The sources are public issues and pull requests, read in excerpt. Each gave the kind of fault. The code is new, and the runtime often differs from the source's.
The first recording of `node_regex` showed no rise at the client, so it was made again with a longer input before any question. The fixes were not run.

| Incident | Source | Runtime | Truth | Client's p99, ms | What it said | Grade |
|---|---|---|---|---|---|---|
| `common_pool_blocking` | [dgraph-io/dgraph4j#293](https://github.com/dgraph-io/dgraph4j/issues/293) | nginx, Tomcat, Express | Blocking HTTP calls run through supplyAsync on the common ForkJoinPool, which has three threads. Cart traffic triples, and tasks queue for those threads. The pricing service is as fast as ever. Fix: Give supplyAsync an executor of its own, sized for I/O. | 47 to 848 | Threads "waiting for their turn in App.route, behind calls to other hosts", with holders in App.fetchPrice under CompletableFuture$AsyncSupply.run, and /cart tripled. A close call: the stack shows supplyAsync, but the pool is not named. | FIXABLE |
| `crawler_fills_workers` | [Gluejar/regluit#1172](https://github.com/Gluejar/regluit/issues/1172) | nginx, Flask on gunicorn, PostgreSQL | A crawler walks the search pages, which always cost a large sort in PostgreSQL. They fill all four sync workers, and cheap pages queue behind them. Fix: Limit or block the crawler's requests for /search, or make that page cheap. | 37 to 866 | A select on the CPU in the database, "so that GET /search holds 92% of app's 4 workers, with 12 requests a second, was 0.1". | FIXABLE |
| `django_n_plus_one` | [18F/tock#182](https://github.com/18F/tock/pull/182) | nginx, Django on gunicorn (2 hosts), PostgreSQL | A feature flag adds the customer's name to the order list, which now makes 101 queries instead of one. Each query is as fast as ever. Fix: Add select_related to order_list. | 8 to 103 | "App making 101 calls to db a request, was 1", with the id of the select, mostly for GET /orders. | FIXABLE |
| `httpx_client_per_request` | [encode/httpx#2298](https://github.com/encode/httpx/issues/2298) | nginx, FastAPI on uvicorn, aiohttp | The gateway begins to make an httpx client for each request, and each one parses the CA bundle on the event loop. Fix: Share one client. | 25 to 1,314 | CPU on app-1 in tenant_orders. It does not name the loading of certificates inside it. | FIXABLE |
| `libuv_pool_full` | [nubjs/nub#919](https://github.com/nubjs/nub/pull/919) | nginx, Express | A wave of logins fills libuv's four threads with asynchronous PBKDF2. Pages that only read a file queue behind them. Fix: Raise UV_THREADPOOL_SIZE, or limit concurrent hashing. | 72 to 1,282 | GET /home queues behind GET /login, with node threads on the CPU in sha512_block_data_order_avx2. A close call: it finds the hashing, but does not name the pool or PBKDF2. | FIXABLE |
| `node_regex` | [danneu/guild#109](https://github.com/danneu/guild/issues/109) | nginx, Express, MariaDB | One user keeps sending a value on which the regular expression in validEmail backtracks, holding the event loop. Fix: Rewrite the expression. | 7 to 1,371 | GET /signup, with node on the CPU in validEmail. | FIXABLE |
| `node_unbounded_rows` | [mysqljs/mysql#233](https://github.com/mysqljs/mysql/issues/233) | nginx, Express, MariaDB | A customer with 40,000 orders begins to use an order list that has no LIMIT. Parsing and serialising the rows holds the event loop. Fix: Paginate the order list. | 17 to 446 | GET /orders went from 13.4 to 477 ms, with node on the CPU in listOrders (app.js:4). | FIXABLE |
| `packet_loss_to_redis` | [apache/brpc#767](https://github.com/apache/brpc/issues/767) | nginx, Go net/http, Redis | The network drops 3% of packets on their way to Redis, and each loss costs a TCP retransmission of 200 ms. Both programs are healthy. Fix: Mend the network between app and cache. | 29 to 212 | "The network to and from cache-1, because of retransmissions". | FIXABLE |
| `pgbouncer_shared_pool` | [pgbouncer/pgbouncer#357](https://github.com/pgbouncer/pgbouncer/issues/357) | nginx, Flask on gunicorn, PgBouncer, PostgreSQL, a Python job | A reporting job on jobs-1 takes all three of PgBouncer's server connections with slow queries. The site's fast queries queue in PgBouncer. Fix: Give the reports a pool of their own, or enlarge the pool. | 5 to 745 | A select, given by id, "holds 99% of pgbouncer's 3 connections to db, with 3.5 requests a second, was 0". | FIXABLE |
| `redis_keys` | [medusajs/medusa#7551](https://github.com/medusajs/medusa/issues/7551) | nginx, Express, Redis | Editors begin to update products, and each update invalidates the cache with KEYS over 800,000 keys. Redis stalls for everybody. Fix: Use SCAN, or delete known keys. | 2 to 531 | Redis on cache-1 on the CPU in keysCommand, holding up GET /products/\*. | FIXABLE |
| `retry_on_429` | [duosecurity/duo_client_java#10](https://github.com/duosecurity/duo_client_java/pull/10) | nginx, Jetty, Express | The auth service's rate limit is lowered, so it answers some calls with 429. The Java client sleeps and retries silently, and requests succeed late. Fix: Raise auth's limit, or call it less often. | 4 to 1,598 | Threads sleeping in App.checkToken, and 35% of GET /verify refused by auth-1 with 429. | FIXABLE |
| `fastapi_blocking_call` | [sgl-project/sglang#33252](https://github.com/sgl-project/sglang/pull/33252) | nginx, FastAPI on uvicorn, Express | An async endpoint calls the shipping service with the blocking requests.get. It comes into use and stalls the event loop for all endpoints. Shipping takes its usual 80 ms. Fix: Use an async client in shipping_quote, or make it a plain def. | 97 to 731 | "App threads on app-1 queued for a worker, behind threads that were waiting for a peer". It names no event loop, peer, blocking endpoint or function. | VAGUE |
| `haproxy_maxconn` | [OpenConext/OpenConext-deploy#345](https://github.com/OpenConext/OpenConext-deploy/pull/345) | HAProxy, Jetty, Express | HAProxy allows its server six connections. Traffic doubles, and requests queue in HAProxy while Jetty and the search service are as fast as ever. Fix: Raise the server's maxconn in HAProxy. | 52 to 171 | "Edge threads on edge-1 waiting for their turn, behind calls to other hosts; load rose from 70 to 137". It names no limit, connections or back end. | VAGUE |
| `hikari_leak` | [brettwooldridge/HikariCP#1677](https://github.com/brettwooldridge/HikariCP/issues/1677) | nginx, Tomcat + HikariCP, PostgreSQL | An error path in App.invoice never returns its connection. After ten such requests the pool is empty, and every request waits 1 s for it and fails. The database is idle. Fix: Close the connection on the error path. | 7 to 1,003 | Tomcat threads on app-1 "queued for a place (in futex), because of a full pool", with 82% failing. It does not say which pool, gives no stack, and has no hint of a leak. | VAGUE |
| `logback_blocked_stdout` | [moby/moby#31540](https://github.com/moby/moby/issues/31540) | nginx, Jetty + Logback, PostgreSQL | The log shipper that reads the JVM's stdout slows down, the pipe fills, and request threads block in Logback's console appender, one in write and the rest on its lock. Fix: Mend the log shipper, or log through a non-blocking appender. | 7 to 3,203 | Jetty threads waiting on a lock whose holder was "waiting for app on app-1, waiting for another process in App.route" (ipc: write). It names no logger, stdout or shipper, and the stack has no Logback frame. | VAGUE |
| `node_exec_sync` | [samfoy/pi-dashboard#7](https://github.com/samfoy/pi-dashboard/issues/7) | nginx, Express, Redis | A dashboard begins to poll /system, whose handler runs du with execSync. The event loop stops while the child runs. Fix: Use the asynchronous exec. | 17 to 713 | 50% is "app thread node on app-1 waiting to be resumed, mostly for GET /products/\*". The child du comes second, at 48%, and is not tied to /system or its handler. | VAGUE |
| `php_session_lock` | [box/Anemometer#123](https://github.com/box/Anemometer/issues/123) | nginx, PHP-FPM, MariaDB | Users begin to run a slow report that keeps its PHP session open. Their other requests wait in flock for the session's file. Fix: Call session_write_close before the report's query. | 3 to 246 | "Mostly from another mix": GET /report is new, and its select is on the CPU in MariaDB. That is the trigger, but not why /products went from 2.6 to 187 ms. A close call: file locks appear, by hash, only in two rows under the cause. | VAGUE |
| `backup_takes_cpu` | [openspace42/raptor#11](https://github.com/openspace42/raptor/issues/11) | nginx, Puma, Redis | A scheduled backup runs xz with eight threads on the one-core application host, and Puma waits for the CPU. Fix: Run the backup under nice, or elsewhere. | 8 to 507 | 59% is "app threads on app-1 sleeping (in ppoll), so that GET /products/\* holds 100% of app's 5 workers". The application has no sleep. Waiting for a CPU taken by xz comes second, at 29%. | MISLEADING |
| `cache_misses` | [mikesvoboda/nemotron-v3-home-security-intelligence#756](https://github.com/mikesvoboda/nemotron-v3-home-security-intelligence/issues/756) | nginx, Flask on gunicorn threads, Redis, PostgreSQL | A change makes the cache's read key differ from its write key. Every lookup misses, so an aggregate that ran for about 2% of requests runs for all of them. The statement is no slower. Fix: Mend the cache key. | 24 to 2,111 | 54% is "db threads on db-1 waiting for a CPU, taken by various threads", which points at the database host. The truth comes second, at 31%: 0.91 calls to db a request, was 0.02. The busy machine probably added to that wait. | MISLEADING |
| `django_conn_max_age` | [Datateknologerna-vid-Abo-Akademi/date-website#1075](https://github.com/Datateknologerna-vid-Abo-Akademi/date-website/issues/1075) | nginx, Django on gunicorn, PostgreSQL | A change of settings turns CONN_MAX_AGE to 0, so every request opens a new PostgreSQL connection, with a fork and a SCRAM login. Fix: Keep connections again. | 4 to 24 | 47% is CPU in customer_detail and 28% CPU in order_list, with "2 calls to db a request, was 1". Neither view changed and no query was added. It never mentions new connections. | MISLEADING |
