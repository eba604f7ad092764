# A third outside round, on the release

Of 20 incidents, 14 were fixable (70%), 3 vague and 3 misleading. The target is 80% fixable and none misleading.
Grades are model-labelled, the build is 9735647c, and the machine was busy (load averages of 30 to 78 on 32 cores).

Each incident ran on one machine's loopback, with 30 s of calm and 20 s of trouble, and was recorded with default flags. Its truth, its fix and what a fixable
answer must name were written first, and the client's timings confirmed the rise. One bare `stitch why --input` was then graded once, by its first cause:

- FIXABLE: an engineer could fix it from that cause.
- VAGUE: only the right place, or silent.
- MISLEADING: the wrong team or thing, or calm.

The sources are public issues and pull requests, read in excerpt. Each gave the kind of fault. The code is new, and the runtime or trigger often differs from the source's.
Each incident was recorded once. The fixes were not run.

Unrelated compilers overloaded the machine during the last 12 recordings, in both the calm and the trouble. Two misleading answers, `deep_offset` and
`node_snapshot_timer`, blame them first, and might differ on a quiet machine. In `slow_third_party` the calm p99 was noisy, so the median of /checkout confirmed the rise (29 to 313 ms).

| Incident | Source | Runtime | Truth | Client's p99, ms | What it said | Grade |
|---|---|---|---|---|---|---|
| `create_index_blocks_writes` | [fly-apps/safe-ecto-migrations#15](https://github.com/fly-apps/safe-ecto-migrations/issues/15) | nginx, Tomcat + HikariCP, PostgreSQL, a Python job | A migration on jobs-1 builds indexes on orders without CONCURRENTLY. Updates wait for its table lock and fill the pool, so reads wait too. Fix: Build the indexes concurrently. | 6 to 1,154 | A lock on db-1, held by a thread that serves a create, given by id, from a client address. It does not name jobs-1. | FIXABLE |
| `debug_logging` | [StarRocks/starrocks#69594](https://github.com/StarRocks/starrocks/pull/69594) | nginx, Tomcat + Logback | The log level is switched to DEBUG. A pricing loop now writes 600 lines a request to a file, each with its caller's location. Fix: Put the level back, or take the line out of the loop. | 6 to 173 | 48% is CPU in App.priceCart, which calls Logback's Logger.debug. Waiting for a CPU comes second, at 41%. | FIXABLE |
| `django_slow_smtp` | [django/django#1752](https://github.com/django/django/pull/1752) | nginx, Django on gunicorn, an untraced mail server | The mail server begins to take 900 ms to greet. Sign-ups send mail inside the request and fill the four workers, so other pages queue. Fix: Mend the mail server, or send mail outside the request. | 27 to 1,298 | App-1 waits for "the untraced peer 127.0.0.1:25", so that GET /signup holds 94% of the four workers. | FIXABLE |
| `explicit_gc` | [mock-server/mockserver-monorepo#1010](https://github.com/mock-server/mockserver-monorepo/issues/1010) | nginx, Jetty | A client begins to call /clear, whose handler calls System.gc(). Each call stops the whole JVM for a full collection. The heap has plenty of room. Fix: Remove the call, or set -XX:+DisableExplicitGC. | 5 to 76 | GET /clear is new, with a collection "in App.clearState (which calls java.lang.System.gc)". | FIXABLE |
| `fastapi_threadpool` | [AntaresSimulatorTeam/AntaREST#3222](https://github.com/AntaresSimulatorTeam/AntaREST/pull/3222) | nginx, FastAPI on uvicorn, Redis | More clients use a plain def endpoint that polls a task for a second, as it always has. It takes all 40 of AnyIO's threads, and other endpoints queue. Fix: Make wait_for_task async, or enlarge the pool. | 1,021 to 10,429 | Threads sleep in wait_for_task, and the workers "are held by GET /tasks/\*, for 1 s at a time, so that GET /products/\* waits". | FIXABLE |
| `gil_background_thread` | [Pylons/waitress#342](https://github.com/Pylons/waitress/issues/342) | nginx, Flask on Waitress, Redis | A scheduled thread in the web process begins to rebuild recommendations in pure Python. Request threads wait for the GIL after every I/O. Fix: Move the job to another process. | 29 to 332 | 43% is a lock in \_PyRuntime, held by a thread in rebuild_recommendations. A close call: it does not name the GIL, and dates the start 11 s early. | FIXABLE |
| `httpclient_two_per_route` | [algolia/algoliasearch-client-java#475](https://github.com/algolia/algoliasearch-client-java/pull/475) | nginx, Tomcat + Apache HttpClient, Express | Apache HttpClient allows two connections to a host by default. Search traffic rises, and threads queue for those connections. The search service is as fast as ever. Fix: Raise the client's connections per route. | 65 to 2,844 | Threads wait in CloseableHttpClient.execute "while app is at a limit of 2 calls to search at a time", and load rose. | FIXABLE |
| `jvm_heap_full` | [hazelcast/hazelcast#4297](https://github.com/hazelcast/hazelcast/issues/4297) | nginx, Tomcat | A cache grows until it nearly fills the heap, so the JVM collects garbage again and again, and pauses every request. Fix: Bound the cache, or enlarge the heap. | 4 to 238 | Threads on app-1 wait for the VM Thread "because of a garbage collection". A close call: it does not say that the heap is full, or what fills it. | FIXABLE |
| `redis_down_retries` | [annuaire-entreprises-data-gouv-fr/search-api#755](https://github.com/annuaire-entreprises-data-gouv-fr/search-api/pull/755) | nginx, Flask on gunicorn threads, Redis | Redis stops. The client retries each refused connection with back-off before it falls back, so requests succeed late. Fix: Bring Redis back, and fail fast. | 19 to 234 | "Connections to cache on cache-1 (127.0.0.1:6379) are refused", with the time of its last answer. | FIXABLE |
| `redis_lua_purge` | [laravel/horizon#1044](https://github.com/laravel/horizon/issues/1044) | nginx, Express, Redis, a Python job | A clean-up job on jobs-1 runs a Lua script that walks 200,000 jobs. Redis serves nobody else meanwhile. Fix: Run the script in small steps. | 33 to 725 | EVAL is new, with Redis on the CPU in lua_pcall and its event loop "blocked by EVAL, for 564 ms at a time". It does not name jobs-1. | FIXABLE |
| `row_lock_across_call` | [infrahq/infra#3966](https://github.com/infrahq/infra/issues/3966) | nginx, Jetty + HikariCP, PostgreSQL, Express | syncAccount updates a customer's row and calls the identity service, in its usual 60 ms, before it commits. One customer becomes busy, and its requests queue for that row. Fix: Make the call outside the transaction. | 71 to 539 | A lock on db-1, "held by postgres (waiting for idp on idp-1, sleeping), mostly for GET /sync". A close call: it names no statement, transaction or function. | FIXABLE |
| `slow_dns` | [nodejs/node#8436](https://github.com/nodejs/node/issues/8436) | nginx, Express (2 tiers), an untraced resolver | The DNS resolver begins to take 80 ms. The app looks up the stock service's name for every call, so calls wait in getaddrinfo and for its threads. The stock service is healthy. Fix: Mend the resolver, or cache look-ups. | 7 to 417 | "App-1 waiting for DNS at 127.0.0.1:53". | FIXABLE |
| `slow_third_party` | [Torann/laravel-geoip#118](https://github.com/Torann/laravel-geoip/issues/118) | nginx, Express with fetch, two untraced HTTPS services | The app calls two outside HTTPS services at once. The geolocation service, on port 8443, slows from 15 to about 300 ms. The other stays fast. Fix: Give that call a timeout, or take it up with its provider. | 266 to 408 | App-1 waits for "the untraced peer 127.0.0.1:8443", for GET /geo. | FIXABLE |
| `synchronized_token` | [burberius/eve-esi#78](https://github.com/burberius/eve-esi/issues/78) | nginx, Jetty, Express | The auth service begins to issue tokens that live under a second. The client refreshes them, in the usual 300 ms, inside a synchronized method that every request enters. Fix: Refresh outside the lock, ahead of expiry. | 3 to 305 | A lock whose holder waits for auth-1 "in App.accessToken (which calls App.refreshToken". | FIXABLE |
| `mysqldump_locks` | [spatie/laravel-backup#119](https://github.com/spatie/laravel-backup/issues/119) | nginx, PHP-FPM, MariaDB, mariadb-dump | Backups on backup-1 run mariadb-dump, piped to xz, with its default table locks. Checkouts wait for those locks and fill PHP's workers. Fix: Dump with --single-transaction. | 26 to 7,603 | An update waits in MDL_wait::timed_wait for "mariadbd thread 1821 (waiting for a peer)". It does not name that peer or its statement. The backup appears only in a row of 3%. | VAGUE |
| `nginx_limit_req` | [public-transport/transitous#1848](https://github.com/public-transport/transitous/pull/1848) | nginx, Express, Redis | Traffic grows to the rate of nginx's limit_req, which has a burst and no nodelay, so nginx delays requests. The app is as fast as ever. Fix: Raise the rate, or add nodelay. | 30 to 1,871 | "Edge threads named nginx on edge-1 waiting to be resumed". It names no timer, limit or rise in load. | VAGUE |
| `sqlite_busy` | [crowdsecurity/crowdsec#162](https://github.com/crowdsecurity/crowdsec/pull/162) | nginx, Flask on gunicorn threads, SQLite, a Python job | An import job on the same host holds SQLite's write lock in long transactions. Requests that write sleep in SQLite's busy handler. Fix: Commit the import in small pieces. | 24 to 1,965 | Threads "sleeping in add_to_cart (in clock_nanosleep)". It names no SQLite, lock or importer, and dates the start 20 s early. | VAGUE |
| `deep_offset` | [hotsapi/hotsapi#54](https://github.com/hotsapi/hotsapi/issues/54) | nginx, Express, MariaDB | A client reaches the late pages of /orders, at the same rate. The same select now reads and discards 85,000 rows for its OFFSET. Fix: Paginate by key. | 25 to 848 | 48% is node on app-1 "waiting for a CPU, taken by clang++-19", an unrelated compiler. The database comes third, at 11%, with no statement. The machine was overloaded, so that wait was probably real. | MISLEADING |
| `gunicorn_max_requests` | [benoitc/gunicorn#2422](https://github.com/benoitc/gunicorn/issues/2422) | nginx, Django on gunicorn | A reload sets max_requests to 100, with no jitter. Both workers exit every few seconds, and requests wait while new ones import Django. Fix: Raise max_requests, add jitter or preload the app. | 14 to 10,691 | 47% is "app thread python3 on app-1 sleeping (in pselect6), which fills app's 2 workers". The application has no sleep. No cause mentions workers that exit, start or import. | MISLEADING |
| `node_snapshot_timer` | [pathosDev/actor-ts#1540](https://github.com/pathosDev/actor-ts/issues/1540) | nginx, Express, Redis | A timer begins to save a large snapshot every two seconds, with JSON.stringify and gzipSync on the event loop. No request starts it. Fix: Take saveSnapshot off the loop. | 23 to 899 | 75% is node on app-1 "waiting for a CPU, taken by clang++-19", an unrelated compiler. saveSnapshot comes second, at 24%. The machine was overloaded, so that wait was probably real. | MISLEADING |
