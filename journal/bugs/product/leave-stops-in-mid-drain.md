# A pod that was scaled away could stop before its stitcher had drained

**Found by** a check of our assumptions against Kubernetes' and Gardener's sources.

**Causes.** Any 10 s of errors ended `chart leave`, though the kubelet does not renew the token of a pod that is ending. And the client sent no server name in TLS, so it never reached an API server behind a proxy that routes by name. The watcher and the other steps share that client.

**Fix.** Once the API server has said that the pod is scaled away, that answer stands until it gives another. Both HTTP clients send the name through one function.

**Cost.** If the release is removed while the API server cannot be asked, the pod drains until its grace period ends.

**Test.** `tests/test_leaving_pod.py`, against a stand-in. It was not run behind a real proxy or kubelet.
