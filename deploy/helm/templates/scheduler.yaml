# A StatefulSet, since a scheduler's name picks its cell, and says whether it hosts a recorder.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: scheduler
spec:
  replicas: {{ (include "here" . | fromJson).schedulers }}
  serviceName: nodes
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector: { matchLabels: { app: lanternfall, role: scheduler } }
  template:
    metadata:
      labels: { app: lanternfall, role: scheduler }
      annotations:
        lanternfall/fleet-digest: {{ include "fleetDigest" . }}
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "spread" "scheduler" | nindent 6 }}
      {{- include "recordersApart" . | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: {{ add .Values.scheduler.drainSeconds 20 }} # With the sleep, and its last records.
      containers:
        - name: node
          {{- include "container" . | nindent 10 }}
            - { name: LANTERNFALL_DRAIN_SECONDS, value: {{ quote .Values.scheduler.drainSeconds }} }
          args:
            - node
            - scheduler
            - --name={{ .Values.region }}-$(POD_NAME)
          {{- include "node" . | indent 10 }}
          # It listens only once it has the keys and the pods. With /health, the loss of every engine would empty
          # the Service, and clients would get no answer in place of a 503.
          readinessProbe: { httpGet: { path: /live, port: http, scheme: {{ include "scheme" $ }} }, periodSeconds: 2, timeoutSeconds: 2 }
          lifecycle:
            preStop: { sleep: { seconds: 5 } } # For load balancers to notice.
          resources: {{ toJson .Values.scheduler.resources }}
          volumeMounts:
            {{- include "mounts" . | nindent 12 }}
            - { name: models, mountPath: /models, readOnly: true }
      volumes:
        {{- include "secretVolume" . | nindent 8 }}
        {{- include "modelVolume" . | nindent 8 }}
  {{- include "disk" (list . .Values.scheduler.storage) | nindent 2 }}
---
apiVersion: v1
kind: Service
metadata:
  name: api
spec:
  selector: { app: lanternfall, role: scheduler }
  ports:
    - { name: {{ include "scheme" . | lower }}, port: {{ if (.Values.tls).enabled }}443{{ else }}80{{ end }}, targetPort: http }
---
{{ include "budget" "scheduler" }}
