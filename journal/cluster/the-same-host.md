# One rule for "the same host"

**Problem.** 0.6.0 gave hosts [ids](host-identity.md), but only `retire`, `revoke` and the gate used them. The enroller, the list of what is missing, the absences and the deep audit still compared names, each in its own way. Two outside checks found six bugs there.

## Why the id alone is not the rule

The first plan was to replace each name by the id. It fails in three ordinary cases:

- A disk image gives one key to every machine. Each new node of a group would "return" for the last one that was stopped, and invent unwatched time.
- A pod that restarts on an empty spool has a new key. Its unwatched time would go unnamed, which 0.6.0 got right.
- Replays and collectors up to 0.5.0 have no key.

So `IsSameHost` asks that two of key, name and machine agree. No ordinary event changes more than one. A name that two collectors have used at one time has no vote, and an unknown machine votes yes.

`HostId` is a type of its own, so it cannot be mixed up with a stream, an enrolment or the hash of a name. `HostTraits` keeps the three private, so code that holds one can compare it only by that rule. Names are still plain strings in the protocol's messages, since they are printed and operators type them. So a new comparison of `tenure.host()` would still compile.

## What a name alone may still do

It ends the `missing` period and the absence of a host that the cluster has *given up*, if the new machine began after that host was last heard. Without this, each node that is recreated under its name would put a note on an hour of answers. That time is kept apart from the host's own return (`name_taken_at` and `succeeded_at`), so a host that does come back is listed as missing until it did.

## Cost

- A collector that is killed, and replaced from another machine with an empty spool, was ended after 5 s. It is now awaited like any silent host, as the manual said all along. Results stay provisional until it is retired.
- A former tenure keeps its machine: 11 bytes. A stopped host takes about 20 more in the catalog. Both are optional, so earlier records are read by name. The first is in the state, which a rebuild restores.

## Left

- A clone with the same key *and* name that starts while its original is stopped passes for a spool that has moved.
- A clone that keeps the firmware's id still passes for a reboot. Parking the stream in place of ending it was considered, and not built: every real reboot would then count its crash a day late, or wait for an operator.
- A collector that ends cleanly while etcd is down is still awaited like a dead host. Its events are only in its spool, so giving it up would make its requests final in pieces. No fix was built.
- `ending`, the gaps and the successor's marks still change outside the table in `life.cc`.
