{{- /* The flags that are part of a model's identity, as in engine/vllm/launch.py. */}}
{{- define "decidingFlags" }}
chat-template chat-template-content-format code-revision config-format default-chat-template-kwargs
disable-sliding-window dtype enable-auto-tool-choice exclude-tools-when-tool-choice-none generation-config
hf-config-path hf-overrides kv-cache-dtype kv-cache-dtype-skip-layers logits-processors logprobs-mode
lora-target-modules model-class-overrides override-generation-config quantization quantization-config
reasoning-config reasoning-parser reasoning-parser-plugin response-role return-tokens-as-token-ids revision
structured-outputs-config tokenizer tokenizer-mode tokenizer-revision tool-call-parser tool-parser-plugin
tool-strict-level use-fp64-gumbel watermark watermark-config
{{- end }}

{{- /* A digest of those among an engine's arguments. */}}
{{- define "flagsDigest" }}
{{- $names := regexSplit "\\s+" (include "decidingFlags" . | trim) -1 }}
{{- $found := list }}
{{- range splitList " -" (cat "" (join " " .)) }}
  {{- $given := regexFind "^[^ =.]*" . }}
  {{- $name := ternary "quantization" ($given | trimPrefix "-" | replace "_" "-") (eq $given "q") }}
  {{- if has $name $names }}
    {{- $found = append $found (cat $name (trimPrefix $given . | trimAll "= ")) }}
  {{- end }}
{{- end }}
{{- sortAlpha $found | join "\n" | sha256sum | trunc 16 }}
{{- end }}

{{- /* Engines with other such flags, or other files, would be refused, so a rollout would end those that serve and replace none. */}}
{{- define "checkFlags" }}
{{- range (lookup "v1" "Pod" .namespace "").items }}
  {{- $own := .metadata.annotations | default dict }}
  {{- if eq (get $own "lanternfall/model") $.model }}
    {{- $change := "" }}
    {{- range .spec.initContainers }}
      {{- if and (eq .name "engine") (not (has (printf "--model=/models/%s" $.folder) .args)) }}
        {{- $change = "`folder` names other files for %s" }}
      {{- end }}
    {{- end }}
    {{- if ne (dig "lanternfall/flags-digest" $.digest $own) $.digest }}
      {{- $change = "`engine.args` changes a flag that can change the replies of %s, such as a parser" }}
    {{- end }}
    {{- if and $change (include "isReady" .) }}
      {{- fail (print (printf $change $.model) ". List the new engines as a model with a new name, and move an alias to it") }}
    {{- end }}
  {{- end }}
{{- end }}
{{- end }}
