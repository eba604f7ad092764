# Hosts that are shut down or scaled away

**Problem.** A host that vanishes holds up final results and exports for 15 minutes. In a large fleet hosts leave every hour, so an ordinary shutdown must close the stream.

**What we found.** The collector needed no change. From `SIGTERM` to its whole process group until its last batch was acknowledged by three stitchers and it had ended took 60 to 80 ms, in four runs on a busy machine with an idle traced process.
It closes the stream before it takes its probes out. Its unit is ordered after `network.target` and a local stitcher, so systemd stops it before those. A guest test now shows that. Its first version used `systemctl stop` on both units, and the stream stayed open: that command stops them in the order given.

Under Kubernetes it depends on who sends that signal. We read the autoscalers' issue trackers, and ran none of them.

| Option | Verdict |
|---|---|
| Have the cluster autoscaler evict the pod, by its annotation | The pod tolerates every taint, so it would be made again, and open a new stream just before the node goes |
| Tolerate fewer taints, so that Karpenter evicts it | Tainted nodes would go untraced, with no sign |
| A critical priority class | A graceful shutdown would then end it together with the network's agents, and not before them |
| Leave it to the node's graceful shutdown (chosen) | The manual names the kubelet's setting, and `stitch retire` for nodes that are simply switched off |
