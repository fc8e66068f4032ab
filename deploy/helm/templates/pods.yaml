{{- if not .Values.discovery.selector }}
{{ include "budget" "pod" }}
{{- /* The first has no name. It is for pods that were made while the region listed no pools. */}}
{{- range $pool := concat (list dict) ((include "here" . | fromJson).pools | default list) }}
{{- range $.Values.models }}
{{- $engine := mergeOverwrite (deepCopy $.Values.engine) (deepCopy (.engine | default dict)) }}
{{- include "numbersAsText" $engine }}
{{- $variables := include "decidingVariables" $engine.env }}
{{- range $key, $value := $pool.engine }}
{{- if eq $key "args" }}{{ $value = concat $engine.args $value }}{{ end }}
{{- $_ := set $engine $key (deepCopy $value) }}
{{- end }}
{{- include "numbersAsText" $engine }}
{{- if regexMatch " (--data[-_]parallel[-_]size|-dp)[= ]([2-9]|1[0-9])" (cat "" (join " " $engine.args)) }}
{{- fail "`engine.args` may not have --data-parallel-size, since a pod's agent drives one rank. Run more pods instead" }}
{{- end }}
{{- $hasPlugin := ne (toString $engine.plugin) "false" }}
{{- $env := deepCopy $engine.env }}
{{- if $hasPlugin }}
{{- $_ := set $env "PYTHONPATH" (list (get $env "PYTHONPATH") "/run/engine/plugin" | compact | join ":") }}
{{- end }}
{{- with $engine.shelfGB }}
{{- if not $hasPlugin }}{{ fail "`engine.shelfGB` needs `engine.plugin`" }}{{ end }}
{{- $_ := set $env "LANTERNFALL_SHELF_GB" (toString .) }}
{{- end }}
{{- if ne (include "decidingVariables" $engine.env) $variables }}
{{- fail (printf "the `env` of the pool %s differs from `engine.env` in a variable that can change replies. A model's engines must agree on those" $pool.name) }}
{{- end }}
{{- include "checkFlags" (dict "namespace" $.Release.Namespace "model" (toString .name) "folder" .folder "engine" $engine) }}
---
# The controller makes this model's pods from this, and replaces them one by one when it changes.
apiVersion: v1
kind: PodTemplate
metadata:
  name: {{ include "templateName" . }}{{ with $pool.name }}.{{ . }}{{ end }}
template:
  metadata:
    labels: { app: lanternfall, role: pod{{ with $pool.name }}, lanternfall/pool: {{ quote . }}{{ end }} }
    annotations:
      lanternfall/model: {{ quote .name }}
      lanternfall/fleet-digest: {{ include "fleetDigest" $ }}
      lanternfall/model-volume: {{ include "modelVolume" $ | fromYamlArray | first | toJson | quote }}
  spec:
    {{- include "pod" $ | nindent 4 }}
    automountServiceAccountToken: false
    terminationGracePeriodSeconds: {{ add $.Values.pods.drainSeconds 20 }}
    nodeSelector: {{ toJson $engine.nodeSelector }}
    tolerations: {{ toJson $engine.tolerations }}
    initContainers:
      {{- if $hasPlugin }}
      - name: plugin
        image: {{ quote $.Values.image }}
        command: [cp, -R, /opt/lanternfall-vllm/., /run/engine/plugin]
        resources: {{ toJson $.Values.pods.resources }}
        securityContext:
          allowPrivilegeEscalation: false
          readOnlyRootFilesystem: true
          capabilities: { drop: [ALL] }
        volumeMounts:
          - { name: engine, mountPath: /run/engine }
      {{- end }}
      # As a sidecar, the engine starts before the agent, and is not told to stop until the agent has drained.
      - name: engine
        restartPolicy: Always
        image: {{ quote $engine.image }}
        command: {{ toJson $engine.command }}
        args:
          - {{ printf "--model=/models/%s" .folder | quote }}
          - {{ printf "--served-model-name=%s" .name | replace "$" "$$" | quote }}
          - --host=127.0.0.1
          - --port=8001
          - --enable-prompt-tokens-details
          - '--kv-events-config={"enable_kv_cache_events": true, "endpoint": "ipc:///run/engine/events", "replay_endpoint": "ipc:///run/engine/replay"}'
          {{- range $engine.args }}
          - {{ quote . }}
          {{- end }}
        env:
          - { name: VLLM_NIXL_SIDE_CHANNEL_HOST, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          {{- /* The image has no such user, and PyTorch wants a name and a home. */}}
          {{- range $name, $value := merge $env (dict "HOME" "/run/engine" "USER" "engine") }}
          - { name: {{ quote $name }}, value: {{ quote $value }} }
          {{- end }}
        {{- /* It asks for no key, so it listens on loopback, which only a command can probe. */}}
        {{- $health := list "python3" "-c" "import urllib.request as r; r.build_opener(r.ProxyHandler({})).open('http://127.0.0.1:8001/health')" | toJson }}
        startupProbe: # Five times `boot_s`, as the controller allows.
          exec: { command: {{ $health }} }
          periodSeconds: 5
          timeoutSeconds: 5
          failureThreshold: {{ max 60 $.Values.fleet.boot_s }}
        livenessProbe: { exec: { command: {{ $health }} }, timeoutSeconds: 10, failureThreshold: 6 }
        resources: {{ toJson $engine.resources }}
        securityContext:
          allowPrivilegeEscalation: false
          capabilities: { drop: [ALL] }
        volumeMounts:
          - { name: models, mountPath: /models, readOnly: true }
          - { name: engine, mountPath: /run/engine }
          - { name: shm, mountPath: /dev/shm }
    containers:
      - name: node
        {{- include "container" $ | nindent 8 }}
          - { name: LANTERNFALL_DRAIN_SECONDS, value: {{ quote $.Values.pods.drainSeconds }} }
          {{- with $.Values.pods.notices }}
          - { name: LANTERNFALL_NOTICES, value: {{ quote . }} }
          - { name: LANTERNFALL_NOTICES_URL, value: {{ $.Values.pods.noticesUrl | default "" | quote }} }
          {{- end }}
        args:
          - node
          - decode
          - --name=$(POD_NAME)
          - --rented
          - --engine=http://127.0.0.1:8001?device={{ $engine.device }}&kv_events=ipc:///run/engine/events&kv_replay=ipc:///run/engine/replay&flag=all{{ range concat (splitList " " $variables | compact) $engine.args }}&flag={{ urlquery . }}{{ end }}
        {{- include "node" $ | indent 8 }}
        # Ready means that the engine works and has the model's identity, and that the pod is not draining.
        readinessProbe: { httpGet: { path: /health, port: http, scheme: {{ include "scheme" $ }} }, periodSeconds: 2, timeoutSeconds: 2 }
        resources: {{ toJson $.Values.pods.resources }}
        volumeMounts:
          {{- include "mounts" $ | nindent 10 }}
          - { name: models, mountPath: /models, readOnly: true }
          - { name: engine, mountPath: /run/engine }
          {{- if $engine.shelfGB }}
          - { name: shm, mountPath: /dev/shm }
          {{- end }}
    volumes:
      {{- include "secretVolume" $ | nindent 6 }}
      {{- include "modelVolume" $ | nindent 6 }}
      - { name: state, emptyDir: {} }
      - { name: engine, emptyDir: {} }
      - { name: shm, emptyDir: { medium: Memory } }
{{- end }}
{{- end }}
{{- end }}
