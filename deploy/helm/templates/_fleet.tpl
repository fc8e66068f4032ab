{{/* The fleet file, in JSON. */}}
{{- define "fleet" -}}
{{- $models := list -}}
{{- range .Values.models | default nil | required "`models` needs at least one model, with a `name` and a `folder`" -}}
  {{- $folder := required "each of `models` needs a `folder`" .folder -}}
  {{- $own := dict "name" (required "each of `models` needs a `name`" .name) "tokenizer" (printf "/models/%s/tokenizer.json" $folder) -}}
  {{- $models = append $models (merge (omit . "folder" "engine") $own) -}}
{{- end -}}
{{- $pods := .Values.pods -}}
{{- $region := dict "name" .Values.region "cloud" "kubernetes" "schedulers" .Values.scheduler.replicas
  "prefill_pods" 0 "decode_pods" $pods.min "min_decode_pods" $pods.min "max_pods" $pods.max "engines_hand_off" $pods.handOff -}}
{{- with $pods.noticeSeconds }}{{ $_ := set $region "preemption_notice_s" . }}{{ end -}}
{{- $fleet := dict "name" .Release.Name "models" $models "regions" (list $region) "stores" .Values.store.replicas -}}
{{- $discovers := not (empty .Values.discovery.selector) -}}
{{- $_ := set $fleet (ternary "discovers_engines" "rents_engines" $discovers) true -}}
{{- $_ = set $fleet "controllers" (ternary 0 .Values.controller.replicas $discovers) -}}
{{- range $key, $value := .Values.fleet -}}
  {{- if hasKey $fleet $key }}{{ fail (printf "`fleet.%s` follows from the chart's other values, so leave it out" $key) }}{{ end -}}
  {{- $_ = set $fleet $key $value -}}
{{- end -}}
{{- toJson $fleet -}}
{{- end }}

{{/* It changes with the keys that a node takes up only by restarting. */}}
{{- define "fleetDigest" -}}
{{- omit (include "fleet" . | fromJson) "models" "aliases" "tenants" "objectives" "sizing" | toJson | sha256sum | quote -}}
{{- end }}

{{/* It changes with all that restarts the store's nodes. */}}
{{- define "storeDigest" -}}
{{- list .Chart.Version (pick .Values "image" "imagePullSecrets" "existingSecret" "tls" "store") | toJson | sha256sum -}}
{{- end }}

{{/* A model's name may be any text, and an object's may not. */}}
{{- define "templateName" -}}
pod-{{ regexReplaceAll "[^a-z0-9]+" (lower .name) "-" | trunc 40 }}-{{ sha256sum .name | trunc 6 }}
{{- end }}

{{/* The file that `--kubernetes` names. */}}
{{- define "places" -}}
{{- $templates := dict -}}
{{- range .Values.models }}{{ $_ := set $templates .name (include "templateName" .) }}{{ end -}}
{{- $pods := .Values.pods -}}
{{- $place := dict "namespace" .Release.Namespace "templates" $templates
  "spot_nodes" $pods.spotNodes "on_demand_nodes" $pods.onDemandNodes "max_unavailable" $pods.maxUnavailable -}}
{{- if kindIs "slice" $pods.noticeTaints }}{{ $_ := set $place "notice_taints" $pods.noticeTaints }}{{ end -}}
{{- with $pods.priceCommand }}{{ $_ := set $place "price_command" . }}{{ end -}}
{{- dict .Values.region $place | toJson -}}
{{- end }}

{{/* Every store node's address. Takes the root, and the index of the node to put first. */}}
{{- define "stores" -}}
{{- $root := index . 0 }}{{ $first := index . 1 }}{{ $count := int $root.Values.store.replicas -}}
{{- range $n := until $count -}}
{{ if $n }},{{ end }}store-{{ mod (add $first $n) $count }}.store.{{ $root.Release.Namespace }}.svc:4222
{{- end -}}
{{- end }}
