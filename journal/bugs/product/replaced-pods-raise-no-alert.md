# Replaced pods raised no alert, and the unit refused a counter

**Found by** checking what our packaging assumes of Prometheus, systemd and Kubernetes.

| Assumed | In fact | Now |
|---|---|---|
| A stitcher keeps its `instance` | A replaced pod has a new address. If no replacement ever answered, `StitchDoesNotAnswer` stayed quiet | A clause by job alone. `tests/alerts_test.yml` has the case |
| A stitcher can count its page faults, to stay within `--memory` | `@system-service` lacks `perf_event_open`, so every packaged stitcher went by timers | The unit allows it. Pods still go by timers: the default seccomp profile wants a capability for it, and they have none |
| A StatefulSet replaces pods that fail | Not with the gate `MaxUnavailableStatefulSet` before 1.37, and old stitchers stop when a new one joins | The manual says to delete them all |
