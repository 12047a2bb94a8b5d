# An engine that cannot resume a stream, so each drain waits for its longest one.
format_version: 1
extends: base/fleet.yaml
topology:
  settings:
    worker: {engine: {fake: {resumable: false}}}
cooldown: 120s
