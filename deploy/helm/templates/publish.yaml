# Writes the fleet to the store. An upgrade does that first, so a fleet that is refused changes nothing, and nodes
# that restart read the new one. An install cannot, since it has no store yet. It has the hook all the same, since
# a rollback runs the hooks of the revision that it returns to.
{{- if gt (len (include "fleet" .)) 260000 }}
{{- fail "the fleet is over the 256 KiB that an annotation holds. List fewer `fleet.tenants`, and add the rest with `lanternfall tenants add`" }}
{{- end }}
{{- range $isHook := list true .Release.IsUpgrade | uniq }}
{{- with $ }}
---
apiVersion: batch/v1
kind: Job
metadata:
  {{- if $isHook }}
  name: publish
  annotations: { helm.sh/hook: "pre-upgrade,pre-rollback" }
  {{- else }}
  name: publish-{{ toJson .Values | sha256sum | trunc 8 }} # A Job cannot be changed.
  {{- end }}
spec:
  backoffLimit: {{ ternary 0 20 $isHook }}
  podFailurePolicy: # Only exit 2 means that nothing was written. A retry after that could undo a later publication.
    rules:
      - action: FailJob
        onExitCodes: { operator: NotIn, values: [2] }
  template:
    metadata:
      labels: { app: lanternfall, role: publish }
      annotations:
        lanternfall/fleet: {{ include "fleet" . | quote }}
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "steady" . | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: Never
      containers:
        - name: publish
          {{- include "container" . | nindent 10 }}
            - { name: LANTERNFALL_ALLOW_SILENT, value: "1" } # Or one dead node would fail every upgrade.
          args: [publish, --fleet=/etc/lanternfall/fleet/fleet.json]
          resources:
            requests: { cpu: 100m, memory: 512Mi }
          volumeMounts:
            {{- include "mounts" . | nindent 12 }}
            - { name: models, mountPath: /models, readOnly: true }
            - { name: fleet, mountPath: /etc/lanternfall/fleet, readOnly: true }
      volumes:
        {{- include "secretVolume" . | nindent 8 }}
        {{- include "modelVolume" . | nindent 8 }}
        - { name: state, emptyDir: {} }
        - name: fleet
          downwardAPI:
            items: [{ path: fleet.json, fieldRef: { fieldPath: "metadata.annotations['lanternfall/fleet']" } }]
{{- end }}
{{- end }}
