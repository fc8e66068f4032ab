{{- $abroad := list }}
{{- range .Values.regions }}
  {{- if ne .name $.Values.region }}
    {{- range .networks | default nil | required (printf "%s needs `networks`, the ranges of its pods' addresses" .name) }}
      {{- $abroad = append $abroad (dict "ipBlock" (dict "cidr" .)) }}
    {{- end }}
  {{- end }}
{{- end }}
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
    {{- with $abroad }}
    - { ports: [{ port: 7000 }, { port: 8000 }, { port: 4222 }, { port: 6222 }], from: {{ toJson . }} }
    {{- end }}
    {{- with .Values.monitors }}
    - { ports: [{ port: 8000 }], from: {{ toJson . }} }
    {{- end }}
{{- if and $abroad .Values.discovery.selector }}
---
# The agents of one pod each take any free port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: discovery
spec:
  podSelector: { matchLabels: { app: lanternfall, role: discovery } }
  ingress:
    - from: {{ toJson $abroad }}
{{- end }}
