{{- if and (.Values.tls).enabled (not .Values.tls.existingSecret) (not (include "isJoined" .)) }}
{{- $api := printf "api.%s" .Release.Namespace }}
{{- $made := genSelfSignedCert "lanternfall" (list "127.0.0.1") (list "api" $api (print $api ".svc") (print $api ".svc.cluster.local") "localhost") 3650 }}
# Clients trust this certificate, so upgrades keep it, and so does an uninstall.
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: lanternfall-tls
  annotations: { helm.sh/resource-policy: keep }
immutable: true # `helm template` cannot look the old one up, and must fail to replace it.
data: {{ dig "data" (dict "tls.crt" (b64enc $made.Cert) "tls.key" (b64enc $made.Key)) (lookup "v1" "Secret" .Release.Namespace "lanternfall-tls") | toJson }}
{{- end }}
