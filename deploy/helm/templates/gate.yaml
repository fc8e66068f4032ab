{{- if include "hasPeers" . }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gate
spec:
  replicas: {{ (include "here" . | fromJson).gates | default 2 }}
  serviceName: nodes
  podManagementPolicy: Parallel
  minReadySeconds: 20 # A handover takes about 15 s.
  selector: { matchLabels: { app: lanternfall, role: link } }
  template:
    metadata:
      labels: { app: lanternfall, role: link }
      annotations:
        lanternfall/fleet-digest: {{ include "fleetDigest" . }}
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "spread" "link" | nindent 6 }}
      {{- include "recordersApart" . | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: node
          {{- include "container" . | nindent 10 }}
          args:
            - node
            - link
            - --name={{ .Values.region }}-$(POD_NAME)
          {{- include "node" . | indent 10 }}
          readinessProbe: { httpGet: { path: /live, port: http, scheme: {{ include "scheme" $ }} }, periodSeconds: 2, timeoutSeconds: 2 }
          resources: {{ toJson (.Values.gate).resources }}
          volumeMounts:
            {{- include "mounts" . | nindent 12 }}
      volumes:
        {{- include "secretVolume" . | nindent 8 }}
  {{- /* The first gate hosts a recorder. */}}
  {{- include "disk" (list . ((.Values.gate).storage | default "5Gi")) | nindent 2 }}
{{- end }}
