{{- if .Values.discovery.selector }}
{{- $here := include "here" . | fromJson }}
{{- if include "hasPeers" . }}
  {{- if not $here.guests }}{{ fail "with `discovery`, give each of `regions` some `guests`: every agent needs a lease on the links" }}{{ end }}
  {{- if lt (add $here.schedulers ($here.gates | default 2)) 3 }}{{ fail "`discovery` needs three schedulers and gates together in each region, which host the recorders" }}{{ end }}
{{- else if lt (int $here.schedulers) 3 }}{{ fail "`discovery` needs three schedulers, which host the recorders" }}
{{- end }}
{{- $namespace := .Values.discovery.namespace | default .Release.Namespace }}
{{- $labels := list }}
{{- range $key, $value := .Values.discovery.selector }}{{ $labels = append $labels (printf "%s=%v" $key $value) }}{{ end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: discovery
spec:
  replicas: {{ .Values.discovery.replicas }}
  minReadySeconds: 10 # One that cannot list pods has exited by then.
  strategy: { rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 } }
  selector: { matchLabels: { app: lanternfall, role: discovery } }
  template:
    metadata:
      labels: { app: lanternfall, role: discovery }
      annotations:
        lanternfall/fleet-digest: {{ include "fleetDigest" . }}
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "spread" "discovery" | nindent 6 }}
      {{- include "steady" . | nindent 6 }}
      serviceAccountName: discovery
      terminationGracePeriodSeconds: {{ add .Values.pods.drainSeconds 40 }}
      containers:
        - name: agents
          {{- include "container" . | nindent 10 }}
            - { name: LANTERNFALL_DRAIN_SECONDS, value: {{ quote .Values.pods.drainSeconds }} }
            {{- with .Values.discovery.keySecret }}
            - { name: VLLM_API_KEY, valueFrom: { secretKeyRef: {{ toJson . }} } }
            {{- end }}
          args:
            - discover
            - --selector={{ join "," $labels }}
            - --namespace={{ $namespace }}
            - {{ printf "--engine=%s" .Values.discovery.url | quote }}
            - --kubernetes=/etc/lanternfall/places/places.json
            - --replicas=app=lanternfall,role=discovery
            - --name=$(POD_NAME)
            - --region={{ .Values.region }}
            - --host=$(POD_IP)
            - --state=/var/lib/lanternfall
          lifecycle:
            preStop: { sleep: { seconds: 30 } } # Meanwhile the other replicas start agents for its engines.
          resources: {{ toJson .Values.discovery.resources }}
          volumeMounts:
            {{- include "mounts" . | nindent 12 }}
            - { name: places, mountPath: /etc/lanternfall/places, readOnly: true }
      volumes:
        {{- include "secretVolume" . | nindent 8 }}
        - { name: state, emptyDir: {} }
        - { name: places, configMap: { name: places } }
---
{{ include "budget" "discovery" }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: discovery
{{- range list .Release.Namespace $namespace | uniq }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: { name: {{ $.Release.Namespace }}-discovery, namespace: {{ quote . }} }
rules:
  - { apiGroups: [""], resources: [pods], verbs: [list, watch] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: { name: {{ $.Release.Namespace }}-discovery, namespace: {{ quote . }} }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $.Release.Namespace }}-discovery }
subjects:
  - { kind: ServiceAccount, name: discovery, namespace: {{ quote $.Release.Namespace }} }
{{- end }}
{{- end }}
