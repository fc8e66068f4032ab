{{- if not (or .Values.existingSecret (include "isJoined" .)) }}
# The store's disks, the keys and every request id depend on this, so upgrades keep it, and so does an uninstall.
apiVersion: v1
kind: Secret
metadata:
  name: lanternfall
  annotations: { helm.sh/resource-policy: keep }
immutable: true # `helm template` cannot look the old one up, and must fail to replace it.
data:
  SECRET: {{ dig "data" "SECRET" (randAlphaNum 64 | b64enc) (lookup "v1" "Secret" .Release.Namespace "lanternfall") }}
{{- end }}
