apiVersion: v1
kind: ConfigMap
metadata:
  name: places
data:
  places.json: {{ include "places" . | quote }}
