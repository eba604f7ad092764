apiVersion: v2
name: stitch
description: Finds the tier, thread or lock that made requests slow, from kernel events
version: 0.0.0  # tools/package sets both versions.
appVersion: 0.0.0
kubeVersion: ">=1.30.0-0"
