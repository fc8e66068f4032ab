{{- $count := len (include "here" . | fromJson).stores }}
{{- $name := include "storeName" . }}
{{- if include "hasPeers" . }}
# So that copying keeps within the links' shares before any fleet is published.
apiVersion: v1
kind: ConfigMap
metadata:
  name: links
data:
  fleet.json: {{ omit (include "fleet" . | fromJson) "tenants" | toJson | quote }}
---
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  replicas: {{ $count }}
  serviceName: store
  podManagementPolicy: Parallel # A new store needs all of its nodes.
  minReadySeconds: 10
  selector: { matchLabels: { app: lanternfall, role: store } }
  template:
    metadata:
      labels: { app: lanternfall, role: store }
      annotations:
        lanternfall/settings-digest: {{ include "storeDigest" . | quote }}
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "spread" "store" | nindent 6 }}
      {{- include "steady" . | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: store
          {{- include "container" . | nindent 10 }}
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            {{- range until $count }}
            - { name: STORES_{{ . }}, value: {{ include "stores" (list $ .) | quote }} }
            {{- end }}
          envFrom: {{ toJson .Values.store.envFrom }}
          # Each node lists itself first. Kubernetes fills in the index, and the shell that node's list.
          command: [sh, -c, 'exec lanternfall store --store="$STORES_$(INDEX)" "$@"', sh]
          args:
            - --name={{ $name }}
            - --monitor-port=8222
            - --state=/var/lib/lanternfall
            {{- with .Values.store.archive }}
            - {{ printf "--archive=%s/%s" (trimSuffix "/" .) $name | quote }}
            {{- end }}
            {{- if include "hasPeers" . }}
            - --fleet=/etc/lanternfall/links/fleet.json
            {{- end }}
          ports:
            - { name: clients, containerPort: 4222 }
            - { name: routes, containerPort: 6222 }
            - { name: monitor, containerPort: 8222 }
          # Ready means caught up, so that a rollout waits for it. The clients' port is open long before that.
          readinessProbe: { httpGet: { path: /healthz, port: monitor }, periodSeconds: 5, timeoutSeconds: 5 }
          livenessProbe: { tcpSocket: { port: clients }, timeoutSeconds: 5, failureThreshold: 15 }
          resources: {{ toJson .Values.store.resources }}
          volumeMounts:
            {{- include "mounts" . | nindent 12 }}
            {{- if include "hasPeers" . }}
            - { name: links, mountPath: /etc/lanternfall/links, readOnly: true }
            {{- end }}
      volumes:
        {{- include "secretVolume" . | nindent 8 }}
        {{- if include "hasPeers" . }}
        - { name: links, configMap: { name: links } }
        {{- end }}
  {{- include "disk" (list . .Values.store.storage) | nindent 2 }}
---
apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A node cannot become ready until its peers can find it.
  selector: { app: lanternfall, role: store }
---
{{- if eq $count (len (include "storeNodes" . | fromJsonArray)) }}
{{ include "budget" "store" }}
{{- else }}{{/* A budget cannot span clusters, and two regions' drains together could take the majority. */}}
{{ include "budget" "store" | replace "maxUnavailable: 1" "maxUnavailable: 0" }}
{{- end }}
