# Nodes find each other through the store, by pod address. This only gives the StatefulSets a domain.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  selector: { app: lanternfall }
---
# Only the schedulers' API is open to all. NATS's monitor asks for no key, so it is open to nobody.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: api
spec:
  podSelector: { matchLabels: { role: scheduler } }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 8000 }]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lanternfall
spec:
  podSelector: { matchLabels: { app: lanternfall } }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7000 }, { port: 8000 }, { port: 4222 }, { port: 6222 }]
      from:
        - podSelector: {} # This namespace.
        # An example, which admits nobody. List the pod ranges of your regions, and your operators' machines.
        - ipBlock: { cidr: 192.0.2.0/24 }
    - ports: [{ port: 8000 }] # For Prometheus.
      from:
        - namespaceSelector: { matchLabels: { kubernetes.io/metadata.name: monitoring } }
