{{/* The start of every pod's spec. */}}
{{- define "pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* Empty unless that pod is ready. */}}
{{- define "isReady" -}}
{{ range dig "status" "conditions" list . }}{{ if and (eq .type "Ready") (eq .status "True") }}true{{ end }}{{ end }}
{{- end }}

{{/* Spreads a role's pods over machines and zones. */}}
{{- define "spread" -}}
topologySpreadConstraints:
  {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector: { matchLabels: { app: lanternfall, role: {{ $ }} } }
  {{- end }}
{{- end }}

{{/* Where a node that is no engine may run. It ends inside `affinity`, so more rules may follow. */}}
{{- define "steady" -}}
{{- $steady := .Values.steady | default dict -}}
nodeSelector: {{ toJson ($steady.nodeSelector | default dict) }}
tolerations: {{ toJson ($steady.tolerations | default list) }}
priorityClassName: {{ $steady.priorityClassName | default "" | quote }}
{{- $unlabelled := list }}
{{- range $key, $value := dict "karpenter.sh/capacity-type" "spot" "eks.amazonaws.com/capacityType" "SPOT"
  "cloud.google.com/gke-spot" "true" "cloud.google.com/gke-preemptible" "true" "kubernetes.azure.com/scalesetpriority" "spot" }}
  {{- $unlabelled = append $unlabelled (dict "key" $key "operator" "NotIn" "values" (list $value)) }}
{{- end }}
{{- /* A Node is outside a selector if it lacks any one of its labels. */}}
{{- $place := get (include "places" . | fromJson) .Values.region }}{{ $terms := list }}
{{- range $key, $value := $place.spot_nodes }}
  {{- if ne $value (get ($place.on_demand_nodes | default dict) $key) }}
    {{- $terms = append $terms (dict "matchExpressions" (append $unlabelled (dict "key" $key "operator" "NotIn" "values" (list $value)))) }}
  {{- end }}
{{- end }}
{{- $terms = $terms | default (list (dict "matchExpressions" $unlabelled)) }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace "scheduler" }}
affinity:
  {{- if eq (toString $steady.offSpot) "false" }}
  nodeAffinity: {}
  {{- else if or $steady.offSpot (not $running) (contains "nodeSelectorTerms" (toJson $running.spec)) }}
  nodeAffinity: { requiredDuringSchedulingIgnoredDuringExecution: { nodeSelectorTerms: {{ toJson $terms }} } }
  {{- else }}
  nodeAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      {{- range $terms }}
      - { weight: 100, preference: {{ toJson . }} }
      {{- end }}
  {{- end }}
{{- end }}

{{/* As `steady`, for the roles that host the recorders, no two of which should be lost together. */}}
{{- define "recordersApart" -}}
{{ include "steady" . }}
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: {{ include "recorders" . }} }
{{- end }}

{{- define "recorders" -}}
{ matchLabels: { app: lanternfall }, matchExpressions: [{ key: role, operator: In, values: [scheduler, controller, link] }] }
{{- end }}

{{/* The start of each of our containers. It ends inside `env`, so more variables may follow. */}}
{{- define "container" -}}
image: {{ required "`image` must name your build of deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
env:
  - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
  - { name: LANTERNFALL_STORE, value: {{ include "stores" (list . 0) | quote }} }
  - { name: LANTERNFALL_SECRET_FILE, value: /etc/lanternfall/secret/SECRET }
  {{- if (.Values.tls).enabled }}
  - { name: LANTERNFALL_TLS, value: /etc/lanternfall/tls }
  {{- end }}
{{- end }}

{{- define "mounts" -}}
- { name: state, mountPath: /var/lib/lanternfall }
- { name: secret, mountPath: /etc/lanternfall/secret, readOnly: true }
{{- if (.Values.tls).enabled }}
- { name: tls, mountPath: /etc/lanternfall/tls, readOnly: true }
{{- end }}
{{- end }}

{{- define "secretVolume" -}}
- { name: secret, secret: { secretName: {{ .Values.existingSecret | default "lanternfall" | quote }} } }
{{- if (.Values.tls).enabled }}
- name: tls
  secret:
    secretName: {{ .Values.tls.existingSecret | default "lanternfall-tls" | quote }}
    items: [{ key: tls.crt, path: ca.pem }, { key: tls.crt, path: cert.pem }, { key: tls.key, path: key.pem }]
{{- end }}
{{- end }}

{{/* `--reuse-values` ignores this chart's defaults, so `tls` may be absent. */}}
{{- define "scheme" }}HTTP{{ if (.Values.tls).enabled }}S{{ end }}{{ end }}

{{- define "modelVolume" -}}
- {{ merge (dict "name" "models") (.Values.modelVolume | default (dict "persistentVolumeClaim" (dict "claimName" "models" "readOnly" true))) | toJson }}
{{- end }}

{{/* The last arguments of `lanternfall node`, and then its ports and the probes that restart it. */}}
{{- define "node" }}
  - --region={{ .Values.region }}
  - --host=$(POD_IP)
  - --port=7000
  - --http-port=8000
  - --state=/var/lib/lanternfall
  - --log-to-stdout
ports:
  - { name: http, containerPort: 8000 }
  - { name: peers, containerPort: 7000 }
{{- /* /live depends on no other node, so their outage restarts nothing. */}}
startupProbe: { httpGet: { path: /live, port: http, scheme: {{ include "scheme" $ }} }, periodSeconds: 2, failureThreshold: 150 }
livenessProbe: { httpGet: { path: /live, port: http, scheme: {{ include "scheme" $ }} }, timeoutSeconds: 5, failureThreshold: 6 }
{{- end }}

{{/* A StatefulSet's disk. Takes the root, and the size. */}}
{{- define "disk" -}}
volumeClaimTemplates:
  - metadata: { name: state }
    spec:
      accessModes: [ReadWriteOnce]
      resources: { requests: { storage: {{ index . 1 }} } }
      {{- with (index . 0).Values.storageClass }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{/* Lets one of a role's pods be evicted at a time. The schedulers' budget covers every recorder. */}}
{{- define "budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ . }}
spec:
  {{- if ne . "pod" }}{{/* The controller keeps that one's `minAvailable`. */}}
  maxUnavailable: 1
  {{- end }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- if eq . "scheduler" }}
  selector: {{ include "recorders" . }}
  {{- else }}
  selector: { matchLabels: { app: lanternfall, role: {{ . }} } }
  {{- end }}
{{- end }}
