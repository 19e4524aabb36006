global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: atmirror
    basic_auth:
      username: prometheus
      password_file: /run/secrets/read-password
    static_configs:
      - targets: ["node1:2480", "node2:2480", "node3:2480"]
