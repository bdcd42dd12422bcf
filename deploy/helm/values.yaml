# docs/kubernetes.md has the steps. The names of the objects are fixed, so a namespace holds one cluster.

# Required: the image of deploy/Containerfile, such as registry.example.com/regrid:0.9.0.
image: ""
imagePullSecrets: []

# Whether a first `helm install` founds the cluster. It never does where there are, or once were, volumes of regrid.
found: true

# Each node gets a machine of its own. Three or four nodes are founded with three replicas, and more with five.
nodes: 5
# Pods stay pending until the machines span so many zones. 0 is for machines without zones.
zones: 3
nodeSelector: {}
tolerations: []
podAnnotations: {}

# A node sizes its workers and its memory budget by these.
cpu: 4
memory: 4Gi
# Kubernetes refuses a later change of these two. Grow the claims themselves instead.
storage: 16Gi
storageClass: ""

# More flags of `regrid serve`, such as [--require-ids].
flags: []

# Set this to false where hostPath is forbidden. Each new pod then counts as a rebooted machine,
# and no node notices that its virtual machine was put back to a snapshot.
hostPaths: true

# Has Kubernetes refuse to delete a ready pod while another is not, or to drop several nodes at once.
# Set this to false if you may not create admission policies, which belong to no namespace.
guard: true

backup:
  enabled: true
  every: 1h
  # The newest so many stay, and the last of each of so many days.
  keep: 6
  keepDays: 7
  # Choose storage that does not fail together with the nodes' volumes.
  storage: 64Gi
  storageClass: ""
  # Enough for about 30 million keys. The largest collection needs about twenty times its size besides.
  memory: 2Gi
