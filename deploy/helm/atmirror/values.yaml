# See docs/guides/deploying.md.

# Required: an image built from the Dockerfile, with its tag.
image: ""

# Required: a Secret with the keys ATMIRROR_SECRET and ATMIRROR_PASSWORD. It may hold any other ATMIRROR_ variable.
secretName: ""

# Flags of `atmirror run`, without their dashes. relay and plc are required.
settings:
  relay: []
  plc: ""
  contact: ""

# Before you lower this, run `atmirror cluster remove` for the pods with the highest numbers.
nodes: 3

# Spread the pods over zones, and tell each node its own. A pod learns it from Kubernetes 1.35 on.
zones: true

storage:
  size: 100Gi
  className: ""

# A node sizes its caches by the memory limit.
resources:
  requests: { cpu: 2, memory: 8Gi }
  limits: { memory: 8Gi }

# How long a pod that is told to stop waits until the cluster can spare it. It then stops anyway.
spareWaitSeconds: 600

nodeSelector: {}
tolerations: []
imagePullSecrets: []
