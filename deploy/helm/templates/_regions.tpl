{{/* Every region, with its defaults, in JSON. A release with no `regions` is a fleet of one. */}}
{{- define "regions" -}}
{{- $pods := .Values.pods }}{{ $regions := list }}{{ $stores := list }}{{ $names := list -}}
{{- range until (int .Values.store.replicas) }}{{ $stores = append $stores (printf "store-%d.store.%s.svc" . $.Release.Namespace) }}{{ end -}}
{{- range $given := .Values.regions | default (list (dict "name" .Values.region "stores" $stores)) -}}
  {{- if has .name $names }}{{ fail (printf "`regions` lists %s twice" .name) }}{{ end }}{{ $names = append $names .name -}}
  {{- $least := dig "min_decode_pods" $pods.min $given }}{{ $pools := dig "pools" $pods.pools $given }}{{ $pooled := 0 -}}
  {{- range $pools -}}
    {{- if .engines }}{{ fail "a pool of the chart cannot list `engines`: give it `pods`, and the controller makes them" }}{{ end -}}
    {{- if include "decidingFlags" ((.engine).args | default list) -}}
      {{- fail (printf "the pool %s has a flag that can change replies, such as --dtype. A model's engines must agree on those, so move it to `engine.args`" .name) -}}
    {{- end -}}
    {{- $pooled = add $pooled (.pods | default 0) -}}
  {{- end -}}
  {{- $region := dict "cloud" "kubernetes" "schedulers" $.Values.scheduler.replicas "stores" list
    "prefill_pods" 0 "decode_pods" (max $least $pooled) "min_decode_pods" $least "max_pods" $pods.max "engines_hand_off" $pods.handOff -}}
  {{- with $pools }}{{ $_ := set $region "pools" . }}{{ end -}}
  {{- with $pods.noticeSeconds }}{{ $_ := set $region "preemption_notice_s" . }}{{ end -}}
  {{- range $key, $value := $given }}{{ $_ := set $region $key $value }}{{ end -}}
  {{- if and $region.max_pods (gt (int $region.decode_pods) (int $region.max_pods)) -}}
    {{- fail (printf "%s starts with %v pods, so raise `pods.max`, or its own `max_pods`" .name $region.decode_pods) -}}
  {{- end -}}
  {{- $regions = append $regions $region -}}
{{- end -}}
{{- toJson $regions -}}
{{- end }}

{{/* This release's region, in JSON. */}}
{{- define "here" -}}
{{- $found := "" -}}
{{- range include "regions" . | fromJsonArray }}{{ if eq .name $.Values.region }}{{ $found = toJson . }}{{ end }}{{ end -}}
{{- required (printf "`region` is %s, which is not one of `regions`" .Values.region) $found -}}
{{- end }}

{{/* Empty in a fleet of one region. */}}
{{- define "hasPeers" }}{{ if gt (len (.Values.regions | default list)) 1 }}true{{ end }}{{ end }}

{{/* Empty unless join-regions.sh has made this release's Secrets, which Helm could not take over. */}}
{{- define "isJoined" }}{{ if or (include "hasPeers" .) (lookup "v1" "Secret" .Release.Namespace "access") }}true{{ end }}{{ end }}

{{/* A link for each ordered pair of regions, in JSON. */}}
{{- define "links" -}}
{{- $links := .Values.fleet.links | default list }}{{ $listed := list -}}
{{- range $links }}{{ $listed = append $listed (list .from .to) }}{{ end -}}
{{- range $from := .Values.regions }}{{ range $to := $.Values.regions -}}
  {{- if and (ne $from.name $to.name) (not (has (list $from.name $to.name) $listed)) -}}
    {{- if not $.Values.links }}{{ fail (printf "there is no link from %s to %s. Set `links`, or list it in `fleet.links`" $from.name $to.name) }}{{ end -}}
    {{- $links = append $links (merge (dict "from" $from.name "to" $to.name) $.Values.links) -}}
  {{- end -}}
{{- end }}{{ end -}}
{{- toJson $links -}}
{{- end }}

{{/* A store node's permanent name. */}}
{{- define "storeName" }}{{ if .Values.regions }}{{ .Values.region }}-{{ end }}$(POD_NAME){{ end }}

{{/* Every store node's address, in JSON. This region's come first. */}}
{{- define "storeNodes" -}}
{{- $hosts := (include "here" . | fromJson).stores -}}
{{- range include "regions" . | fromJsonArray }}{{ if ne .name $.Values.region }}{{ $hosts = concat $hosts .stores }}{{ end }}{{ end -}}
{{- $nodes := list }}{{ range $hosts }}{{ $nodes = append $nodes (printf "%s:4222" .) }}{{ end -}}
{{- toJson $nodes -}}
{{- end }}

{{/* The value of `--store`. Takes the root, and the index of the node to put first. */}}
{{- define "stores" -}}
{{- $nodes := include "storeNodes" (index . 0) | fromJsonArray }}{{ $first := index . 1 -}}
{{- concat (slice $nodes $first) (slice $nodes 0 $first) | join "," -}}
{{- end }}

{{/* The `first` number and the `count` of this region's controllers, in JSON. The fleet plans recorders on those. */}}
{{- define "controllers" -}}
{{- $all := int .Values.controller.replicas }}{{ $own := dict "first" 0 "count" $all -}}
{{- if include "hasPeers" . -}}
  {{- if gt $all (len .Values.regions) }}{{ fail "each of several `regions` has one controller at most, so lower `controller.replicas`" }}{{ end -}}
  {{- range $index, $region := .Values.regions -}}
    {{- if eq .name $.Values.region }}{{ $own = dict "first" $index "count" (ternary 1 0 (lt $index $all)) }}{{ end -}}
  {{- end -}}
{{- end -}}
{{- toJson $own -}}
{{- end }}
