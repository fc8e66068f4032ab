{{- /* Refuses an upgrade that the running store could not come through. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace "store" }}
  {{- $hasTls := contains "LANTERNFALL_TLS" (toJson .spec.template) }}
  {{- if ne $hasTls (eq (include "scheme" $) "HTTPS") }}
    {{- fail (printf "nodes with and without TLS cannot run together. Set `tls.enabled=%t`, or uninstall the release and install it again, which keeps its data" $hasTls) }}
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
