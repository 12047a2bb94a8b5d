# small-sites.yaml with the main job's engine starts, and a rollback while the old version's longest streams still run.
format_version: 1
extends: small-sites.yaml
model: {load_delay: 180s}
timeline: [{name: undo, at: upgrade.active + 60s}]
