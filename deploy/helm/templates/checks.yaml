{{- if .Values.regions }}
  {{- $nodes := include "storeNodes" . | fromJsonArray }}
  {{- if not (and (has (len $nodes) (list 1 3 5)) (eq (len $nodes) (len (uniq $nodes)))) }}
    {{- fail "the `stores` of all `regions` together must name 1, 3 or 5 different hosts" }}
  {{- end }}
{{- end }}
{{- /* Every namespace has that account, and `helm template` can look nothing up. */}}
{{- if and (include "hasPeers" .) (lookup "v1" "ServiceAccount" .Release.Namespace "default") }}
  {{- if not (lookup "v1" "Secret" .Release.Namespace "access") }}
    {{- fail "regions must share their secrets, so run deploy/join-regions.sh first" }}
  {{- end }}
{{- end }}
{{- /* Refuses an upgrade that the running store could not come through. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace "store" }}
  {{- $hasTls := contains "LANTERNFALL_TLS" (toJson .spec.template) }}
  {{- if ne $hasTls (eq (include "scheme" $) "HTTPS") }}
    {{- fail (printf "nodes with and without TLS cannot run together. Set `tls.enabled=%t`, or uninstall the release and install it again, which keeps its data" $hasTls) }}
  {{- end }}
  {{- if not (has (print "--name=" (include "storeName" $)) (first .spec.template.spec.containers).args) }}
    {{- fail "a store's nodes are named after their region, so a release cannot gain or lose `regions`, or change its `region` among them" }}
  {{- end }}
  {{- range (first .spec.template.spec.containers).env }}
    {{- if and $.Values.regions (eq .name "LANTERNFALL_STORE") }}
      {{- if ne (toJson (sortAlpha (splitList "," .value))) (toJson (sortAlpha (include "storeNodes" $ | fromJsonArray))) }}
        {{- fail (printf "a store's nodes cannot change. The `stores` of `regions` must still be %s" (replace ":4222" "" .value)) }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- /* A rollout begins with the last node, whatever the state of the others. */}}
  {{- if ne (dig "annotations" "lanternfall/settings-digest" "" .spec.template.metadata) (include "storeDigest" $) }}
    {{- $down := "" }}
    {{- range until (int .spec.replicas) }}
      {{- $name := printf "store-%d" . }}
      {{- if not (include "isReady" (lookup "v1" "Pod" $.Release.Namespace $name)) }}{{ $down = $name }}
      {{- else if $down }}{{ fail (printf "%s is not ready, and this upgrade would restart %s too. Bring it back first" $down $name) }}
      {{- end }}
    {{- end }}
  {{- end }}
{{- end }}
