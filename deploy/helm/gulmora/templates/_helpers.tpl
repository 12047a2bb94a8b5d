{{/* Each template takes a dictionary with `root`, the chart's context, and `role`. */}}

{{- define "gulmora.selector" -}}
app.kubernetes.io/name: gulmora
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "gulmora.metadata" -}}
name: {{ .name | default (printf "%s-%s" .root.Release.Name .role) | quote }}
namespace: {{ .root.Release.Namespace | quote }}
labels:
  {{- include "gulmora.selector" . | nindent 2 }}
{{- end }}

{{/* The fields of a pod's spec that decide where, and as whom, it runs. */}}
{{- define "gulmora.podFields" -}}
{{- $values := get .root.Values .role -}}
automountServiceAccountToken: false
enableServiceLinks: false
terminationGracePeriodSeconds: {{ $values.terminationGracePeriodSeconds }}
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext: {{ toJson $values.podSecurityContext }}
{{- with pick $values "nodeSelector" "affinity" "tolerations" "priorityClassName" "runtimeClassName" "serviceAccountName" }}
{{ toYaml . }}
{{- end }}
{{- end }}

{{- define "gulmora.containerFields" -}}
{{- $values := get .root.Values .role -}}
image: {{ $values.image | default .root.Values.image | required (printf "image or %s.image is required" .role) | quote }}
imagePullPolicy: {{ .root.Values.imagePullPolicy }}
securityContext: {{ toJson $values.securityContext }}
{{- end }}

{{/* The container that runs a node. It also takes `directory`, which has config.yaml, `mounts` and `env`. */}}
{{- define "gulmora.nodeContainer" -}}
{{- $values := get .root.Values .role -}}
name: {{ .role }}
{{ include "gulmora.containerFields" . }}
command: [gulmora, {{ .role }}, --config, {{ .directory }}/config.yaml]
env: {{ concat (.env | default list) ($values.env | default list) | toJson }}
envFrom: {{ $values.envFrom | default list | toJson }}
resources: {{ toJson $values.resources }}
volumeMounts: {{ concat .mounts ($values.volumeMounts | default list) | toJson }}
ports:
  - {name: node, containerPort: {{ $values.port }}}
  - {name: admin, containerPort: {{ $values.adminPort }}}
  {{- with $values.clientPort }}
  - {name: client, containerPort: {{ . }}}
  {{- end }}
startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 1, timeoutSeconds: 5, failureThreshold: 600}
readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
{{- end }}

{{/* The settings file of a node that joins. */}}
{{- define "gulmora.settings" -}}
{{- $settings := deepCopy (get .root.Values .role).settings }}
{{- if and (eq .role "router") .root.Values.router.tlsSecret }}
{{- $_ := set $settings "client_tls" (dict "certificate" "/etc/gulmora/client/tls.crt" "key" "/etc/gulmora/client/tls.key") }}
{{- end }}
{{- toYaml (dict "log_level" .root.Values.logLevel .role $settings) }}
{{- end }}

{{/* The pod template of a node that joins. It also takes the arguments of gulmora.nodeContainer, `volumes`, and `flags` for `gulmora join`. */}}
{{- define "gulmora.joiningPod" -}}
{{- $values := get .root.Values .role -}}
metadata:
  labels:
    {{- include "gulmora.selector" . | nindent 4 }}
  annotations: {{ merge (dict "checksum/settings" (include "gulmora.settings" . | sha256sum)) ($values.podAnnotations | default dict) | toJson }}
spec:
  {{- include "gulmora.podFields" . | nindent 2 }}
  {{- if .root.Values.hostNetwork }}
  hostNetwork: true
  dnsPolicy: ClusterFirstWithHostNet
  {{- end }}
  # The pod's first process then reaps the orphans of an engine.
  shareProcessNamespace: {{ eq .role "worker" }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels:
          {{- include "gulmora.selector" . | nindent 10 }}
  # Only this container has the token, so no engine can read it.
  initContainers:
    - name: join
      {{- include "gulmora.containerFields" . | nindent 6 }}
      command:
        - gulmora
        - join
        - --no-start
        - --token-file=/etc/gulmora/token/token
        - --settings=/etc/gulmora/settings/settings.yaml
        - --dir={{ .directory }}
        - --data-dir=/var/lib/gulmora/data
        - --name=$(POD_NAME)
        - --address={{ ternary "[$(POD_IP)]" "$(POD_IP)" .root.Values.ipv6 }}:{{ $values.port }}
        - --admin-listen=:{{ $values.adminPort }}
        {{- toYaml .flags | nindent 8 }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
      resources: {{ toJson $values.resources }}
      terminationMessagePolicy: FallbackToLogsOnError
      volumeMounts:
        - {name: token, mountPath: /etc/gulmora/token, readOnly: true}
        - {name: settings, mountPath: /etc/gulmora/settings, readOnly: true}
        {{- toYaml .mounts | nindent 8 }}
  containers:
    - {{ include "gulmora.nodeContainer" . | indent 6 | trim }}
  volumes:
    - {name: token, secret: {secretName: {{ $values.tokenSecret | default (printf "%s-%s-token" .root.Release.Name .role) | quote }}}}
    - {name: settings, configMap: {name: "{{ .root.Release.Name }}-{{ .role }}"}}
    {{- with concat .volumes ($values.volumes | default list) }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
{{- end }}

{{/* The ConfigMap and the disruption budget of a role that joins. It also takes `maxUnavailable`. */}}
{{- define "gulmora.joiningResources" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "gulmora.metadata" . | nindent 2 }}
data:
  settings.yaml: |
    {{- include "gulmora.settings" . | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "gulmora.metadata" . | nindent 2 }}
spec:
  maxUnavailable: {{ .maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "gulmora.selector" . | nindent 6 }}
{{- end }}

{{/* It also takes `port`, `targetPort` and, optionally, `name`. */}}
{{- define "gulmora.service" -}}
{{- $service := (get .root.Values .role).service -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "gulmora.metadata" . | nindent 2 }}
  annotations: {{ $service.annotations | default dict | toJson }}
spec:
  {{- toYaml (omit $service "annotations") | nindent 2 }}
  # A control node or an origin becomes ready only through its peers.
  publishNotReadyAddresses: {{ ne .role "router" }}
  selector:
    {{- include "gulmora.selector" . | nindent 4 }}
  ports:
    - {name: {{ .targetPort }}, port: {{ .port }}, targetPort: {{ .targetPort }}}
{{- end }}

{{- define "gulmora.claimSpec" -}}
{{ merge (deepCopy (get .root.Values .role).storage) (dict "accessModes" (list "ReadWriteOnce")) | toJson }}
{{- end }}
