{{- /* A founding state that returned to an empty volume could start a second control group, so no pod of a running site copies it. */}}
{{- if .Values.founding }}
{{- if not .Release.IsInstall }}
{{- fail "founding is only for `helm install`: in an upgrade it would stop the site" }}
{{- end }}
{{- $name := required "founding needs control.name" .Values.control.name }}
{{- $context := dict "root" . "role" "control" "name" (printf "%s-founding" $name) }}
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "gulmora.metadata" $context | nindent 2 }}
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "gulmora.podFields" $context | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: copy
          {{- include "gulmora.containerFields" $context | nindent 10 }}
          # It replaces no log, and publishes only a complete copy.
          command:
            - sh
            - -ec
            - |
              mkdir -p "$1"
              cd "$1"
              if [ -e raft.db ]; then echo "$1/raft.db exists, and is kept"; exit; fi
              cat /etc/gulmora/founding/raft.db > raft.db.partial
              sync
              mv raft.db.partial raft.db
              sync
            - sh
            - "/var/lib/gulmora/{{ $name }}"
          volumeMounts:
            - {name: data, mountPath: /var/lib/gulmora}
            - {name: founding, mountPath: /etc/gulmora/founding, readOnly: true}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: {{ $name | quote }}}}
        - {name: founding, secret: {secretName: {{ $context.name | quote }}}}
{{- end }}
