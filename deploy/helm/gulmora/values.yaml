# One release is one site. Name it after the site, because the nodes' names start with it and must differ across the fleet.
# docs/kubernetes.md is the guide.

# Required. An image from deploy/image/Dockerfile. Each role's `image` overrides it.
image: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []
# Of workers and routers. The other roles have theirs in their Secrets.
logLevel: INFO
# The site's region (docs/regions.md). It replaces the one in the routers' token.
region: ""
# Workers and routers register their machine's address, for a fleet whose pod addresses are not routed between sites.
hostNetwork: false
# The pods' primary addresses are IPv6.
ipv6: false
# Only for `helm install`: creates the control node's volume, copies its founding state there, and runs nothing else.
founding: false

# Each role also takes: image, env, envFrom, volumes, volumeMounts, podAnnotations, podSecurityContext, securityContext,
# nodeSelector, affinity, tolerations, priorityClassName, runtimeClassName and serviceAccountName.

worker:
  # 0 gives a site without workers. null leaves the number to an autoscaler.
  replicas: 0
  # A Secret whose key `token` is from `gulmora node token`. The default is RELEASE-worker-token.
  tokenSecret: ""
  # The `worker` section of docs/configuration/worker.yaml. `engine.type` is required.
  settings: {}
  port: 7400
  adminPort: 7401
  # Must exceed shutdown_timeout (90 s) and the engines' stop_timeout.
  terminationGracePeriodSeconds: 150
  # An update stops old pods first, because a site rarely has spare GPUs. Kubernetes replaces at least one at a time.
  maxSurge: 0
  # For updates and evictions. Keep it well under 30%, and under the site's spare capacity.
  maxUnavailable: 10%
  # The memory limit must cover /dev/shm, and the engine.
  resources: {}
  # Size of /dev/shm, where versions are staged. Without it, the size is the pod's memory limit, or the machine's memory.
  sharedMemorySize: ""
  # Any volume source, with room for retained_versions (3) versions. Pods must not share it.
  dataVolume: {emptyDir: {}}
  podSecurityContext: {seccompProfile: {type: RuntimeDefault}}
  # IPC_LOCK lets a worker lock versions in memory. It has an effect only if the image runs as root.
  securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL], add: [IPC_LOCK]}}

router:
  replicas: 0
  # A Secret whose key `token` is from `gulmora node token --role router`. The default is RELEASE-router-token.
  tokenSecret: ""
  # A Secret of type kubernetes.io/tls with the certificate that clients see. Required unless settings.allow_plaintext is true.
  tlsSecret: ""
  # The `router` section of docs/configuration/router.yaml.
  settings:
    # A Service cannot move a connection, and a client may reuse one once its stream has ended. So a
    # stopping router serves until the streams that were open at SIGTERM have ended. Keep this above their length.
    withdrawal_delay: 100s
  port: 7410
  adminPort: 7411
  clientPort: 8443
  # `annotations`, and any fields of a Service's spec.
  service: {type: ClusterIP}
  servicePort: 443
  # Must exceed withdrawal_delay plus shutdown_timeout (100 s).
  terminationGracePeriodSeconds: 240
  resources: {requests: {cpu: "2", memory: 6Gi}, limits: {memory: 6Gi}}
  # The spec of the claim that holds a router's key, epoch record and usage records.
  storage: {resources: {requests: {storage: 20Gi}}}
  podSecurityContext: &unprivilegedPod
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  securityContext: &unprivilegedContainer
    allowPrivilegeEscalation: false
    readOnlyRootFilesystem: true
    capabilities: {drop: [ALL]}

control:
  # The node's name in the fleet description, and the name of its Secret and its Service. Empty for a site without one.
  name: ""
  # Those of the node's `address` and `admin_listen`.
  port: 7420
  adminPort: 7421
  # The node's `address` must lead to this Service from every site.
  service: {type: ClusterIP}
  terminationGracePeriodSeconds: 30
  resources: {requests: {cpu: "2", memory: 2Gi}}
  storage: {resources: {requests: {storage: 10Gi}}}
  podSecurityContext: *unprivilegedPod
  securityContext: *unprivilegedContainer

# The keys have the same meaning as under `control`.
origin:
  name: ""
  port: 7430
  adminPort: 7431
  service: {type: ClusterIP}
  terminationGracePeriodSeconds: 30
  resources: {requests: {cpu: "2", memory: 4Gi}}
  # Room for every version that you keep.
  storage: {resources: {requests: {storage: 1Ti}}}
  podSecurityContext: *unprivilegedPod
  securityContext: *unprivilegedContainer
