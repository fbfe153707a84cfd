# Three nodes on one machine, for a trial. See "In containers" in docs/operations.md.
name: shunt

x-shunt: &shunt
  image: shunt
  build: { context: .., dockerfile: deploy/Containerfile }

x-node: &node
  <<: *shunt
  init: true
  depends_on:
    credentials: { condition: service_completed_successfully }
  # Only the very first start has FIRST_START=--first-start. With it, three empty volumes found a new cluster.
  entrypoint:
    - bash
    - -c
    - >-
      exec /opt/shunt/shunt node --dir /var/lib/shunt --id $$0 --peers node0:5433,node1:5433,node2:5433
      --listen node$$0 --credentials /etc/shunt/node$$0 --memory 2g ${FIRST_START:-}

services:
  credentials:
    <<: *shunt
    command: [credentials, /etc/shunt, "node0,localhost", "node1,localhost", "node2,localhost"]
    volumes: ["credentials:/etc/shunt"]
  node0:
    <<: *node
    command: ["0"]
    ports: ["127.0.0.1:5433:5433", "127.0.0.1:6033:6033"]
    volumes: ["node0:/var/lib/shunt", "credentials:/etc/shunt:ro"]
  node1:
    <<: *node
    command: ["1"]
    ports: ["127.0.0.1:5434:5433"]
    volumes: ["node1:/var/lib/shunt", "credentials:/etc/shunt:ro"]
  node2:
    <<: *node
    command: ["2"]
    ports: ["127.0.0.1:5435:5433"]
    volumes: ["node2:/var/lib/shunt", "credentials:/etc/shunt:ro"]

volumes: { credentials: {}, node0: {}, node1: {}, node2: {} }
