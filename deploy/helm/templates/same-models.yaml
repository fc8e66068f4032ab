{{- /* Engines with other files would be refused, so a rollout would end those that serve and replace none. */}}
{{- $volume := include "modelVolume" . | fromYamlArray | first }}
{{- $serving := dict }}{{/* By folder: another volume from which a ready pod has it. */}}
{{- range $pod := (lookup "v1" "Pod" .Release.Namespace "").items }}
  {{- $own := .metadata.annotations | default dict }}
  {{- range $model := $.Values.models }}
    {{- if and (eq (get $own "lanternfall/model") (toString .name)) (include "isReady" $pod) }}
      {{- range $pod.spec.volumes }}
        {{- /* The annotation lacks the defaults that Kubernetes adds. */}}
        {{- if and (eq .name "models") (ne (dig "lanternfall/model-volume" (toJson .) $own) (toJson $volume)) }}
          {{- $_ := set $serving $model.folder . }}
        {{- end }}
      {{- end }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if and $serving (not .Values.discovery.selector) }}
{{- $folders := keys $serving | sortAlpha }}
# Refuses the upgrade, before anything has changed, unless the new `modelVolume` has the files that are being served.
apiVersion: batch/v1
kind: Job
metadata:
  name: same-models
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: { app: lanternfall, role: publish }
    spec:
      {{- include "pod" . | nindent 6 }}
      {{- include "steady" . | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: Never
      containers:
        - name: compare
          {{- include "container" . | nindent 10 }}
          command: [python3, -m, lanternfall.providers.same_models]
          args:
            {{- range $number, $folder := $folders }}
            - {{ printf "/served/%d-volume/%s" $number $folder | quote }}
            - {{ printf "/models/%s" $folder | quote }}
            {{- end }}
          resources:
            requests: { cpu: 500m, memory: 512Mi }
          volumeMounts:
            - { name: models, mountPath: /models, readOnly: true }
            {{- range $number, $_ := $folders }}
            - { name: served-{{ $number }}, mountPath: /served/{{ $number }}-volume, readOnly: true }
            {{- end }}
      volumes:
        {{- include "modelVolume" . | nindent 8 }}
        {{- range $number, $folder := $folders }}
        - {{ merge (dict "name" (printf "served-%d" $number)) (get $serving $folder) | toJson }}
        {{- end }}
{{- end }}
