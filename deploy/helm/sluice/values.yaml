# docs/kubernetes.md has the steps. No public image exists, so build one with deploy/image.
image:
  repository: ""
  # The default is the chart's version.
  tag: ""
  pullPolicy: IfNotPresent
  # The names of Secrets.
  pullSecrets: []

# The Secret whose key cluster.json is the file that `sluice cluster init` wrote.
clusterSecret: sluice-cluster

serviceAccount:
  # With --s3-credentials aws, name the role here.
  annotations: {}

# Variables for every role, such as OTEL_EXPORTER_OTLP_ENDPOINT.
env:
  SLUICE_LOG_FORMAT: json

# Each role also takes nodeSelector, tolerations, affinity, priorityClassName and podAnnotations.

controller:
  replicas: 2
  resources:
    requests: {cpu: 500m, memory: 512Mi}
  # It remembers how far the store has got, so that an empty or older store is refused.
  disk: {persistent: true, size: 1Gi, storageClass: ""}
  service: {type: ClusterIP, annotations: {}}

gateway:
  replicas: 2
  resources:
    requests: {cpu: "1", memory: 1Gi}
  # Its port is 80, or 443 with tlsSecrets.
  service: {type: ClusterIP, annotations: {}}
  # Secrets of the type kubernetes.io/tls. With any, gateways serve HTTPS, and show each client the certificate for the name that it asks for.
  # They must cover *.DOMAIN, and *.FLEET.PREVIEW-DOMAIN for previews. The cluster file has both domains.
  tlsSecrets: []
  # Keep this above the time that your load balancer takes to drop a pod.
  stopDelaySeconds: 10
  extraArgs: []

supervisor:
  replicas: 3
  # A supervisor's nodes run in its container, and it takes only as many as fit in this limit.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  # It has only caches and logs. Unless it is persistent, its claim ends with the pod. With size: "", it is a folder on the machine's disk.
  disk: {persistent: false, size: 50Gi, storageClass: ""}
  # Values of the label topology.kubernetes.io/zone. With any, each gets `replicas` supervisors, which know their zone.
  zones: []
  # With several zones, an upgrade replaces the supervisors of only this one. Upgrade once for each zone, with --wait.
  updateZone: ""
  # Keep this 90 s above your fleets' longest limits.grace: cells move first, and then their tasks finish.
  drainTimeoutSeconds: 210
  extraArgs: []

# Sluice's own store, as one pod, for trying Sluice out. In production, use a bucket.
store:
  enabled: false
  resources:
    requests: {cpu: "1", memory: 1Gi}
  disk: {persistent: true, size: 50Gi, storageClass: ""}
