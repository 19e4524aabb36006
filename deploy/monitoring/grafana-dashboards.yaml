apiVersion: 1
providers:
  - name: atmirror
    type: file
    options:
      path: /etc/grafana/dashboards
