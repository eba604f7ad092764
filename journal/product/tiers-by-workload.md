# Default tiers are workloads

**Problem.** A tier was named after its program, so on Kubernetes every JVM service was the one tier `java`.

| Name | Why not, or why |
|---|---|
| The Deployment, from the API | The collector would need a token |
| The pod's name, less its suffix | A guess: Deployments, Jobs and StatefulSets each add another kind |
| `namespace/container`, or the service (chosen) | The kubelet's links state both, and they are the same on all replicas |

- The collector's own unit is no workload. Otherwise `stitch record -- COMMAND` in a CI job or a pod would put all in one tier.
- A Docker container's own name is often random or numbered, so only Compose's labels count.
- The kubelet links a log only after the container has started. We looked again after 5 s, which would now be 5 s under the wrong tier. The pause starts at nothing, and grows with the container's age.
- With cgroup v1, the service was sought only in the longest path. The first real test failed on a machine whose longest was the memory hierarchy's.

**What it costs.** nginx and PHP in one container, or all programs under supervisord, become one tier. We considered adding the program's name once a workload has two that serve. Then a helper's first
connection would rename a tier in mid-life, which looks like traffic that stops. A rule or `--tier-by-program` parts them.
