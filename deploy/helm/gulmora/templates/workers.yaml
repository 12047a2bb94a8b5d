{{- $worker := .Values.worker }}
{{- if and (not .Values.founding) (or (kindIs "invalid" $worker.replicas) $worker.replicas) }}
{{- $_ := dig "engine" "type" "" $worker.settings | required "worker.settings.engine.type is required" }}
{{- if gt (len .Release.Name) 39 }}
{{- fail "the release's name has over 39 characters, so its workers' names would exceed 63" }}
{{- end }}
{{- $sharedMemory := dict "medium" "Memory" }}
{{- with $worker.sharedMemorySize }}
{{- $_ := set $sharedMemory "sizeLimit" . }}
{{- end }}
{{- $context := dict "root" . "role" "worker" "maxUnavailable" $worker.maxUnavailable
  "directory" "/etc/gulmora/node"
  "flags" (list "--ephemeral")
  "env" (list (dict "name" "XDG_CACHE_HOME" "value" "/var/lib/gulmora/cache"))
  "mounts" (list
    (dict "name" "identity" "mountPath" "/etc/gulmora/node")
    (dict "name" "data" "mountPath" "/var/lib/gulmora")
    (dict "name" "shared-memory" "mountPath" "/dev/shm"))
  "volumes" (list
    (dict "name" "identity" "emptyDir" dict)
    (merge (dict "name" "data") (gt (len $worker.dataVolume) 1 | ternary (omit $worker.dataVolume "emptyDir") $worker.dataVolume))
    (dict "name" "shared-memory" "emptyDir" $sharedMemory)) }}
{{ include "gulmora.joiningResources" $context }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "gulmora.metadata" $context | nindent 2 }}
spec:
  {{- with $worker.replicas }}
  replicas: {{ . }}
  {{- end }}
  # A new pod fetches the weights and starts an engine.
  progressDeadlineSeconds: 3600
  # Routers and the gate count a ready worker within this time.
  minReadySeconds: 3
  strategy:
    rollingUpdate: {maxSurge: {{ $worker.maxSurge }}, maxUnavailable: {{ $worker.maxUnavailable }}}
  selector:
    matchLabels:
      {{- include "gulmora.selector" $context | nindent 6 }}
  template:
    {{- include "gulmora.joiningPod" $context | nindent 4 }}
{{- end }}
