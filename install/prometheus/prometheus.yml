# A whole configuration for Prometheus. Write the list of processes beside it, again whenever the cluster changes:
#   kestrel targets --dir D > targets.json
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: kestrel
    file_sd_configs:
      - files: [targets.json]
    # For a cluster with TLS:
    # tls_config:
    #   ca_file: authority.pem
