# One job for each cluster, with a name that starts with "driftproof". List every server, gateway and storage node.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: driftproof
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: prometheus.key
    static_configs:
      - targets: ["db1:7400", "db2:7400", "db3:7400", "db4:7400", "db5:7400"]
