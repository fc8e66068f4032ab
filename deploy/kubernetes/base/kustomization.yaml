# What every region runs, with simulated engines. For real ones, use the chart: see docs/kubernetes.md.
#
# 1. Replace every `.example` name. The stores' must resolve in every region. Edit fleet.toml and places.toml, where a
#    region may give models their own PodTemplates, as `templates = { coder = "pod-coder" }`. A listed pool's pods
#    are made from the PodTemplate `TEMPLATE.POOL`.
# 2. Give the clusters one routable pod network, and four machines each. List your ranges in network.yaml.
# 3. In each cluster, make the Secrets `lanternfall` (with the key SECRET) and `lanternfall-tls` (self-signed, and
#    naming api.lanternfall.svc), the same everywhere. The Secret `access` needs each region's REGION.token, of its
#    service account `controller`, and its API server's REGION.crt. Renewing a token needs no restart.
# 4. `kubectl apply -k deploy/kubernetes/REGION`, never this directory. To upgrade, apply one region at a time, wait
#    for its store, and restart what the log of the job `publish` asks for.
#
# Deleting a PodTemplate ends its pods.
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
