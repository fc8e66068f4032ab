# Nodes find each other through the store, by pod address. This only gives the StatefulSets a domain.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  selector: { app: lanternfall }
---
# Every open port asks for a key, except /health, /live, /metrics and /tokenize. NATS's monitor does not, so it is shut.
# Add `from` to each rule once you know your regions' address ranges.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lanternfall
spec:
  podSelector: { matchLabels: { app: lanternfall } }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 8000 }]
    - ports: [{ port: 7000 }, { port: 4222 }, { port: 6222 }]
