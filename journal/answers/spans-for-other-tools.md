# Spans that other tools understand, sent fast enough

**The problem.** A user's first month showed three gaps. No span had `http.route`, `db.*` or a successful status, so a tracing back end could not group or colour them. The exporter opened a connection for each 512 spans and sent them in turn. And a customer behind a CDN could not be found at all.

## The rate

`python3 -m lab.bench.export --seconds 15`: 126,843 spans by HTTPS, with 50 ms for each round trip. The builds ran alternately, on a machine with about one runnable task for each CPU.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 0.5.0, spans a second | 2,771 | 2,916 | 2,796 |
| Now | 61,038 | 65,930 | 70,152 |

By arithmetic, keeping the connection alone gives 512 / 50 ms, or 10,200. Sixteen connections allow 164,000. The run lasts two seconds, of which the start and the handshakes take a part; a third as many spans gave 47,800. The steps were not timed apart.

Options that were weighed, and not built:

| Option | Why not |
|---|---|
| Batches of 8,192 spans on one connection | About 3 MB each. nginx refuses 1 MB by default, and a batch that is too large is lost for good |
| HTTP/2, or gRPC | One connection would do, but it needs a second client, and proxies in between often speak only HTTP/1.1 |
| Each worker retries by itself | A receiver that says 429 would still get sixteen batches at a time. Now one thread retries, and nothing else is sent meanwhile |

Two kinds of receiver could be hurt by sixteen connections. One that closes each has often a listen queue of 5, so it gets four at most. One that serves a single kept connection would leave the others to time out for ever, so a failure to get any reply closes all idle ones. It is still slow, and needs `--connections 1`.

## Where the protocol is kept

`db.system.name` and `url.scheme` need the protocol, and a hop had none: only an error code told it.

| Option | Cost |
|---|---|
| Guess it from the operation's name | `select` is MySQL's or PostgreSQL's, and `GET` is Redis's |
| A byte in each hop and call | No flag bit was free. Through the rare fields it is seven bytes, and the slow path, for every hop |
| **Three bytes before the name in the route's label** | Labels are stored once for a host's window, so a hop grows by nothing. The encoder copies the name once |

A successful status would have been one more event for each reply if sent as errors are. It goes in five spare bits of the frame instead, which hold 200 to 214 and 300 to 315.

## Request ids

The id and the forwarded address ride in the object that already carries a request's trace id, so there is no new event. The address counts only at a request's root, since `--client` can then reject a request from its first hop alone. The id counts at any hop, since a gateway often makes it. An id that a server puts only in its reply, as Rails can, is not read.

## The check of conventions

`tests/conventions.py` takes names and allowed values from OpenTelemetry's own package, and has the required attributes from the published pages. Version 1.45 renamed three attributes. Two of the former names were in our manual, and back ends still draw service graphs from `peer.service`, so those two are sent as well. MongoDB's spans lack the required collection unless statements are named.

## Links between a request and its jobs

A span's ids follow from its request's id, so a link needs nothing else, unless that request is in a trace of the application's. Reading each producer's graph to find out would cost a read for each job. So a posting has a bit that says so, and only those graphs are read. That path has no test yet.

`show` searched for one request's jobs at a time, with several reads of the cluster. An export would have done that for every request that puts a message, so the search now takes a whole page of requests. Its cost was not measured. A span cannot be sent twice, so a job that ends after its producer was exported is linked one way only.
