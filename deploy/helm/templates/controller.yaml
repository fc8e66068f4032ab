{{- if not .Values.discovery.selector }}
{{- $own := include "controllers" . | fromJson }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: controller
spec:
  replicas: {{ $own.count }}
  ordinals: { start: {{ $own.first }} }
  serviceName: nodes
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: lanternfall, role: controller } }
  template:
    metadata:
      labels: { app: lanternfall, role: controller }
      annotations:
        lanternfall/fleet-digest: {{ include "fleetDigest" . }}
        lanternfall/sizing-digest: {{ cat (include "places" .) (toJson .Values.fleet.sizing) | sha256sum | quote }}
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "spread" "controller" | nindent 6 }}
      {{- include "recordersApart" . | nindent 6 }}
      serviceAccountName: controller
      containers:
        - name: node
          {{- include "container" . | nindent 10 }}
          args:
            - node
            - controller
            - --name=$(POD_NAME)
            - --sizer={{ .Values.controller.sizer }}
            - --kubernetes=/etc/lanternfall/places/places.json
          {{- include "node" . | indent 10 }}
          readinessProbe: { httpGet: { path: /health, port: http, scheme: {{ include "scheme" $ }} }, periodSeconds: 2, timeoutSeconds: 2 }
          resources: {{ toJson .Values.controller.resources }}
          volumeMounts:
            {{- include "mounts" . | nindent 12 }}
            - { name: places, mountPath: /etc/lanternfall/places, readOnly: true }
            {{- if include "hasPeers" . }}
            - { name: access, mountPath: /etc/lanternfall/access, readOnly: true }
            {{- end }}
      volumes:
        {{- include "secretVolume" . | nindent 8 }}
        - { name: places, configMap: { name: places } }
        {{- if include "hasPeers" . }}
        - { name: access, secret: { secretName: access } }
        {{- end }}
  {{- /* The first controller hosts a recorder. */}}
  {{- include "disk" (list . .Values.controller.storage) | nindent 2 }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: controller
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: controller
rules:
  - { apiGroups: [""], resources: [pods], verbs: [list, watch, create, delete] }
  - { apiGroups: [""], resources: [podtemplates], verbs: [get] }
  - { apiGroups: [""], resources: [configmaps], resourceNames: [pod-book], verbs: [get, patch] }
  - { apiGroups: [""], resources: [configmaps], verbs: [create] }
  - { apiGroups: [policy], resources: [poddisruptionbudgets], resourceNames: [pod], verbs: [get, patch] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: controller
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: controller }
subjects:
  - { kind: ServiceAccount, name: controller }
  {{- if include "hasPeers" . }}
  - { kind: ServiceAccount, name: peer-controller } # The other regions' controllers. join-regions.sh makes it.
  {{- end }}
{{- if ne (toJson (get (include "places" . | fromJson) .Values.region).notice_taints) "[]" }}
---
# To see the taints by which a cloud's notice reaches a Node.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: lanternfall-nodes-{{ .Release.Namespace }}
rules:
  - { apiGroups: [""], resources: [nodes], verbs: [list, watch] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: lanternfall-nodes-{{ .Release.Namespace }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: lanternfall-nodes-{{ .Release.Namespace }} }
subjects:
  - { kind: ServiceAccount, name: controller, namespace: {{ .Release.Namespace | quote }} }
  {{- if include "hasPeers" . }}
  - { kind: ServiceAccount, name: peer-controller, namespace: {{ .Release.Namespace | quote }} }
  {{- end }}
{{- end }}
{{- end }}
