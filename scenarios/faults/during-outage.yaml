# Sites that reach no control majority for a minute, with a second fault. No request may fail at another site, and a rollback follows.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: outage, at: upgrade.end + 2s, for: 60s, role: control, fault: {kind: silent_crash}}
  - {name: rollback, at: outage.end + 15s, rollback: {}, expect: {deadline: 13s}}
matrix:
  - - name: site-restart
      timeline: [&restart {name: fault, at: outage.start + 12s, for: 2s, targets: [site3], fault: {kind: crash}}]
      windows: &other-sites
        - {name: availability, excluded_sites: [site3]}
        - {name: returned, from: fault.end + 15s, max_failed: 0}
    - name: routers-erased
      timeline: [&erasure {<<: *restart, role: router, fault: {kind: crash, disk: erased}}]
      windows: *other-sites
    - name: workers-erased
      timeline: [{<<: *erasure, role: worker}]
      windows: *other-sites
    - name: site-cut-off
      timeline: [{<<: *restart, for: 20s, fault: {kind: partition}}]
      windows:
        - {name: availability, excluded_sites: [site3]}
        - {name: isolated, from: fault.start + 11s, to: fault.end - 1s, sites: [site3], max_served: 0}
        - {name: returned, from: fault.end + 15s, max_failed: 0}
    # A majority of the witnesses restarts, so the extensions last only if each one catches up from its peers.
    - name: witnesses-erased-in-turn
      timeline:
        - {name: outage, for: 80s}
        - *erasure
        - {<<: *erasure, name: second, at: fault.end + 15s, targets: [site4]}
        - {<<: *erasure, name: third, at: second.end + 15s, targets: [site5]}
      windows:
        - {name: availability, excluded_sites: [site3, site4, site5]}
        - {name: returned, from: third.end + 15s, max_failed: 0}
    - name: extension-limit
      topology: {settings: {control: {extension_limit: 20s}}}
      windows:
        - {name: availability, to: outage.start + 18s}
        - {name: lapsed, from: outage.start + 31s, to: outage.end - 1s, max_served: 0}
        - {name: returned, from: outage.end + 10s, max_failed: 0}
    # site3 reaches three witnesses and no control node, so the rollback must commit against its extensions.
    - name: cut-from-the-control-sites
      topology: &two-control-sites {control_sites: [site1, site1, site2, site2, site2]}
      timeline:
        - {name: outage, role: "", targets: [site3], fault: {kind: partition, peers: [site1, site2]}}
        - {name: rollback, at: outage.start + 20s, expect: {excluded_sites: [site3], deadline: 18s}}
        - {name: recovery, at: outage.end, catch_up: {deadline: 45s}}
      windows:
        - {name: availability, excluded_sites: [site3]}
        - {name: extended, to: rollback.start, max_failed: 0}
    # The control group reaches two of five witnesses, so the rollback must stay invisible until they reconnect.
    - name: split-from-the-sites
      topology: *two-control-sites
      timeline:
        - {name: outage, for: 40s, role: "", targets: [site1, site2], fault: {kind: partition, peers: [site3, site4, site5]}}
        - {name: rollback, at: outage.start + 20s, expect: {deadline: 45s}}
      windows: [{name: availability, excluded_sites: [site1, site2]}]
