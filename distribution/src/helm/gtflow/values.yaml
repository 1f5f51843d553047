# Required. The image that the Maven profile "image" builds, with a tag that is never reused.
image: ""
imagePullSecrets: []

# The Secret with the files of "gtflow cluster init". The default is the release's name.
secretName: ""
# false needs "cluster init --no-tls".
tls: true

# Both are part of each server's address, so they are fixed once it has a volume.
clusterDomain: cluster.local
# HTTP uses the next port, and Kafka the one after that.
port: 7400

# Whether the servers accept Kafka producers.
kafka: false

# With 0, servers are spread over zones where possible. Otherwise a server stays pending rather than
# make the spread over this many zones uneven. Surviving the loss of a zone takes at least 3.
minZones: 0

# How long a terminating pod may take to move its tasks away.
drainTimeoutSeconds: 30

# Further keys of the node configuration, such as failure.timeout.ms.
config: {}

# Stops all nodes, and keeps the volumes.
stopped: false
# Lets the image change while pods run. Set it only for a release that supports a rolling upgrade.
allowRollingUpgrade: false
# Lets servers.replicas fall. Set it only after "gtflow cluster remove" of the last servers.
allowServerRemoval: false

servers:
  replicas: 3
  # Both the request and the limit. The heap and the thread pools are sized from them.
  cpu: 2
  memory: 4Gi
  storage: 100Gi
  storageClassName: ""
  # false lets servers share a Kubernetes node, with which they then fail together.
  onePerNode: true
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

workers:
  replicas: 0
  # If it is above replicas, an autoscaler keeps the workers at targetCpuPercent, with at least one.
  maxReplicas: 0
  targetCpuPercent: 60
  cpu: 2
  memory: 4Gi
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
