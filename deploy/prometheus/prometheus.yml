# For `lanternfall up`, from the repository's root:
#     prometheus --config.file=deploy/prometheus/prometheus.yml --storage.tsdb.path=.lanternfall/prometheus
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: lanternfall
    file_sd_configs:
      - files: [../../.lanternfall/targets.json]
