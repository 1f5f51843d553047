apiVersion: v2
name: gtflow
description: A gtflow cluster of servers and workers. See docs/guides/kubernetes.md.
type: application
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.30.0-0"
