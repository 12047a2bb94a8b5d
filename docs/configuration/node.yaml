# The keys of a node's file. `gulmora init` or `gulmora join` writes it, and `gulmora ROLE --config FILE` reads it.
# Every value here is an example. Relative paths start at the file's directory.
#
# The certificates and the address map are read again when they change. If the new content is invalid,
# the node logs that, keeps the old, and tries again every 10 s. Other keys need a restart.

# These three must match the certificate.
role: control
name: east-control
site: east
# Only for a router: its site's region.
# region: us
# The node's state. No two nodes may share one. Keep the configuration and the certificates outside it.
data_dir: /var/lib/gulmora/east-control
# Where others reach the node. If it is set, the node registers it, its site and its slots at each start.
address: east-control.example.com:7400
# The mutual TLS listener.
listen: ":7400"
# Serves /healthz, /readyz and /metrics without authentication. It is off by default.
admin_listen: 127.0.0.1:7401
# DEBUG, INFO (the default), WARN or ERROR.
log_level: INFO

# PEM files. The certificate may continue with intermediate ones.
#
# To use your own authority, put the node's name in the subject's CN, its role in OU and its site in L, add the DNS
# name node.gulmora.internal, and allow server and client authentication. An operator's certificate has OU=operator
# for an admin, OU=releaser or OU=viewer. Once its name is revoked, the next one needs another name. For a node that
# was removed, `node add` prints the dnQualifier that the new subject needs.
#
# No command replaces a key or a certificate of your authority. `init` therefore fails after a change of a node's site
# until it has a matching certificate, and `certificate renew` and `rotate-ca` fail while any node has one of yours.
# Join tokens and `certificate operator` need control nodes that trust the fleet directory's authority.
tls:
  ca: tls/ca.crt
  certificate: tls/tls.crt
  key: tls/tls.key

# The control nodes to contact first. A host name is looked up at each connection, and keeps its
# previous addresses while no nameserver answers.
controls:
  - {name: east-control, role: control, site: east, address: "east-control.example.com:7400"}

network:
  # A YAML map from an advertised address to the one that this node dials, for private networks and NAT.
  address_map_file: addresses.yaml
  # The local address of outgoing connections.
  source_ip: 192.0.2.1

# The section of the node's role: control, router, worker or origin.
control: {}
