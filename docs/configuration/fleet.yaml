# The keys of a fleet description, which `gulmora init` reads. deploy/fleet.yaml is a complete example.
# Every value here is an example.

# `gulmora init` writes this into fleet/provisioned.yaml.
format_version: 1
# Each node's data directory is data_root/NAME. Without it, that is `data` beside the node's file.
data_root: /var/lib/gulmora
log_level: INFO

# The section for every node of that role. control.yaml, router.yaml, worker.yaml and origin.yaml have the keys.
control: {lease_ttl: 10s}
router: {model_name: gulmora}
worker: {engine: {type: fake}}
origin: {scrub_interval: 24h}

# Only the sites that have a region (docs/regions.md). Their routers get it.
sites:
  - {name: east, region: us}

nodes:
  # name, role, site and address are required. Names and sites have 1-63 letters, digits, ".", "_" or "-".
  - name: east-control
    role: control
    site: east
    # Where nodes and operators reach it.
    address: east-control.example.com:7400
    # These four are as in node.yaml. listen defaults to the port of address.
    listen: ":7400"
    admin_listen: 127.0.0.1:7401
    data_dir: /srv/gulmora
    network: {source_ip: 192.0.2.1}
    # Overrides keys of the role's section. A key without a value keeps the section's.
    settings: {raft: {snapshot_entry_count: 8192}}
  - name: east-router-1
    role: router
    site: east
    address: east-router-1.example.com:7400
    # Required for a router: the address of the client API.
    client_listen: 127.0.0.1:8000
    # The router's URL in cluster.json. By default it is derived from client_listen.
    url: https://east.example.com
  - name: east-worker-1
    role: worker
    site: east
    address: east-worker-1.example.com:7400
    # Required for a worker: its concurrent streams.
    slots: 256
  - {name: east-origin, role: origin, site: east, address: "east-origin.example.com:7400"}
