# A certificate for each host, and named users

**Problem.** All collectors shared one certificate. Any one of 600 hosts could send as every other, and the only cure was a new set on all of them.

| Option | Why not, or why |
|---|---|
| Keep the authority's key, and issue by hand | Nodes of Kubernetes come and go with nobody there |
| A token for each host, inside the shared TLS | The shared key stays on every host for good |
| Self-signed keys, pinned in etcd | Every stitcher needs all of them at each handshake: a list to reload at every enrolment, or a lookup that fails when etcd is away |
| The collector enrols itself | It would keep the right to enrol, and its first start would need the cluster |
| `stitch enrol`, with stitchers signing (chosen) | The collector does not change. A handshake needs no lookup, and only the revoked ones are in the state |

- The hosts' authority is not the cluster's, because browsers may trust that one. Its key must not lie on every stitcher.
- What is revoked is an enrolment, not a serial number or a key. So a renewal cannot escape it, and nobody can get another's key revoked by enrolling it under a second name.
- No flag turns the shared certificate off. It dies with its set, and the new one need not be handed out.
- The check stands before the handlers, at the stitcher that has the connection, so relayed calls need no identity. It also reads each batch's header, since the slicer takes the host's name from there.
- A refused call fails as a lost one does. The collector logs the reason and spools, so a mistake costs time and no events.

The first end-to-end tests found two mistakes. A collector that got a new certificate stayed on its old connection, and was refused for ever. And enrolling into the folder of the shared certificate kept the shared key.

**Left open.** A host can still lie about its own connections, and about the time. The id of a stream that ended over a day ago is guarded only by being random.

## Users

| How the proxy proves itself | Why not, or why |
|---|---|
| Its address | On loopback or in a pod's network, others have it too |
| A signed token from the identity provider | Keys to fetch and a JOSE library, and each proxy has another form |
| A client certificate | Managed load balancers often cannot show one |
| A token of its own (chosen) | Every proxy can set a header |

The shared token must not name users, since Prometheus and scripts have it. Two values of the user's header are refused, because a proxy that appends would let the caller choose.
The page asks every second, so a repeated question is logged once a minute.
