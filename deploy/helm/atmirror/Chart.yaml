apiVersion: v2
name: atmirror
description: A verified mirror of the AT Protocol network
version: 0.1.0
kubeVersion: ">=1.25.0-0"
