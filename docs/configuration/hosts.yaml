# The machines of `gulmora lab hosts`. Only first_port shows a default.
#
# The scenario is one file with a name, without extends or matrix. Every step needs a time that is known in advance:
#   - at and until count from a step's start, or from the end of a step with for or until. A window may also count from a rollout's end.
#   - `at: ROLLOUT.proposed` is allowed for a fault of the target leader. Other targets are nodes and sites.
#   - The actions are rollout, rollback, command, surge, and the faults crash, silent_crash, pause, partition and slow_link.
#   - The traffic has no groups, surges, invalid_rate, modulation, regional_fraction, hops, retries or source_ips. probes counts for each router.
# A worker's host_memory_limit defaults to 2.1 times the model's size.
format_version: 1
# The nodes' disks, the logs and the histories, on every host.
directory: /var/tmp/gulmora-lab
# A host needs three ports for each node, and the links host one for each worker and origin.
first_port: 7400
# A site's nodes of one role go in turn to its hosts with that role. An address is a host name or an IP address.
hosts:
  # Exactly one host is the operator.
  - {address: 10.0.1.1, site: site1, roles: [operator, control, origin]}
  - {address: 10.0.1.2, site: site1, roles: [router]}
  - {address: 10.0.1.3, site: site1, roles: [worker]}
  - {address: 10.0.2.1, site: site2, roles: [control, router, worker]}
  # Optional. The weights that cross sites pass through this host, which applies the topology's network, partition and slow_link
  # while a timeline plays. It should be near all others. Requests and leases keep the real network.
  - {address: 10.0.0.1, roles: [links]}
