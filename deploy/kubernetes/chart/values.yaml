# By default, fenceline: and the chart's version.
image: ""

log:
  enabled: true
  # These suit 100 million grants. For a billion, request 8 cores and 32Gi, most of which caches their 51 GB of rows.
  # Set no CPU limit on any of the pods, since throttling would delay every receipt.
  heap: 4g
  requests: { cpu: "4", memory: 8Gi }
  storage: 200Gi
  # It needs SSDs, and volumeBindingMode: WaitForFirstConsumer. By default, the cluster's default.
  storageClass: ""

# They run only on machines that have the label fenceline.io/feeder.
feeders:
  enabled: true

agents:
  enabled: true
  # The table's pages count as the agent's memory: 1.25 bytes a grant, so this suits 700 million.
  requests: { cpu: 500m, memory: 1Gi }
  # An agent must run wherever components do.
  tolerations: []
  # With an authority, each machine enrols by the service account fenceline-agent. Otherwise it needs a credential
  # at /etc/fenceline/agent.
  enrol:
    # The cluster's authority.pem, which is no secret.
    authority: ""
    audience: fenceline
    # The log nodes' API addresses. By default, those of this release's StatefulSet.
    nodes: []
    feeders: []

# Patterns to copy, whose images are your own.
examples:
  enabled: false
