{{- /* The control node and the origin, whose files are from the fleet directory. */}}
{{- range $role := list "control" "origin" }}
{{- $values := get $.Values $role }}
{{- $context := dict "root" $ "role" $role "name" $values.name "port" $values.port "targetPort" "node"
  "directory" "/etc/gulmora/node"
  "mounts" (list (dict "name" "files" "mountPath" "/etc/gulmora/node" "readOnly" true) (dict "name" "data" "mountPath" "/var/lib/gulmora")) }}
{{- if and $values.name (or (eq $role "control") (not $.Values.founding)) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  {{- include "gulmora.metadata" $context | nindent 2 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{ include "gulmora.claimSpec" $context }}
{{- end }}
{{- if and $values.name (not $.Values.founding) }}
---
{{ include "gulmora.service" $context }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "gulmora.metadata" $context | nindent 2 }}
spec:
  replicas: 1
  serviceName: {{ $values.name | quote }}
  # With the default policy, no update would reach a pod that is not ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "gulmora.selector" $context | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "gulmora.selector" $context | nindent 8 }}
      annotations: {{ $values.podAnnotations | default dict | toJson }}
    spec:
      {{- include "gulmora.podFields" $context | nindent 6 }}
      containers:
        - {{ include "gulmora.nodeContainer" $context | indent 10 | trim }}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: {{ $values.name | quote }}}}
        - name: files
          secret:
            secretName: {{ $values.name | quote }}
            items:
              - {key: config.yaml, path: config.yaml}
              {{- range concat (list "ca.crt" "tls.crt" "tls.key") (eq $role "control" | ternary (list "worker-issuer.pem") list) }}
              - {key: {{ . }}, path: tls/{{ . }}}
              {{- end }}
        {{- with $values.volumes }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
{{- end }}
{{- end }}
