apiVersion: v2
name: sluice
description: A control plane for fleets of cells, each a small server with its own SQLite database
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
