# For a Prometheus in one region's cluster. Some alerts compare regions, so write all regions to one place and
# evaluate alerts.yml there. Not checked: Debian builds its Prometheus without Kubernetes discovery.
global:
  scrape_interval: 15s
scrape_configs:
  - job_name: lanternfall
    scheme: https
    tls_config: { ca_file: /etc/prometheus/lanternfall-tls/tls.crt, server_name: api.lanternfall.svc }
    kubernetes_sd_configs:
      - role: pod
        namespaces: { names: [lanternfall] }
    relabel_configs:
      - { source_labels: [__meta_kubernetes_pod_container_port_name], regex: http, action: keep }
      - { source_labels: [__meta_kubernetes_pod_phase], regex: Running, action: keep }
      - { source_labels: [__meta_kubernetes_pod_label_role], target_label: role }
      - { source_labels: [__meta_kubernetes_pod_name], target_label: instance }
      - { target_label: region, replacement: us-east }
