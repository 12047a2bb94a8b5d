# The values that the test's two serving sites share. The cluster has little memory, and no volume provisioner.
image: localhost/gulmora:1
imagePullPolicy: Never
worker:
  replicas: 3
  sharedMemorySize: 256Mi
  settings:
    slots: 64
    resident_version_limit: 1
    engine: {type: fake, fake: {load_delay: 3s, swap_delay: 1s, token_interval: 25ms}}
router:
  replicas: 2
  tlsSecret: client-tls
  # The longest stream takes 10 s here, and not 90 s.
  settings: {withdrawal_delay: 15s}
  resources: &resources {requests: {cpu: 10m, memory: 64Mi}}
control: {resources: *resources}
origin: {resources: *resources}
