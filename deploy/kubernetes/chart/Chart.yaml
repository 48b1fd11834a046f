apiVersion: v2
name: fenceline
description: Fenceline's log nodes, feeders and agents. docs/deployment.md has the steps.
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"
