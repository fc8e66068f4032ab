{{/* The fleet file, in JSON. */}}
{{- define "fleet" -}}
{{- $models := list -}}
{{- range .Values.models | default nil | required "`models` needs at least one model, with a `name` and a `folder`" -}}
  {{- $folder := required "each of `models` needs a `folder`" .folder -}}
  {{- $own := dict "name" (required "each of `models` needs a `name`" .name) "tokenizer" (printf "/models/%s/tokenizer.json" $folder) -}}
  {{- $models = append $models (merge (omit . "folder" "engine") $own) -}}
{{- end -}}
{{- $regions := include "regions" . | fromJsonArray -}}
{{- $entries := list -}}
{{- range $regions -}}
  {{- range .pools }}{{ $_ := unset . "engine" }}{{ end -}}
  {{- $entries = append $entries (omit . "stores" "networks" "kubernetes") -}}
{{- end -}}
{{- $name := .Values.regions | empty | ternary .Release.Name "lanternfall" -}}
{{- $fleet := dict "models" $models "regions" $entries "stores" (len (include "storeNodes" . | fromJsonArray)) -}}
{{- $discovers := not (empty .Values.discovery.selector) -}}
{{- $_ := set $fleet (ternary "discovers_engines" "rents_engines" $discovers) true -}}
{{- $_ = set $fleet "controllers" (ternary 0 .Values.controller.replicas $discovers) -}}
{{- if .Values.regions -}}
  {{- $homes := list }}{{ range $region := $regions }}{{ range .stores }}{{ $homes = append $homes $region.name }}{{ end }}{{ end -}}
  {{- $_ = set $fleet "store_regions" $homes -}}
{{- end -}}
{{- range $key, $value := .Values.fleet -}}
  {{- if hasKey $fleet $key }}{{ fail (printf "`fleet.%s` follows from the chart's other values, so leave it out" $key) }}{{ end -}}
  {{- $_ = set $fleet $key $value -}}
{{- end -}}
{{- $_ = set $fleet "name" ($fleet.name | default $name) -}}
{{- if gt (len $regions) 1 }}{{ $_ = set $fleet "links" (include "links" . | fromJsonArray) }}{{ end -}}
{{- toJson $fleet -}}
{{- end }}

{{/* It changes with the keys that a node takes up only by restarting. */}}
{{- define "fleetDigest" -}}
{{- omit (include "fleet" . | fromJson) "models" "aliases" "tenants" "objectives" "sizing" | toJson | sha256sum | quote -}}
{{- end }}

{{/* It changes with all that restarts the store's nodes. */}}
{{- define "storeDigest" -}}
{{- list .Chart.Version (include "steady" .) (include "hasPeers" .) (pick .Values "image" "imagePullSecrets" "existingSecret" "tls" "store") | toJson | sha256sum -}}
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
{{- $places := dict -}}
{{- range include "regions" . | fromJsonArray -}}
  {{- $own := merge dict $place -}}
  {{- range $key, $value := .kubernetes }}{{ $_ := set $own $key $value }}{{ end -}}
  {{- if eq .name $.Values.region -}}
    {{- $own = set (omit $own "server") "namespace" $.Release.Namespace -}}
  {{- else -}}
    {{- if not (or $own.server $.Values.discovery.selector) }}{{ fail (printf "%s needs `kubernetes.server`, since a controller rents every region's pods" .name) }}{{ end -}}
    {{- $files := printf "/etc/lanternfall/access/%s" .name -}}
    {{- $own = merge $own (dict "token_file" (print $files ".token") "ca_file" (print $files ".crt")) -}}
  {{- end -}}
  {{- $_ := set $places .name $own -}}
{{- end -}}
{{- toJson $places -}}
{{- end }}
