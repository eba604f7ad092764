"""Kubernetes for tests: a control plane on loopback, and nodes that are emulated guests.

A kubelet rewrites its machine's cgroups and firewall, so it runs only in a guest. The guests reach
each other and the API server, and nothing else.
"""
