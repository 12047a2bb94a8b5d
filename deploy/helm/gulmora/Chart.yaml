apiVersion: v2
name: gulmora
description: One site of a gulmora fleet
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
