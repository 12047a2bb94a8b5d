# A fleet description for `gulmora init`. docs/configuration/fleet.yaml lists every key.

# Each node keeps its data in data_root/NAME. A worker needs room for three versions.
data_root: /var/lib/gulmora

# These four sections go into the configuration file of every node with that role.
control:
  # A site that is cut off serves for this long, and then refuses requests. It is
  # also the longest time for which an unreachable site delays a cutover.
  lease_ttl: 10s

router:
  # The name that clients send as `model`.
  model_name: gulmora
  # The certificate that clients see. Paths start at the node's directory.
  client_tls:
    certificate: client.crt
    key: client.key

worker:
  # 2 keeps the previous version loaded, so that a rollback is immediate.
  # Use 1 if a machine has memory for one version only.
  resident_version_limit: 2
  # docs/engines.md has the settings for llama-server, vLLM and SGLang.
  engine:
    type: fake

origin:
  # How often stored versions are hashed again, and repaired from peers.
  scrub_interval: 24h

# `address` is where other nodes and operators reach the node, over mutual TLS.
# `admin_listen` serves /healthz, /readyz and /metrics without authentication.
nodes:
  # Put control nodes in different sites. Three survive the loss of one, and five the loss of two.
  - {name: east-control, role: control, site: east, address: "east-control.example.com:7400", admin_listen: "127.0.0.1:7401"}
  - {name: west-control, role: control, site: west, address: "west-control.example.com:7400", admin_listen: "127.0.0.1:7401"}
  - {name: north-control, role: control, site: north, address: "north-control.example.com:7400", admin_listen: "127.0.0.1:7401"}

  # A push is confirmed once two origins have stored it. A fleet with one origin has only one copy.
  - {name: east-origin, role: origin, site: east, address: "east-origin.example.com:7400"}
  - {name: west-origin, role: origin, site: west, address: "west-origin.example.com:7400"}

  # Give each site that has workers two or more routers.
  - {name: east-router-1, role: router, site: east, address: "east-router-1.example.com:7400", client_listen: ":443"}
  - {name: east-router-2, role: router, site: east, address: "east-router-2.example.com:7400", client_listen: ":443"}
  - {name: west-router-1, role: router, site: west, address: "west-router-1.example.com:7400", client_listen: ":443"}
  - {name: west-router-2, role: router, site: west, address: "west-router-2.example.com:7400", client_listen: ":443"}

  # `slots` is the number of concurrent streams. The commit gate counts slots, not machines.
  - {name: east-worker-1, role: worker, site: east, address: "east-worker-1.example.com:7400", slots: 256}
  - {name: east-worker-2, role: worker, site: east, address: "east-worker-2.example.com:7400", slots: 256}
  - name: west-worker-1
    role: worker
    site: west
    address: "west-worker-1.example.com:7400"
    slots: 512
    # `settings` overrides the role's section for one node.
    settings:
      retained_versions: 5
