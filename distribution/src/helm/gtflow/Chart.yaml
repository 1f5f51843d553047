apiVersion: v2
name: gtflow
description: A gtflow cluster of servers and workers. See docs/guides/kubernetes.md.
type: application
version: 0.1.0
kubeVersion: ">=1.30.0-0"
