apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: lanternfall
resources:
  - ../base
images:
  - { name: lanternfall, newName: registry.example/lanternfall, newTag: 0.4.0 }
configMapGenerator:
  - name: region
    options: { disableNameSuffixHash: true } # Rented pods outlive a rollout, and go on naming it.
    literals: # OTEL_EXPORTER_OTLP_ENDPOINT goes here too.
      - REGION=us-west
      - STORES=store.us-west.example:4222,store.us-east.example:4222,store.eu-west.example:4222
replicas:
  - { name: controller, count: 0 }
