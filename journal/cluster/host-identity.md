# A host is its key, and its name is a label

**Problem.** Nine known issues had one cause: the cluster inferred who a host was from its name. Each order of rename, revoke and enrol needed a rule of its own, and the registrar had seven functions that asked about a name's history, three of them by reading etcd. On AWS a node's name is its address, so a reused name left the new node untraced.

## What the identity is

| Option | Verdict |
|---|---|
| The certificate's key | `stitch enrol` does not know the spool, a replaced key would be another host, and most clusters have no certificates |
| The firmware's id | Pods and several collectors share one, and some clones keep it |
| A key pair in the spool, with a signed challenge | Calls already travel inside mutual TLS or on loopback, so a challenge buys nothing |
| A secret in the spool, whose hash is the id (chosen) | One HMAC for each call |

The secret is the name of an empty file. The first design had it as contents, but a spool on a full disk keeps its counts in file names, and its next collector would then have had another key and been refused. The price is that the folder must not be listable, so the collector takes that right from others.

## What a certificate allows

0.5.0 promised that a host sends only as itself. Labels that are wholly free would have let any host pass for any other.

| Option | Verdict |
|---|---|
| Any name | Drops that promise |
| Always the certificate's name | Needs no lookup, but `--host` would be ignored until the host enrols again |
| Any name but one that others have enrolled, which is refused | Strands the spool that was made under it |
| The same, but filed as `NAME~ID` (chosen) | No live collector is refused for its name. The collector rewrites the headers, as it does for the clock |

An enrolment is now a key, and no longer a pair of key and name. So the check of a certificate is a pure function of the state, and a revoked name bars nobody.

## What stays with names

We meant to delete the rules of succession too, and kept them. They use a name only as a hint beside a proof of death: a missing lock on the same kernel, a new boot of the same machine, or a closed connection. Without the hint, a pod that restarts on an empty spool would hold up final results until somebody retired it. A different name also keeps a clone with the same firmware id from passing for a reboot. Replays have no spool, so they are still known by name, and so holders of the shared certificate can take each other's.

## The generated test

`Identity.NoOrderOfChanges...` plays ten random steps on up to five machines. Its first 12 seeds passed at once. Seed 136 then found that `revoke` did nothing, and said so with success, if a clone of the host had enrolled their common key under another name. The first test on real processes found the same mistake from another side: of two hosts with one certificate, only the later could be named by id.

Fresh seeds then failed about once in 200, each time because of clones, and the test was given four excuses. We had taken them for things that nothing can tell apart. In each case the collector knew the fact, and it was not sent or not used.

| Excuse | The fact |
|---|---|
| A clone ended the stream of an original that had never called | It runs on another machine. An heir that had opened the stream was believed all the same |
| A host that booted under another name passed for a clone | Its kernel booted on the same machine, after the stream's last batch. That replaces the comparison of names, and also tells a clone that keeps the firmware's id and booted while its original sent |
| A refused clone was not awaited while its twin sent, or once that was revoked | Each call now names its machine, and the refused are listed by host and machine |

The test also skipped destroying a clone while its twin was silent, since `retire` would have taken both. It now refuses, and lists their streams' ids.

A clone that keeps the firmware's id, and boots while its original is cut off, still passes for a reboot. The original then goes on in a new tenure, and loses no event.

One name rule stays: a collector with an *empty* spool takes the place of a dead one of its name. A proof of death does not say that the spool is gone. Without the name, the first collector up after a reboot would end the streams of its neighbours, whose spools come a second later.

## Followers of `otlp`

A follower's place was found by matching its headers against those of earlier runs, in local files. It now has an id, and the cluster keeps its place. With no `--id`, the id is the receiver, the filters and all headers. Leaving the headers out would have made two tenants share a place, and one of them skip data. So a new set of headers starts at the earliest place of its kind: repeats are harmless, and gaps are not. The file stays as a second copy, since etcd's other keys are not rebuilt, and it carries 0.5.0's place over.

A follower used to go over to a cluster with a new id at its addresses, because a lost etcd meant a new cluster. Now that [etcd is rebuilt](history-outlives-etcd.md) under the same id, it never does.

## Local readers

The kernel already told who owns the other end of a connection, for commands. It now does for questions and HTTP too. A token in the page's address would have broken the tutorial's link and every script. The groups `sudo` and `wheel` read by default, since their members can read the data folder anyway, and so the install guide needs no new step.
