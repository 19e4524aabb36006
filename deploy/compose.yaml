# Three nodes on one machine, and with --profile monitoring also Prometheus and Grafana. See docs/guides/deploying.md.
name: atmirror

x-settings: &settings
  ATMIRROR_RELAY: ${ATMIRROR_RELAY:?}
  ATMIRROR_PLC: ${ATMIRROR_PLC:?}
  ATMIRROR_CONTACT: ${ATMIRROR_CONTACT:?}
  ATMIRROR_ALLOW_NET: ${ATMIRROR_ALLOW_NET:-}
  ATMIRROR_PASSWORD: ${ATMIRROR_PASSWORD:?}
  ATMIRROR_READ_PASSWORD: ${ATMIRROR_READ_PASSWORD:?}
  ATMIRROR_SECRET: ${ATMIRROR_SECRET:?}
  ATMIRROR_OLD_SECRET: ${ATMIRROR_OLD_SECRET:-}
  ATMIRROR_PEER_LISTEN: 0.0.0.0:2481
  ATMIRROR_JOIN: node1:2481,node2:2481,node3:2481

x-node: &node
  build: ..
  restart: on-failure # A node that was removed exits with 0.
  stop_grace_period: 60s
  ulimits:
    nofile: 524288
  mem_limit: ${NODE_MEMORY:-4g} # A node sizes its caches by this.

services:
  node1:
    <<: *node
    environment: { <<: *settings, ATMIRROR_ADVERTISE: "node1:2481" }
    ports: ["127.0.0.1:2480:2480"]
    volumes: ["node1:/data", "seals:/seals"]
  node2:
    <<: *node
    environment: { <<: *settings, ATMIRROR_ADVERTISE: "node2:2481" }
    ports: ["127.0.0.1:2482:2480"]
    volumes: ["node2:/data", "seals:/seals"]
  node3:
    <<: *node
    environment: { <<: *settings, ATMIRROR_ADVERTISE: "node3:2481" }
    ports: ["127.0.0.1:2483:2480"]
    volumes: ["node3:/data", "seals:/seals"]

  prometheus:
    profiles: [monitoring]
    image: prom/prometheus:v3.5.0
    secrets: [read-password]
    ports: ["127.0.0.1:9090:9090"]
    volumes: ["./monitoring:/etc/prometheus:ro", "prometheus:/prometheus"]
  grafana:
    profiles: [monitoring]
    image: grafana/grafana:12.1.0
    ports: ["127.0.0.1:3000:3000"]
    volumes:
      - ./monitoring/grafana-datasource.yaml:/etc/grafana/provisioning/datasources/atmirror.yaml:ro
      - ./monitoring/grafana-dashboards.yaml:/etc/grafana/provisioning/dashboards/atmirror.yaml:ro
      - ./monitoring/dashboard.json:/etc/grafana/dashboards/atmirror.json:ro

secrets:
  read-password:
    environment: ATMIRROR_READ_PASSWORD

volumes:
  node1:
  node2:
  node3:
  seals: # Docker empties memory that no container uses, so the nodes share this.
    driver_opts: { type: tmpfs, device: tmpfs, o: "size=16m,mode=1777" }
  prometheus:
