# Any local user could join a cluster, or write to its etcd

**Found by** the outside check of the operator's tools. That etcd was open had been a documented limit.

**How it showed.** The user `nobody` ran a plain `stitch serve --etcd`. It became a member, was sent other hosts' data and stopped the seal. With a member's address as `--advertise` it evicted root's stitcher.

**Cause.** A stitcher registers itself in etcd, which without TLS admits anyone. Between stitchers only the callee checked the user.

**Fix.** With neither `--certs` nor `--insecure`, etcd listens on Unix sockets that only its user can open. A companion process holds its two ports, asks the kernel who calls, and passes on
root, its own user and the package's. A stitcher also waits for the other end's greeting, and says nothing to another user's process.

| Option | Why not |
|---|---|
| etcd's passwords | They leave the peers' port open, and need a secret in every stitcher's settings |
| Certificates made by default | The same need, and `etcdctl` would stop working |
| A check in `stitch serve` | It stops the slip, and not `etcdctl` |
| `stitch etcd` as etcd's parent | Supervisors and fault tests signal etcd by that pid |

etcd takes only `unix://NAME:PORT`, as a file in its working directory. A socket in the data folder makes some programs fail to copy it, and one in `/tmp` stays behind after a kill. So the companion
opens each with `O_PATH`, unlinks it, and connects through `/proc/self/fd`.

**Cost.** One more process for each member, and one more hop on loopback. etcd must run as the stitchers' user, or be given `--insecure`.

**Not covered.** An etcd that the operator starts without `stitch etcd`. A process of another user that takes the port of a stopped etcd member and imitates it.

**Tests.** `test_without_certificates_another_user_cannot_reach_etcd` in `tests/test_etcd.py`, and `RawPort.AStitcherSaysNothingToAnotherUsersProcess`.

The check of this fix killed the companion, and etcd ran on out of reach. A pipe with `F_SETSIG` now has the kernel kill etcd then: `test_a_member_ends_with_its_second_process`.
