apiVersion: v2
name: lanternfall
description: A router and autoscaler for vLLM, with one release for each region.
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.31.0-0"
