# What every region runs. Apply a region's directory, never this one. See docs/deployment.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - store.yaml
  - scheduler.yaml
  - gate.yaml
  - controller.yaml
  - pod.yaml
  - network.yaml
patches:
  - path: every-node.yaml
    target: { kind: StatefulSet, name: scheduler|gate|controller }
configMapGenerator:
  - name: places
    files: [places.toml]
  - name: fleet
    options: { disableNameSuffixHash: true } # Or a new tenant would restart every region's store.
    files: [fleet.toml]
