# These expect one cluster, scraped as the job atmirror.
groups:
  - name: atmirror
    rules:
      - alert: Atmirror
        expr: max by (name, severity) (atmirror_alert) == 1
        for: 1m
        annotations:
          summary: "The mirror has raised {{ $labels.name }}. docs/reference/alerts.md says what to do."
      # A node that is down or starting raises nothing itself.
      - alert: AtmirrorNodeDown
        expr: up{job="atmirror"} == 0 or atmirror_ready == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not serve. See its log, and atmirror cluster status."
      - alert: AtmirrorDown
        expr: absent(atmirror_ready == 1)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: No node of the mirror serves, or none is scraped.
