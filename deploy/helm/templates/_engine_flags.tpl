{{- /* Helm reads every number as a float, and would print a million as 1e+06. This changes the engine in place. */}}
{{- define "numbersAsText" }}
{{- $args := list }}
{{- range .args }}{{ $args = append $args (ternary (toJson .) . (kindIs "float64" .)) }}{{ end }}
{{- $_ := set . "args" $args }}
{{- range $name, $value := .env }}
  {{- if kindIs "float64" $value }}{{ $_ := set $.env $name (toJson $value) }}{{ end }}
{{- end }}
{{- end }}

{{- /* Those of an engine's variables that are part of a model's identity, as words of its command line. */}}
{{- define "decidingVariables" }}
{{- $harmless := regexSplit "\\s+" (include "harmlessVariables" . | trim) -1 }}
{{- range $name, $value := . }}
  {{- if and (hasPrefix "VLLM_" $name) (not (has (trimPrefix "VLLM_" $name) $harmless)) (not (regexMatch (include "addressOrSecret" $) $name)) }}
    {{- printf " %s=sha256:%s" $name (toString $value | sha256sum) }}
  {{- end }}
{{- end }}
{{- end }}

{{- /* Those of an engine's arguments that are. */}}
{{- define "decidingFlags" }}
{{- $harmless := regexSplit "\\s+" (include "harmlessFlags" . | trim) -1 }}
{{- $found := list }}
{{- range splitList " -" (cat "" (join " " .)) | rest }}
  {{- $given := regexFind "^[^ =.]*" . }}
  {{- $name := ternary "quantization" ($given | trimPrefix "-" | replace "_" "-") (eq $given "q") }}
  {{- if and (regexMatch "^[a-z]" $name) (not (has (trimPrefix "no-" $name) $harmless)) }}
    {{- $found = append $found (cat $name (trimPrefix $given . | trimAll "= ")) }}
  {{- end }}
{{- end }}
{{- sortAlpha $found | join "\n" }}
{{- end }}

{{- /* Engines with other such settings, or other files, would be refused, so a rollout would end those that serve and replace none.
Pools that an earlier chart let differ may come to agree on the settings of any one of them. */}}
{{- define "checkFlags" }}
{{- $flags := list }}{{ $variables := list }}{{ $change := "" }}
{{- range (lookup "v1" "Pod" .namespace "").items }}
  {{- if and (eq (get (.metadata.annotations | default dict) "lanternfall/model") $.model) (include "isReady" .) }}
    {{- range .spec.initContainers }}
    {{- if eq .name "engine" }}
      {{- $env := dict }}
      {{- range .env }}{{ $_ := set $env .name (.value | default "") }}{{ end }}
      {{- $flags = append $flags (include "decidingFlags" .args) }}
      {{- $variables = append $variables (include "decidingVariables" $env) }}
      {{- if not (has (printf "--model=/models/%s" $.folder) .args) }}
        {{- $change = "`folder` names other files for %s" }}
      {{- end }}
    {{- end }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if and $flags (not (has (include "decidingFlags" .engine.args) $flags)) }}
  {{- $change = "`engine.args` changes a flag that can change the replies of %s, such as a parser" }}
{{- else if and $variables (not (has (include "decidingVariables" .engine.env) $variables)) }}
  {{- $change = "`engine.env` changes a variable that can change the replies of %s" }}
{{- end }}
{{- if $change }}
  {{- fail (print (printf $change .model) ". List the new engines as a model with a new name, and move an alias to it") }}
{{- end }}
{{- end }}
