image:
  repository: ""  # Where you pushed the image from `make package`.
  tag: ""  # By default the chart's version.
  pullSecrets: []

# Empty for the cluster's default. Every acknowledgement waits for a sync, so choose fast disks.
storageClass: ""

stitcher:
  replicas: 3  # If you lower this, those that go hand over their data first.
  # More stitchers, each bound to a zone, such as {eu-1a: 2, eu-1b: 2, eu-1c: 2}. Before Kubernetes
  # 1.35 only these know their zones.
  zones: {}
  cpu: 2
  memoryMiB: 2048
  diskGiB: 20  # It can be raised, if the storage class allows that.
  args: []  # More flags of `stitch serve`.
  podAnnotations: {}
  nodeSelector: {}

etcd:
  replicas: 3  # Fixed once installed: the certificate names the members.
  diskGiB: 4
  # Whether members with empty disks may found a cluster. By default only in the first release.
  # Set it yourself if you apply the output of `helm template`.
  bootstrap: null

collector:
  args: []  # More flags of `stitch collect`, such as --name-routes or --tier-rule=web=port:443.
  # Each node gets a certificate of its own, through the secret RELEASE-enrol. Otherwise all share
  # RELEASE-collector. It is off only because releases before 0.4.0 have no such secret.
  enrol: false
  # Treat the kubelet, the container runtime and the control plane as applications, with probes.
  traceKubernetes: false
  # With this class a collector gets a place on a full node, is not evicted, and is stopped after
  # the applications when its node shuts down.
  priorityClassName: system-node-critical
  spoolPath: /var/lib/stitch-collect  # On the node, so that a new pod sends what the last one left.
  # The collector gives up all of them at its start, to small children that parse nothing.
  capabilities: [BPF, PERFMON, SYS_PTRACE, DAC_READ_SEARCH, SYS_ADMIN, SYS_CHROOT]
  # Where SELinux is enforced, it hides other containers' programs. {type: spc_t} lifts that on
  # RHEL, and {type: control_t} on Bottlerocket.
  seLinuxOptions: {}
  resources:
    requests: {cpu: 200m, memory: 256Mi}  # No limit on CPU: a throttled collector loses events.
  nodeSelector: {kubernetes.io/os: linux}
  tolerations: [{operator: Exists}]

watcher:
  enabled: true  # It retires the hosts whose Nodes are gone.
