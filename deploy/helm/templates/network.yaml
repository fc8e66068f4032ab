# Nodes find each other through the store, by pod address. This only gives the StatefulSets a domain.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  selector: { app: lanternfall }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: api
spec:
  podSelector: { matchLabels: { app: lanternfall, role: scheduler } }
  ingress:
    - ports: [{ port: 8000 }]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lanternfall
spec:
  podSelector: { matchLabels: { app: lanternfall } }
  ingress:
    - from: [{ podSelector: { matchLabels: { app: lanternfall } } }]
    {{- with .Values.monitors }}
    - { ports: [{ port: 8000 }], from: {{ toJson . }} }
    {{- end }}
