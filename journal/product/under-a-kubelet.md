# The chart under a kubelet

**Problem.** The chart had been tested on an API server and under runc. A first trial under a kubelet, and a reading of Kubernetes' sources, showed fourteen faults. Three had been mended since by other work: a name can be used again, a collector's absence is told, and other users' servers get probes. The test now holds those too.

## The collector's start and end

**Ready.** It holds a lock on its spool folder while it traces, and a startup probe tests that. A file would outlive a crash, and a port would need `listen`, which its filter forbids. For systemd its deputy sends `READY=1`: a datagram socket in the confined process could have been aimed at any Unix socket. `ExecStartPost` with the same probe was rejected, since it breaks when a drop-in changes `--spool`.

**Last to stop.**

| Option | Verdict |
|---|---|
| A `preStop` sleep | It cannot know how long the applications need. If it uses all of the kubelet's time, the stream is closed while the network goes down. It also slows every update |
| A priority class of our own | The kubelet has only two phases by default, and any class but the critical ones is in the first |
| `system-node-critical` (chosen) | The second phase begins when the applications have ended. It also gives a place on a full node. [An earlier entry](../cluster/ordinary-shutdown.md) feared the network's agents, which stop in that phase too, but routes and rules outlive them. GKE wants a quota for it, which is only rendered, not tried |
| In the unit, `Before=basic.target` | A cycle with `After=network.target` wherever the network's manager is an ordinary service |
| In the unit, wait until no other stop job runs (chosen) | Whatever is left then is waiting for us |

**No surge.** A second pod could load its programs while the first still traces, and shrink an update's gap from seconds to a fraction of one. But with a critical priority, each update would then evict an application from every full node. The gap stays, and is told.

## What is not reported on

stitch left out its own program by inode, and each container has another. It now also goes by the names that our own package gives: `stitch`, `stitch-etcd` in the image, and `stitch-etcd.service`.

| For the kubelet and the runtime | Verdict |
|---|---|
| Trace only the pods' cgroup | Loses services on the node. The kubelet's health checks become `outside`, so a worker that has only those passes for a front tier |
| Only place no probes | `services` still had `containerd` as a tier that users call, and a port forward is still a request that never ends |
| `--agent`: no probes, accepted connections hidden, and counted as a server (chosen) | Health checks are `internal`, and nothing else of theirs shows. The names are the chart's settings, not the program's |

Two things showed only in the guest. `dbus` was a front tier with a p99 of 59 s, from the systemd cgroup driver, so it is on the list. And `runc init` still got probes: `/proc` has no name for its file, which it runs from a mount that is gone. The kernel's name for it is used first.

## Stitchers

**Removing one.** A drained pod restarted for ever, and a pod that was scaled away was never drained.

| Option | Verdict |
|---|---|
| Park a drained pod | Unready, it blocks node drains. Ready, it gets questions |
| A Helm hook that drains | Misses `kubectl scale` and `helm template` |
| A pod that ends asks whether it is still wanted, and drains itself if not. One that starts on a drained folder joins as new (chosen) | The StatefulSet is the only truth. It costs a token that lists StatefulSets |

Collectors name two Services and no pod. The headless one alone could tie a new collector to a stitcher that is still starting.

**Disks.** Keeping the old claim template by `lookup` would give each later stitcher a small disk and a large `--disk`. So a job enlarges the claims, after a dry run, and deletes the StatefulSet without its pods. Helm then makes it anew.

**Zones.** StatefulSets know nothing of each other, and a rolling update ignores disruption budgets. One set for all zones would have renamed every pod and claim. A moving `partition` conflicts with Helm 4's server-side apply in the middle of an update, just when a cure must be applied. So all sets but the first are `OnDelete`, and a roller evicts their pods in turn. Helm 4 cannot change an existing set to `OnDelete`, since the API server's default `rollingUpdate` stays even if it is given as null. The disks' job makes such sets anew.

**etcd.** It is ready once a linearizable read succeeds. etcd's own `/health` would need a port without TLS. Its peers refused a restarted pod until their DNS had its new address, so that check is off. It protected nothing: the stitchers' certificates are of the same authority, and pass it by having no names. That was not enough: one of two upgrades from 0.5.0 still had a member crash once, presumably because its old peers did check. So a member also waits, for up to a minute, until a peer admits it.

`--reuse-values` keeps the old chart's defaults too, so an upgrade from 0.5.0 would have lacked two capabilities and every new value. The templates allow for that, and a test compares the result with a new install.

## The test

Two emulated nodes, with the control plane outside them. Each request in the servers' logs must be in exactly one final result, or lie in a gap that `audit` lists for its host.

- With QEMU 7.2 and a thread for each CPU, the kernel died of `int3` as a collector attached its tracepoints. QEMU 10 has not.
- The first node does about 3,000 context switches a second, at 1 to 2 ms each. With four emulated CPUs its load reached 35, etcd timed out, and the retries made it worse. Eight will do, if they are real: given 2.3 cores by a busy machine, it collapsed again.
- Without high-resolution timers, and with etcd's heartbeat at 500 ms, it kept going on 2.8 cores. The two were not measured apart.
- Under emulation an upgrade left each node untraced for most of a minute: 232 of 922 requests in one run, and 199 of 837 in another. All lay in the gaps that `audit` listed.
