# Who may change a cluster, and replacing its keys

## Without TLS, any local user could drain a stitcher

| Option | Verdict |
|---|---|
| A Unix socket for changes | `--cluster HOST:PORT` would stop working for `drain`, and stitchers' own calls, which can do more harm, would stay open |
| A secret file in the data folder | The operator must find it, and every stitcher needs the same one |
| Ask the kernel who owns the other end's socket | No new flag, and it covers every `peer.` call. Chosen |

One `sock_diag` lookup for each connection gives the owner. The kernel reports a socket that its process has closed as root's, so a caller could send and
close at once; only an established socket with an inode counts. etcd on loopback has no such check, which docs/security.md lists.

## Replacement left the old authority trusted

The manual gave two steps, and lacked the third that drops the old authority. `stitch certs --replaces` now writes all three as whole sets, so that nobody edits a PEM file.

Files are looked at when they are used, at most once a second. A signal would not reach a pod whose secret changed, and inotify would have to follow
Kubernetes' swapped links. Closing every connection at a reload was rejected, since it would cause a failover at each step. Open connections are verified again
against the new `ca.pem`, so only step 3 ends them. The first version did that only when a byte moved. The test then showed idle connections with old keys lingering, and the expiry metric with
them; a stitcher now sweeps its callers each second.

## Probes shut out by idle connections

The server refused the 257th connection. A higher limit only moves that point, and a second port changes every deployment. Now a newcomer closes the oldest connection that is
not in the middle of a question, and questions have a limit of their own, past which they get 503.

## A cut recording against a damaged length

A flipped bit in a batch's length can point past the end of the file, which looks like a cut and would drop every later batch in silence. The reader
tells them apart by looking for a whole batch, by its checksum, at the start of what is left.

## The `Host` header on loopback

With no token, the API takes only `localhost` or an IP address as its `Host`. Otherwise a web site could reach it by pointing its own name at 127.0.0.1.

## Revoking a reader

All readers shared one certificate, so a lost laptop meant a new set for every machine. `certs --reader` now makes one for each, signed by the hosts' authority, whose key is the only one that is kept.

| Where the list of serial numbers lies | For | Against |
|---|---|---|
| In the cluster's state, like revoked hosts | One command | A restore forgets it, and would need eras for readers too. It cannot change while etcd is down |
| A signed revocation list | Standard | The first authority's key is gone, so the shared certificates could not be listed |
| **A file beside `ca.pem`** | Outlives any restore, and travels and reloads like the certificates | It must be copied to each stitcher |
