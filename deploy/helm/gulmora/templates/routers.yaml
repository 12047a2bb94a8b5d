{{- $router := .Values.router }}
{{- if and (not .Values.founding) $router.replicas }}
{{- $mounts := list (dict "name" "data" "mountPath" "/var/lib/gulmora") }}
{{- $volumes := list }}
{{- if $router.tlsSecret }}
{{- $mounts = append $mounts (dict "name" "client-tls" "mountPath" "/etc/gulmora/client" "readOnly" true) }}
{{- $volumes = append $volumes (dict "name" "client-tls" "secret" (dict "secretName" $router.tlsSecret)) }}
{{- else if not $router.settings.allow_plaintext }}
{{- fail "router.tlsSecret is required, unless router.settings.allow_plaintext is true" }}
{{- end }}
{{- $context := dict "root" . "role" "router" "maxUnavailable" 1 "port" $router.servicePort "targetPort" "client"
  "directory" "/var/lib/gulmora/node"
  "flags" (list (printf "--client-listen=:%v" $router.clientPort) (printf "--region=%s" .Values.region))
  "mounts" $mounts "volumes" $volumes }}
{{ include "gulmora.joiningResources" $context }}
---
{{ include "gulmora.service" $context }}
---
# A router may be a witness, so its key must never be in two running pods.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "gulmora.metadata" $context | nindent 2 }}
spec:
  replicas: {{ $router.replicas }}
  serviceName: "{{ .Release.Name }}-router"
  # No router is ready before the fleet has a version. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 3
  selector:
    matchLabels:
      {{- include "gulmora.selector" $context | nindent 6 }}
  template:
    {{- include "gulmora.joiningPod" $context | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{ include "gulmora.claimSpec" $context }}
{{- end }}
