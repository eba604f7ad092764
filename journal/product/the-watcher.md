# The watcher

**Problem.** A node that is switched off leaves its host's stream open. Results after that are stored, but stay provisional until someone runs `retire`. No timer may do that by default, since a host that is only cut off still has events to send. Kubernetes knows more than a timer: whether the machine is gone.

## It asks, and keeps no watch

The plan was a watch on Nodes. A deletion is an event, though, and the decision needs a state: "this host is overdue, and no Node stands for it".

| Option | Verdict |
|---|---|
| Watch Nodes, and remember which ids ran on which | It must store that map, since it often runs on the node that dies. It needs `list`, `watch` and a ConfigMap to write, must handle 410 Gone, and misses a node that lives and dies while it is down |
| List all Nodes now and then | 5,000 Nodes are tens of megabytes each time |
| Ask stitch for the overdue hosts every 5 s, and `get` the Node of each (chosen) | No state, no cache that can be stale, one verb. A calm cluster costs the API server nothing. A broken connection only delays it |

The test still breaks and resumes its link to the API server, and deletes Nodes meanwhile.

## Which hosts are Nodes

With no memory, "there is no Node of that name" is also true of a silent VM that was never a Node. So the fact is recorded: the chart's collectors have `--pool`, whose hash is stored with each stream, and the watcher sees only its own pool.

## A Node of that name exists

| Case | Fact | Retired |
|---|---|---|
| Unreachable, or rebooting | The Node is older than the silence | No |
| Its object was deleted, and its kubelet made it again | The Node's `bootID` is that of the silent stream | No |
| A new machine, with a new Node | The Node is younger than the silence. Its age is taken from the API server's own `Date`, so no two clocks are compared | Yes |
| A new machine that took over the old Node | Another id of the pool sends under that name | Yes |

**A wrong guess.** The first test killed its collectors, and the cluster itself then ended the old stream as `replaced`. So the last rule looked needless, and was deleted. But the cluster does that only if the old connection hung up, which a machine that loses power never does. The rule went back in, and the test now freezes its collectors.

A 404 counts only if its body is the API server's own, about a Node.

## Its right

A certificate with a new role was the obvious way. But the authority's key is thrown away, so every installed cluster would have had to replace its certificates before the watcher could be on by default. The operator's token may read everything. So there is a third token, which the chart makes. `helm template` cannot look up the old one and makes another at each run, so both sides read the file for each request.
