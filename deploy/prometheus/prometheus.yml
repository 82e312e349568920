# Scrapes the cluster of deploy/expunge.toml. File names are relative to this file.
# expunge-monitor-token holds the value of monitor_token, and expunge-ca.pem is any node's ca.pem.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: expunge-gateway
    scheme: https
    authorization: { credentials_file: expunge-monitor-token }
    tls_config: { ca_file: expunge-ca.pem }
    static_configs:
      - targets: ["a.example.com:8700", "b.example.com:8700", "c.example.com:8700"]

  - job_name: expunge-predictor
    scheme: https
    authorization: { credentials_file: expunge-monitor-token }
    tls_config: { ca_file: expunge-ca.pem }
    static_configs:
      - targets: ["a.example.com:8701", "b.example.com:8701", "c.example.com:8701"]

  # With `expunge consume --metrics-host HOST --metrics-port 8790`:
  # - job_name: expunge-consumer
  #   static_configs:
  #     - targets: ["consumer-a.example.com:8790", "consumer-b.example.com:8790"]
